package org.nareva.replication.payloads;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerLatency;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The followers that receive a leader's payloads: just enough for a majority. They are the same for
 * every payload, so that a successor among them has every accepted payload and every prefix.
 */
final class CopyTargets {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyTargets.class);

  private final int targetCount;

  /** The first {@link #targetCount} are the targets. */
  private final List<PeerClient> peers;

  CopyTargets(List<PeerClient> peers, int majority) {
    this.peers = new ArrayList<>(peers);
    this.peers.sort(
        Comparator.comparing(PeerClient::getId, GroupConfig.SUCCESSOR_ORDER).reversed());
    targetCount = majority - 1;
  }

  int getCount() {
    return targetCount;
  }

  /** Replaces each target that has failed or is much slower than another follower. */
  synchronized List<PeerClient> selectTargets() {
    for (int target = 0; target < targetCount; target++) {
      for (int other = targetCount; other < peers.size(); other++) {
        if (PeerLatency.isMuchSlower(
            peers.get(target).estimateBulkNanos(), peers.get(other).estimateBulkNanos())) {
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
}
