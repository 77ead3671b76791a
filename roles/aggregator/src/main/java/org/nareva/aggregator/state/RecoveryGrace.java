package org.nareva.aggregator.state;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.Phase;

/**
 * Keeps a recovery or a national outage from using up a paid round's timeouts, since no site or
 * region can deliver during it. Times are {@link System#nanoTime} values.
 *
 * @param resumedAtNanos when the national leader could first work on rounds after the recovery
 */
public record RecoveryGrace(long resumedAtNanos) {
  /** Returns an opening time that leaves a collecting round {@code grace} until its deadline. */
  public long adjustOpening(Round round, Schedule schedule, long openedAtNanos) {
    if (round.getPhase() != Phase.PHASE_COLLECTING) {
      return openedAtNanos;
    }
    Duration maxAge = Comparators.max(Duration.ZERO, schedule.deadline().minus(schedule.grace()));
    return selectLater(openedAtNanos, resumedAtNanos - maxAge.toNanos());
  }

  /** Returns the start of the phase's timeout, which begins again after the recovery. */
  public long adjustPhaseStart(long inPhaseSinceNanos) {
    return selectLater(inPhaseSinceNanos, resumedAtNanos);
  }

  private static long selectLater(long firstNanos, long secondNanos) {
    return firstNanos + Math.max(0, secondNanos - firstNanos);
  }
}
