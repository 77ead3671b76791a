package org.nareva.replication;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.nareva.replication.peers.PeerClient;

/** The replicas of which a majority decides, as {@code selfId} sees them. It need not be one. */
public record Voters(String selfId, Set<String> ids) {
  /**
   * Returns the voters between two sets that differ by at most one replica. A majority of the one
   * with an even size is a majority of both.
   */
  public static Voters createJoint(String selfId, Set<String> before, Set<String> after) {
    return new Voters(selfId, Set.copyOf(before.size() % 2 == 0 ? before : after));
  }

  public int getMajority() {
    return ids.size() / 2 + 1;
  }

  /** Returns how many of {@link #getPeerIds} complete a majority with this replica. */
  public int getRequiredPeerCount() {
    return getMajority() - (ids.contains(selfId) ? 1 : 0);
  }

  public List<String> getPeerIds() {
    return ids.stream().filter(id -> !id.equals(selfId)).sorted().toList();
  }

  /** Returns whether this replica and the distinct {@code peers} include a majority. */
  public boolean isMajorityWith(Stream<PeerClient> peers) {
    return peers.filter(peer -> ids.contains(peer.getId())).count() >= getRequiredPeerCount();
  }
}
