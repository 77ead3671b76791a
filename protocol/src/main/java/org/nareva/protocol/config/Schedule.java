package org.nareva.protocol.config;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The timing of rounds.
 *
 * @param period time between openings; zero runs rounds back to back
 * @param deadline time from an opening until regions seal
 * @param grace time after the deadline for regions to deliver their summaries
 * @param checkInWindow longest wait for check-ins before the spec is made
 * @param siteTimeout silence after which a region stops waiting for a site
 * @param maxRounds the last round to open; 0 for no limit
 * @param startPaused whether the first round waits for an operator
 */
public record Schedule(
    Duration period,
    Duration deadline,
    Duration grace,
    Duration checkInWindow,
    Duration siteTimeout,
    long maxRounds,
    boolean startPaused) {
  public static final Schedule DEFAULT =
      new Schedule(
          Duration.ofMinutes(20),
          Duration.ofMinutes(15),
          Duration.ofMinutes(3),
          Duration.ofMinutes(1),
          Duration.ofMinutes(1),
          0,
          false);

  private static final Duration MAX_HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  public Schedule {
    ConfigException.require(!period.isNegative(), "period must not be negative");
    ConfigException.require(deadline.isPositive(), "deadline must be positive");
    ConfigException.require(grace.isPositive(), "grace must be positive");
    ConfigException.require(checkInWindow.isPositive(), "check_in_window must be positive");
    ConfigException.require(siteTimeout.isPositive(), "site_timeout must be positive");
    ConfigException.require(maxRounds >= 0, "max_rounds must be 0 or more, not %d", maxRounds);
  }

  /** Returns the longest wait of a child's poll, each of which is a heartbeat. */
  public Duration getHeartbeatInterval() {
    return Comparators.min(siteTimeout.dividedBy(3), MAX_HEARTBEAT_INTERVAL);
  }
}
