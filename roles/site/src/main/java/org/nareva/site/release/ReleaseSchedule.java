package org.nareva.site.release;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The times of one release, as offsets from the start of training. They are a function of public
 * values only. docs/design/training-duration.md has the argument.
 *
 * @param trainerCutoff when the trainer is told to have returned
 * @param trainingTimeout ends all work whose time can depend on records: training, clipping and
 *     rounding
 * @param buildStart starts the work that is the same for every update: noise, mask, payload and
 *     ledger. The gap before it absorbs the handling of an overrun.
 * @param duration when the release, or a decline, is sent
 */
public record ReleaseSchedule(
    Duration trainerCutoff, Duration trainingTimeout, Duration buildStart, Duration duration) {
  /** Several times slower than one core builds a release. */
  private static final int VALUES_BUILT_PER_SECOND = 4_000_000;

  /** Covers a round trip, a regional commit and the ledger's commit. */
  private static final Duration GRANT_LEAD_TIME = Duration.ofMillis(750);

  public static ReleaseSchedule create(Duration duration, int dimension) {
    Duration buildTime =
        Comparators.min(
            duration.dividedBy(4),
            Duration.ofSeconds(Math.ceilDiv(dimension, VALUES_BUILT_PER_SECOND)));
    Duration buildStart = duration.minus(buildTime);
    Duration trainingTimeout = buildStart.minus(buildTime.dividedBy(5));
    return new ReleaseSchedule(
        trainingTimeout.minus(buildTime), trainingTimeout, buildStart, duration);
  }

  /** Returns the highest step of the training duration, which allows for a late spec. */
  public static Duration getMaxDuration(Duration deadline) {
    return deadline.minus(deadline.dividedBy(4));
  }

  /** Returns the round's age at a start that leaves an eighth of {@code deadline} to upload. */
  public Duration getLatestStart(Duration deadline) {
    return deadline.minus(deadline.dividedBy(8)).minus(duration);
  }

  public boolean fitsRound(Duration roundAge, Duration deadline) {
    return roundAge.compareTo(getLatestStart(deadline)) <= 0;
  }

  /** Returns when the site asks for its grant. */
  public Duration getGrantTime() {
    return duration.minus(Comparators.min(GRANT_LEAD_TIME, duration.dividedBy(2)));
  }

  /** Returns the time that a release has to upload, less a quarter for the model's download. */
  public Duration getTrialTimeout(Duration deadline) {
    return Comparators.max(
        deadline.minus(duration).multipliedBy(3).dividedBy(4), deadline.dividedBy(8));
  }
}
