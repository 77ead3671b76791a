package org.nareva.aggregator.state;

import java.util.Collections;
import java.util.List;
import org.nareva.aggregator.v1.Round;

/** Decides when full or failing disks keep a group out of new rounds. */
public final class StoragePolicy {
  /** These checks take about 10 s, in which a healthy peer takes over the leadership. */
  private static final int LEADER_FAILURE_LIMIT = 3;

  private StoragePolicy() {}

  /**
   * Returns whether the group cannot store a round.
   *
   * @param leaderFailureCount the consecutive checks that the leader's disk has failed
   * @param peerResults for each of the {@code peerCount} peers that answered, whether its disk
   *     works
   */
  public static boolean isUnavailable(
      int leaderFailureCount, List<Boolean> peerResults, int peerCount) {
    int workingCount = Collections.frequency(peerResults, true) + (leaderFailureCount == 0 ? 1 : 0);
    // A timeout alone may be a congested link. Raft ends the term of a leader without a majority.
    boolean hasFailure = leaderFailureCount > 0 || peerResults.contains(false);
    return leaderFailureCount >= LEADER_FAILURE_LIMIT
        || (hasFailure && 2 * workingCount <= peerCount + 1);
  }

  /** Returns whether no round with a spec is in progress, so that waiting wastes no release. */
  public static boolean isBeforeSpec(Round round) {
    return !Rounds.isInProgress(round) || round.getSpec().isEmpty();
  }
}
