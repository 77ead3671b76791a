package org.nareva.aggregator.state;

import java.time.Duration;
import org.nareva.protocol.v1.ChildReport;

/**
 * Bounds the rate of heartbeats that a region receives, whatever its size. The exact time of a
 * dropout matters only in a short round, or once few sites are left. See
 * journal/performance/overload.md.
 */
public final class HeartbeatPacing {
  private static final Duration IDLE_SPACING = Duration.ofMillis(25);
  private static final Duration MAX_IDLE_INTERVAL = Duration.ofSeconds(4);

  // The spacing of a region's heartbeats grows from the 2nd to the 10th second of a round.
  private static final long MIN_SPACING_NANOS = Duration.ofMillis(10).toNanos();
  private static final long MAX_SPACING_NANOS = Duration.ofMillis(50).toNanos();
  private static final int ROUND_AGE_DIVISOR = 200;

  // The interval is at most the round's age, within these limits.
  private static final long FIRST_LIMIT_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long LAST_LIMIT_NANOS = Duration.ofSeconds(8).toNanos();

  /** In a shorter round, late heartbeats follow a failover more often than an overload. */
  private static final long OVERLOAD_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private HeartbeatPacing() {}

  /**
   * Returns whether a region's report must not wait for its next heartbeat. The counts that grow
   * with each site's payload can wait.
   */
  public static boolean isUrgent(ChildReport previous, ChildReport next) {
    return !omitGrowingCounts(previous).equals(omitGrowingCounts(next));
  }

  private static ChildReport omitGrowingCounts(ChildReport report) {
    return report.toBuilder()
        .setProgress(
            report.getProgress().toBuilder().clearAcceptedSiteCount().clearBuiltSiteCount())
        .build();
  }

  static Duration computeIdleInterval(int siteCount) {
    return Duration.ofNanos(
        Math.min(IDLE_SPACING.toNanos() * siteCount, MAX_IDLE_INTERVAL.toNanos()));
  }

  /** {@code marginNanos} is what late heartbeats add to the timeouts of all sites. */
  static Duration computeRoundInterval(
      long awaitedSiteCount, long roundAgeNanos, long marginNanos) {
    long overloadNanos = Math.clamp(roundAgeNanos - OVERLOAD_AGE_NANOS, 0, 2 * marginNanos);
    long spacingNanos =
        Math.clamp(roundAgeNanos / ROUND_AGE_DIVISOR, MIN_SPACING_NANOS, MAX_SPACING_NANOS);
    return Duration.ofNanos(
        Math.min(
            awaitedSiteCount * spacingNanos + overloadNanos,
            Math.clamp(roundAgeNanos, FIRST_LIMIT_NANOS, LAST_LIMIT_NANOS)));
  }
}
