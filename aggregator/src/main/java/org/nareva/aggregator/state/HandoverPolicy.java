package org.nareva.aggregator.state;

import org.nareva.protocol.v1.Reachability;

/**
 * Decides whether a peer would be a better leader, in the partitions that forwarding cannot bypass.
 * An outage that all replicas see makes none better, so it causes no election.
 */
public final class HandoverPolicy {
  private HandoverPolicy() {}

  public static boolean isBetterLeader(Reachability peer, Reachability leader) {
    if (peer.getReachesUpstream() != leader.getReachesUpstream()) {
      return peer.getReachesUpstream();
    }
    if (peer.getReachesWitnesses() != leader.getReachesWitnesses()) {
      return peer.getReachesWitnesses();
    }
    return peer.getHasBlockedChildren();
  }
}
