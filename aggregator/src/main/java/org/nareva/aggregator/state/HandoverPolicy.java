package org.nareva.aggregator.state;

import org.nareva.protocol.v1.Reachability;

/**
 * Decides whether a peer would be a better leader. No two replicas are each better than the other,
 * and an outage that all of them see makes none better, so leadership does not oscillate.
 */
public final class HandoverPolicy {
  /** A wide margin, because under overload each replica hears a varying part of the children. */
  private static final int CHILD_COUNT_RATIO = 3;

  private HandoverPolicy() {}

  /** Returns whether a leader hears so few of its children that a peer could be better. */
  public static boolean lacksChildren(int heardCount, int childCount) {
    return CHILD_COUNT_RATIO * heardCount <= childCount;
  }

  public static boolean isBetterLeader(Reachability peer, Reachability leader, int childCount) {
    if (peer.getReachesUpstream() != leader.getReachesUpstream()) {
      return peer.getReachesUpstream();
    }
    return peer.getHeardChildCount() > childCount / 2
        && peer.getHeardChildCount() >= CHILD_COUNT_RATIO * leader.getHeardChildCount();
  }
}
