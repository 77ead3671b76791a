package org.nareva.aggregator.state;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.Reason;

/** Decides whether and when the national tier opens its next round. */
public final class OpeningPolicy {
  /** The number of consecutive refused rounds that causes the first backoff. */
  private static final int BACKOFF_THRESHOLD = 3;

  private static final Duration FIRST_BACKOFF = Duration.ofSeconds(1);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(30);

  private OpeningPolicy() {}

  /** Returns why training has finished. A new roster or a resume can start it again. */
  public static Optional<String> findFinishCause(GroupState state, Roster roster) {
    if (Rounds.isInProgress(state.getRound())) {
      return Optional.empty();
    }
    List<Reason> reasons = getConsecutiveRefusals(state, roster);
    if (!reasons.isEmpty() && reasons.getFirst() == Reason.BUDGET_EXHAUSTED) {
      return Optional.of("too few sites have privacy budget left");
    }
    long maxRounds = roster.getSettings().schedule().maxRounds();
    return maxRounds > 0 && getPreviousRound(state) >= maxRounds
        ? Optional.of("round " + maxRounds + " was the last that max_rounds allows")
        : Optional.empty();
  }

  /** Returns why the next round does not open one period after the last. */
  public static Optional<String> findDelayCause(GroupState state) {
    if (!PaidRounds.isBaseVersionServed(state)) {
      return Optional.of(
          "version %d is not served yet".formatted(Math.max(0, state.getVersionsCount() - 1)));
    }
    return Optional.of(PaidRounds.getPeriodCount(state))
        .filter(periodCount -> periodCount > 1)
        .map(
            periodCount ->
                "sites paid for %d rounds in a row without a served version, so paid rounds open at most every %d periods until one is served or an operator resumes"
                    .formatted(state.getUnservedPaidRounds(), periodCount));
  }

  /** Returns whether a round should open, if the previous one did at {@code openedAtNanos}. */
  static boolean isOpeningDue(
      GroupState state, Roster roster, long openedAtNanos, PolicyClock clock) {
    if (!state.getPauseCause().isEmpty()
        || !PaidRounds.isBaseVersionServed(state)
        || findFinishCause(state, roster).isPresent()) {
      return false;
    }
    // A round without a spec cost nothing.
    int periodCount = state.getRound().getSpec().isEmpty() ? 1 : PaidRounds.getPeriodCount(state);
    Duration interval =
        Comparators.max(
            roster.getSettings().schedule().period().multipliedBy(periodCount),
            computeBackoff(getConsecutiveRefusals(state, roster).size()));
    return getPreviousRound(state) == 0 || clock.hasElapsed(openedAtNanos, interval);
  }

  static long getPreviousRound(GroupState state) {
    return Math.max(state.getRound().getNumber(), state.getSkippedThroughRound());
  }

  /**
   * Returns the reasons of the rounds refused since the last version or resume, newest first. There
   * are none until a round has tried {@code roster}.
   */
  private static List<Reason> getConsecutiveRefusals(GroupState state, Roster roster) {
    if (state.getRound().getRosterVersion() != roster.getVersion()) {
      return List.of();
    }
    return state.getRecentRoundsList().reversed().stream()
        .takeWhile(result -> result.hasRefusal() && result.getRound() > state.getRetryAfterRound())
        .map(result -> result.getRefusal().getReason())
        .toList();
  }

  private static Duration computeBackoff(int refusalCount) {
    return refusalCount < BACKOFF_THRESHOLD
        ? Duration.ZERO
        : Comparators.min(
            FIRST_BACKOFF.multipliedBy(1L << (refusalCount - BACKOFF_THRESHOLD)), MAX_BACKOFF);
  }
}
