package org.nareva.aggregator.readers;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.client.ReaderStore;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderChange;
import org.nareva.config.ReaderScope;
import org.nareva.config.Role;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides each request to a replica's read API by its token. Thread-safe. */
public final class ReaderAccess implements AutoCloseable {
  public enum Decision {
    ALLOWED,
    /** No reader has the token, or it is revoked. */
    UNKNOWN_TOKEN,
    MISSING_SCOPE
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderAccess.class);

  private final NodeConfig config;
  private final ReaderStore store;

  /** Null at a regional replica that requires no token. */
  private final @Nullable ReaderSync sync;

  private final Cache<String, Boolean> recentLogLines =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofHours(1)).build();

  /** {@code waivedIds} supplies the regions whose data an operator has accepted to lose. */
  public ReaderAccess(NodeConfig config, ReaderStore store, Supplier<Set<String>> waivedIds) {
    this.config = config;
    this.store = store;
    sync =
        config.getHttp().requiresToken() || config.getSelf().role() == Role.NATIONAL
            ? new ReaderSync(config, store, waivedIds)
            : null;
  }

  /**
   * Allows a reader that has any of {@code acceptedScopes}. Logs each outcome once an hour.
   *
   * @throws RefusedException if this replica's list may lack a revocation
   */
  public Decision decideRequest(String token, Set<ReaderScope> acceptedScopes)
      throws InterruptedException {
    if (sync == null || !config.getHttp().requiresToken()) {
      return Decision.ALLOWED;
    }
    // Only hashes are compared, so the duration reveals nothing about a token.
    ByteString tokenHash = ReaderChange.hashToken(token);
    if (token.isEmpty() || store.getList().isRevoked(tokenHash)) {
      return Decision.UNKNOWN_TOKEN;
    }
    if (!sync.confirmList()) {
      throw new RefusedException(Reason.BUSY, sync.describeWait());
    }
    Optional<ReaderChange> reader = store.getList().findReader(tokenHash, config.getRoster());
    if (reader.isEmpty()) {
      return Decision.UNKNOWN_TOKEN;
    }
    boolean isAllowed = !Collections.disjoint(reader.get().listScopes(), acceptedScopes);
    String line =
        "reader "
            + reader.get().getName()
            + (isAllowed ? " reads " : " may not read ")
            + acceptedScopes;
    if (recentLogLines.asMap().putIfAbsent(line, true) == null) {
      LOGGER.info("{}: {}", config.getSelf().id(), line);
    }
    return isAllowed ? Decision.ALLOWED : Decision.MISSING_SCOPE;
  }

  @Override
  public void close() {
    if (sync != null) {
      sync.close();
    }
  }
}
