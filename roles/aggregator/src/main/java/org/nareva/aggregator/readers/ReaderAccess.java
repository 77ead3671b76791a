package org.nareva.aggregator.readers;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.client.ReaderStore;
import org.nareva.config.HttpConfig;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderChange;
import org.nareva.config.ReaderList;
import org.nareva.config.ReaderScope;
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

  private record Reader(String name, List<ReaderScope> scopes) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderAccess.class);

  /** No added reader's name has a dot. */
  private static final Reader SHARED_READER =
      new Reader("http.token", List.of(ReaderScope.values()));

  private final NodeConfig config;
  private final ReaderStore store;
  private final @Nullable ByteString sharedTokenHash;

  /** Null if the read API requires no token. */
  private final @Nullable ReaderSync sync;

  private final Cache<String, Boolean> recentLogLines =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofHours(1)).build();

  public ReaderAccess(NodeConfig config, ReaderStore store) {
    this.config = config;
    this.store = store;
    HttpConfig http = config.getHttp();
    sharedTokenHash = http.token() == null ? null : ReaderChange.hashToken(http.token());
    sync = http.requiresToken() ? new ReaderSync(config, store) : null;
    if (sharedTokenHash != null) {
      LOGGER.warn("{}: {}", config.getSelf().id(), HttpConfig.TOKEN_ADVICE);
    }
  }

  /** Allows a reader that has any of {@code acceptedScopes}. Logs each outcome once an hour. */
  public Decision decideRequest(String token, Set<ReaderScope> acceptedScopes)
      throws InterruptedException {
    if (sync == null) {
      return Decision.ALLOWED;
    }
    if (token.isEmpty()) {
      return Decision.UNKNOWN_TOKEN;
    }
    sync.awaitFirstExchange();
    Optional<Reader> reader = findReader(ReaderChange.hashToken(token));
    if (reader.isEmpty()) {
      return Decision.UNKNOWN_TOKEN;
    }
    boolean isAllowed = !Collections.disjoint(reader.get().scopes(), acceptedScopes);
    String line =
        "reader "
            + reader.get().name()
            + (isAllowed ? " reads " : " may not read ")
            + acceptedScopes;
    if (recentLogLines.asMap().putIfAbsent(line, true) == null) {
      LOGGER.info("{}: {}", config.getSelf().id(), line);
    }
    return isAllowed ? Decision.ALLOWED : Decision.MISSING_SCOPE;
  }

  /** Compares hashes, so its duration reveals nothing about a token. */
  private Optional<Reader> findReader(ByteString tokenHash) {
    ReaderList list = store.getList();
    if (tokenHash.equals(sharedTokenHash) && !list.hasToken(tokenHash)) {
      return Optional.of(SHARED_READER);
    }
    return list.findReader(tokenHash, config.getRoster())
        .map(addition -> new Reader(addition.getName(), addition.listScopes()));
  }

  @Override
  public void close() {
    if (sync != null) {
      sync.close();
    }
  }
}
