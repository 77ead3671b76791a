package org.nareva.aggregator.health;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.OptionalDouble;
import org.nareva.client.LinkProbe;
import org.nareva.protocol.v1.ComparisonPlan;

/**
 * Answers the children that are about to compare this leader's link with a follower's. While
 * transfers take turns, a small probe no longer shows a slow link, but their total rate does. If
 * that stays low, all replicas are probably as slow, and comparisons become rare. Reads no clock.
 */
final class ComparisonPlanner {
  /** A report confirms the previous one only within the validity of {@link ChildLinks}. */
  private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(6).toNanos();

  private static final int INTERVAL_DIVISOR = 3;
  private static final long RESET_NANOS = Duration.ofSeconds(15).toNanos();

  // The first slow duration of this period, which is zero before any.
  private Duration firstDuration = Duration.ZERO;
  private long startNanos;
  private long nextNanos;

  /** {@code saturatedRate} is in bytes per second, and is empty unless a transfer is waiting. */
  synchronized ComparisonPlan planComparison(OptionalDouble saturatedRate, long nowNanos) {
    if (saturatedRate.isEmpty()) {
      return ComparisonPlan.getDefaultInstance();
    }
    Duration duration =
        Comparators.min(
            LinkProbe.TIMEOUT,
            Duration.ofMillis(
                (long) (1000.0 * LinkProbe.SIZE / Math.max(1, saturatedRate.getAsDouble()))));
    var plan = ComparisonPlan.newBuilder().setSaturatedMillis(duration.toMillis());
    if (duration.compareTo(LinkProbe.THRESHOLD) <= 0) {
      return plan.build();
    }
    if (duration.compareTo(firstDuration.multipliedBy(2)) > 0
        || nowNanos - nextNanos > RESET_NANOS) {
      firstDuration = duration;
      startNanos = nowNanos;
    } else if (nowNanos - nextNanos < 0) {
      return plan.setIsDeclined(true).build();
    }
    nextNanos = nowNanos + Math.min((nowNanos - startNanos) / INTERVAL_DIVISOR, MAX_INTERVAL_NANOS);
    return plan.build();
  }
}
