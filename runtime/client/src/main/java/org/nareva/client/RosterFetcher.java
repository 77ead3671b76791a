package org.nareva.client;

import com.google.protobuf.ByteString;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RosterFile;
import org.nareva.protocol.v1.RosterRequest;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's roster up to date from the replicas of one group. Any replica will do, since the
 * root's signature is checked: the leader may be one that only the new roster lists.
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

  /** Starts a fetch if {@code status} shows a higher version. Does not block. */
  void observeStatus(Replica replica, ReplicaStatus status) {
    if (status.getRosterVersion() > getVersion() && fetchesInFlight.add(replica)) {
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

  /**
   * Adopts the replica's roster if it is higher. A failure leaves the current one. During a round,
   * an aggregator asks only national replicas: a new regional machine starts with a roster that is
   * not active yet. A national replica says so itself.
   */
  void fetchRoster(Replica replica, Duration timeout) {
    fetchRoster(replica, timeout, /* requiresUrgent= */ false, _ -> {});
  }

  /** {@code senderCheck} refuses the verified roster with an {@link IllegalArgumentException}. */
  void fetchRoster(
      Replica replica, Duration timeout, boolean requiresUrgent, Consumer<Roster> senderCheck) {
    if (config.isRosterDeferred()
        && config
            .getRoster()
            .findMember(replica.id())
            .filter(source -> source.role() == Role.REGION)
            .isPresent()) {
      return;
    }
    String selfId = config.getSelf().id();
    try {
      RosterFile file =
          ClientCalls.futureUnaryCall(
                  replica.createCall(AggregatorGrpc.getGetRosterMethod(), timeout),
                  RosterRequest.newBuilder().setKnownVersion(getVersion()).build())
              .get();
      config.confirmRoster(file.getPublishedHash());
      ByteString content = file.getContent();
      boolean isDeferred = file.getIsDeferrable() && (requiresUrgent || config.isRosterDeferred());
      if (content.isEmpty() || (requiresUrgent && !file.getIsUrgent() && !isDeferred)) {
        return;
      }
      Roster roster = config.verifyRoster(content);
      senderCheck.accept(roster);
      if (isDeferred) {
        config.deferRoster(roster, file.getPublishedHash());
      } else if (config.adoptRoster(content, file.getPublishedHash(), DurableFiles::write)) {
        LOGGER.info("{} now uses roster {}", selfId, getVersion());
      }
    } catch (ExecutionException e) {
      LOGGER.debug("{} got no roster from {}", selfId, replica.id(), e);
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn("{} cannot adopt the roster of {}: {}", selfId, replica.id(), e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
