package org.nareva.aggregator.rounds;

import java.util.OptionalLong;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.StoragePolicy;
import org.nareva.config.Schedule;

/** Times a state in which a running national leader can accept no region's summary. */
final class DeliveryOutage {
  /** Regions may never return. */
  private static final int MAX_ROUND_AGE_IN_DEADLINES = 2;

  private OptionalLong blockedSinceNanos = OptionalLong.empty();

  /**
   * Returns whether to extend the paid round's timeouts, which holds during an outage and once more
   * at its end.
   *
   * @param isIsolated whether no region is connected, which is normal just after a failover
   * @param hasBlockedDisk counts at once, since its detection already takes seconds
   */
  boolean recordState(
      boolean isIsolated,
      boolean hasBlockedDisk,
      AppliedState.TimedState timed,
      Schedule schedule,
      PolicyClock clock) {
    // A pending roster waits for the end of the round, and the regions may need it to return.
    if (StoragePolicy.isBeforeSpec(timed.state().getRound())
        || Rosters.hasPendingRoster(timed.state())
        || clock.hasElapsed(
            timed.openedAtNanos(), schedule.deadline().multipliedBy(MAX_ROUND_AGE_IN_DEADLINES))) {
      blockedSinceNanos = OptionalLong.empty();
      return false;
    }
    boolean isBlocked = isIsolated || hasBlockedDisk;
    if (!isBlocked && blockedSinceNanos.isEmpty()) {
      return false;
    }
    long sinceNanos =
        hasBlockedDisk
            ? clock.getNowNanos() - OutageDetector.THRESHOLD.toNanos()
            : blockedSinceNanos.orElse(clock.getNowNanos());
    blockedSinceNanos = isBlocked ? OptionalLong.of(sinceNanos) : OptionalLong.empty();
    return clock.hasElapsed(sinceNanos, OutageDetector.THRESHOLD);
  }
}
