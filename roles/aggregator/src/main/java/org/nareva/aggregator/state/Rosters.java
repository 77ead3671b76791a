package org.nareva.aggregator.state;

import org.nareva.aggregator.v1.CommittedRoster;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;

/**
 * The rosters that the national group has committed.
 *
 * <p>A round must open with the last one, and that roster stays active until the round ends. So a
 * node needs only the highest active roster: every round that named a lower one has ended.
 */
public final class Rosters {
  private Rosters() {}

  /** Returns the last roster, which has version 0 if none is committed. */
  public static CommittedRoster getLast(GroupState state) {
    return state.getRostersCount() == 0
        ? CommittedRoster.getDefaultInstance()
        : state.getRostersList().getLast();
  }

  /** Returns the roster of the round in progress, or else the last one. */
  public static CommittedRoster getActive(GroupState state) {
    if (!Rounds.isInProgress(state.getRound())) {
      return getLast(state);
    }
    return state.getRostersList().reversed().stream()
        .filter(roster -> roster.getVersion() == state.getRound().getRosterVersion())
        .findFirst()
        .orElse(CommittedRoster.getDefaultInstance());
  }

  public static boolean hasPendingRoster(GroupState state) {
    return getLast(state).getVersion() > getActive(state).getVersion();
  }

  static boolean isActiveOrNewer(GroupState state, BlobRef file) {
    long activeVersion = getActive(state).getVersion();
    return state.getRostersList().stream()
        .anyMatch(roster -> roster.getFile().equals(file) && roster.getVersion() >= activeVersion);
  }

  static GroupState addRoster(GroupState state, CommittedRoster roster) {
    CommittedRoster last = getLast(state);
    if (last.getFile().equals(roster.getFile())) {
      return state;
    }
    if (roster.getPreviousVersion() != last.getVersion()
        || roster.getVersion() <= last.getVersion()) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "roster " + last.getVersion() + " was committed first");
    }
    return state.toBuilder().addRosters(roster).build();
  }

  static void requireLast(GroupState state, long version) {
    if (state.getRostersCount() > 0 && version != getLast(state).getVersion()) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "roster " + version + " is not the last committed roster");
    }
  }
}
