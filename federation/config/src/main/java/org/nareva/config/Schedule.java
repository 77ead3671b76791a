package org.nareva.config;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The timing of rounds.
 *
 * @param period time between openings; zero runs rounds back to back
 * @param deadline time from an opening until regions seal
 * @param grace time after the deadline for regions to deliver their summaries
 * @param checkInWindow longest wait for check-ins before the spec is made; null for the default
 * @param siteTimeout silence after which a region stops waiting for a site; null to derive it from
 *     the heartbeats
 * @param maxRounds the last round to open; 0 for no limit
 * @param startPaused whether the first round waits for an operator
 */
public record Schedule(
    Duration period,
    Duration deadline,
    Duration grace,
    @Nullable Duration checkInWindow,
    @Nullable Duration siteTimeout,
    long maxRounds,
    boolean startPaused) {
  public static final Schedule DEFAULT =
      new Schedule(
          Duration.ofMinutes(20),
          Duration.ofMinutes(15),
          Duration.ofMinutes(3),
          null,
          null,
          0,
          false);

  /** The heartbeat interval of a site from which no release is due. */
  public static final Duration IDLE_HEARTBEAT_INTERVAL = Duration.ofSeconds(4);

  /**
   * The heartbeat interval of a site that expects no opening. A longer one would add keepalives.
   */
  public static final Duration MAX_HEARTBEAT_INTERVAL = Duration.ofSeconds(14);

  /** The heartbeat interval of a region, and of a site that expects an opening. */
  public static final Duration STANDBY_HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  /**
   * The heartbeat interval of a region in a collecting round, which renews its lease for grants.
   */
  public static final Duration LEASE_HEARTBEAT_INTERVAL = Duration.ofMillis(250);

  /**
   * A site asks its region's other hosts after this long without its leader, or without that
   * leader's contact with the national tier. It outlasts an election, and is shorter than the wait
   * for a move.
   */
  public static final Duration SEARCH_DELAY = Duration.ofMillis(4500);

  /** After this many wasted rounds in a row, a site or a region must pass a trial upload. */
  public static final int MAX_WASTED_RELEASES = 2;

  /** One heartbeat interval, an outage of 2 s, and 1 s to reconnect. */
  private static final Duration MIN_DERIVED_SITE_TIMEOUT = Duration.ofMillis(3250);

  private static final int HEARTBEATS_PER_TIMEOUT = 13;

  private static final Duration MAX_DERIVED_CHECK_IN_WINDOW = Duration.ofMinutes(1);

  public Schedule {
    ConfigException.require(!period.isNegative(), "period must not be negative");
    ConfigException.require(deadline.isPositive(), "deadline must be positive");
    ConfigException.require(grace.isPositive(), "grace must be positive");
    ConfigException.require(
        checkInWindow == null || checkInWindow.isPositive(), "check_in_window must be positive");
    ConfigException.require(
        siteTimeout == null || siteTimeout.isPositive(), "site_timeout must be positive");
    ConfigException.require(maxRounds >= 0, "max_rounds must be 0 or more, not %d", maxRounds);
  }

  /** Returns the heartbeat interval of a site from which a release is due: 250 ms by default. */
  public Duration getHeartbeatInterval() {
    return Comparators.min(
        Duration.ofNanos(getMinSiteTimeout().toNanos() / HEARTBEATS_PER_TIMEOUT),
        Duration.ofSeconds(1));
  }

  /** Returns the site timeout that applies while heartbeats are punctual. */
  public Duration getMinSiteTimeout() {
    return siteTimeout == null ? MIN_DERIVED_SITE_TIMEOUT : siteTimeout;
  }

  public Duration getMaxCheckInWindow() {
    return checkInWindow == null ? MAX_DERIVED_CHECK_IN_WINDOW : checkInWindow;
  }

  /** Returns the delay after a failed trial upload, which lets a repair count within two rounds. */
  public Duration getTrialInterval() {
    return Comparators.min(
        Comparators.max(period.dividedBy(2), Duration.ofSeconds(1)), Duration.ofMinutes(1));
  }
}
