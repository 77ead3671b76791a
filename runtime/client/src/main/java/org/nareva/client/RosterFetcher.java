package org.nareva.client;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's rosters up to date from the replicas of one group. Any replica will do, since the
 * certificate is checked: the leader may be one that only the new roster lists.
 */
final class RosterFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(RosterFetcher.class);
  private static final Duration BACKGROUND_TIMEOUT = Duration.ofSeconds(30);

  private final NodeConfig config;
  private final Set<Replica> fetchesInFlight = ConcurrentHashMap.newKeySet();

  RosterFetcher(NodeConfig config) {
    this.config = config;
  }

  long getVersion() {
    return config.getRoster().getVersion();
  }

  /** Also true if this node has that version, but not its certificate. */
  boolean lacksRoster(long version) {
    return version > config.getRosters().getState().active().getCertifiedVersion();
  }

  /** Starts a fetch if {@code status} shows a higher version. Does not block. */
  void observeStatus(Replica replica, ReplicaStatus status) {
    if (lacksRoster(status.getRosterVersion())) {
      startFetch(replica);
    }
  }

  /**
   * Starts a fetch if a newer roster may have caused the refusal. Nothing else would show that
   * roster, since a refusal has no roster version and a known leader is not probed. Does not block.
   */
  void observeRefusal(Replica replica, RefusedException refusal) {
    if (refusal.getReason() == Reason.ROUND_NOT_READY
        || refusal.getReason() == Reason.UNAUTHORIZED) {
      startFetch(replica);
    }
  }

  private void startFetch(Replica replica) {
    if (fetchesInFlight.add(replica)) {
      Thread.startVirtualThread(
          () -> {
            try {
              fetchRoster(replica, BACKGROUND_TIMEOUT);
            } finally {
              fetchesInFlight.remove(replica);
            }
          });
    }
  }

  /** Exchanges rosters with {@code replica}. A failure leaves the current ones. */
  void fetchRoster(Replica replica, Duration timeout) {
    String selfId = config.getSelf().id();
    Role role = config.getRoster().findMember(replica.id()).map(Member::role).orElse(Role.REGION);
    try {
      var _ = new RosterExchange(config, timeout).exchangeOnChannel(replica.channel(), role);
    } catch (StatusRuntimeException e) {
      LOGGER.debug("{} got no roster from {}", selfId, replica.id(), e);
    } catch (RuntimeException e) {
      LOGGER.warn("{} cannot adopt the roster of {}: {}", selfId, replica.id(), e.toString());
    }
  }
}
