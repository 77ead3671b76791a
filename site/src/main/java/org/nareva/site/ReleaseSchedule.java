package org.nareva.site;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The times of one release, as offsets from the start of training. They are a function of public
 * values only. docs/site.md has the argument.
 *
 * @param trainingCutoff ends all work whose time can depend on records: training, clipping and
 *     rounding
 * @param buildStart starts the work that is the same for every update: noise, mask, payload and
 *     ledger. The gap before it absorbs the handling of an overrun.
 * @param duration when the release, or a decline, is sent
 */
record ReleaseSchedule(Duration trainingCutoff, Duration buildStart, Duration duration) {
  /** Several times slower than one core builds a release. */
  private static final int VALUES_BUILT_PER_SECOND = 4_000_000;

  static ReleaseSchedule create(Duration duration, int dimension) {
    Duration buildTime =
        Comparators.min(
            duration.dividedBy(4),
            Duration.ofSeconds(Math.ceilDiv(dimension, VALUES_BUILT_PER_SECOND)));
    Duration buildStart = duration.minus(buildTime);
    return new ReleaseSchedule(buildStart.minus(buildTime.dividedBy(5)), buildStart, duration);
  }

  /**
   * Returns {@code duration}, shortened so that the last quarter of the round's {@code deadline} is
   * left for the upload, but not below a quarter of it.
   *
   * @param elapsed the time since the site learned of the round
   */
  static Duration limitDuration(Duration duration, Duration deadline, Duration elapsed) {
    Duration quarter = deadline.dividedBy(4);
    Duration remaining = deadline.minus(quarter).minus(elapsed);
    return Comparators.min(duration, Comparators.max(remaining, quarter));
  }
}
