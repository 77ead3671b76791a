package org.nareva.replication.payloads;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.Voters;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerLatency;
import org.nareva.replication.peers.PeerNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The followers that receive a leader's payloads: just enough for a majority. They are the same for
 * every payload, so that a successor among them has every accepted payload and every prefix.
 */
final class CopyTargets {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyTargets.class);

  private final PeerNetwork network;
  private final Supplier<Voters> holders;
  private final Supplier<Set<String>> slowReplicaIds;
  private @Nullable Voters lastHolders;

  /** The peers among {@link #lastHolders}. The targets are first. */
  private List<PeerClient> peers = List.of();

  CopyTargets(PeerNetwork network, Supplier<Voters> holders, Supplier<Set<String>> slowReplicaIds) {
    this.network = network;
    this.holders = holders;
    this.slowReplicaIds = slowReplicaIds;
  }

  /** Returns whether the copies of this replica and of {@code copyOwners} are enough now. */
  boolean isMajorityWith(Stream<PeerClient> copyOwners) {
    return holders.get().isMajorityWith(copyOwners);
  }

  /** Replaces each target that has failed or is much slower than another follower. */
  synchronized List<PeerClient> selectTargets() {
    Voters current = holders.get();
    if (!current.equals(lastHolders)) {
      lastHolders = current;
      peers =
          new ArrayList<>(
              current.getPeerIds().stream()
                  .sorted(GroupConfig.SUCCESSOR_ORDER.reversed())
                  .map(network::getPeer)
                  .toList());
    }
    int targetCount = current.getRequiredPeerCount();
    for (int target = 0; target < targetCount; target++) {
      for (int other = targetCount; other < peers.size(); other++) {
        if (isBetterTarget(peers.get(other), peers.get(target))) {
          LOGGER.info(
              "copying payloads to {} instead of {}, which is slower or has failed",
              peers.get(other).getId(),
              peers.get(target).getId());
          Collections.swap(peers, target, other);
        }
      }
    }
    return List.copyOf(peers.subList(0, targetCount));
  }

  /** A target is also the successor after a crash, so it should have the CPU time to lead. */
  private boolean isBetterTarget(PeerClient other, PeerClient target) {
    Set<String> slowIds = slowReplicaIds.get();
    long targetNanos = target.estimateBulkNanos();
    long otherNanos = other.predictBulkNanos();
    boolean hasMoreCpu = slowIds.contains(target.getId()) && !slowIds.contains(other.getId());
    return hasMoreCpu
        ? PeerLatency.isAboutAsFast(otherNanos, targetNanos)
        : PeerLatency.isMuchSlower(targetNanos, otherNanos);
  }
}
