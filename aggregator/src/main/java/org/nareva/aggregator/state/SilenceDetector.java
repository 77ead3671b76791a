package org.nareva.aggregator.state;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.nareva.protocol.config.Schedule;

/**
 * Decides which sites are silent, during one round under one leader. It reads no clock.
 *
 * <p>While heartbeats are punctual, a site is silent after exactly the timeout. An overloaded
 * machine or network delays many sites at once, so the sites that are heard measure the delay to
 * expect of the others. journal/overload.md has the measurements. Not thread-safe.
 */
public final class SilenceDetector {
  /** An outage is a period without a message from any site. This much of each is not silence. */
  private static final long MAX_OUTAGE_NANOS = Duration.ofSeconds(5).toNanos();

  /** A heartbeat may be delayed by this multiple of the recent delay. */
  private static final int DELAY_FACTOR = 6;

  /** Without a {@code site_timeout}, this multiple of the common delay is added to the timeout. */
  private static final int DERIVED_MARGIN_FACTOR = 3;

  private static final double DELAY_HALF_LIFE_NANOS = 10e9;
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration SLOW_DISCOVERY_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A site's latest message.
   *
   * @param outageNanos the total outage time until then
   * @param delayNanos the decaying maximum of the site's heartbeat delays, at that time
   */
  private record Contact(long timeNanos, long outageNanos, double delayNanos) {
    double getDelayNanos(long nowNanos) {
      return delayNanos * Math.pow(0.5, (nowNanos - timeNanos) / DELAY_HALF_LIFE_NANOS);
    }
  }

  private final long timeoutNanos;
  private final int marginFactor;
  private final long intervalNanos;
  private final Contact start;
  private final Map<String, Contact> contacts = new HashMap<>();
  private Contact latest;

  public SilenceDetector(Schedule schedule, Duration timeout, long startNanos) {
    timeoutNanos = timeout.toNanos();
    marginFactor = schedule.siteTimeout() == null ? DERIVED_MARGIN_FACTOR : 0;
    intervalNanos = schedule.getHeartbeatInterval().toNanos();
    start = new Contact(startNanos, 0, 0);
    latest = start;
  }

  /**
   * Returns how long no site is silent under a new leader, which knows no delays yet. It waits
   * longer while it has heard under a third of the sites that checked in.
   */
  public static Duration computeDiscoveryTimeout(
      Duration siteTimeout, int heardCount, int checkedInCount) {
    Duration timeout = 3 * heardCount < checkedInCount ? SLOW_DISCOVERY_TIMEOUT : DISCOVERY_TIMEOUT;
    return Comparators.max(timeout, siteTimeout);
  }

  public void recordActivity(String siteId, long nowNanos) {
    Contact previous = contacts.getOrDefault(siteId, start);
    double recentDelayNanos = previous.getDelayNanos(nowNanos);
    // The bound keeps one restart or pause of a site from extending its timeout by minutes.
    double delayNanos =
        Math.clamp(
            (double) (nowNanos - previous.timeNanos() - intervalNanos),
            recentDelayNanos,
            recentDelayNanos + MAX_OUTAGE_NANOS);
    latest = new Contact(nowNanos, getOutageNanos(nowNanos), delayNanos);
    contacts.put(siteId, latest);
  }

  public Set<String> findSilent(Collection<String> siteIds, long nowNanos) {
    double commonDelayNanos = computeCommonDelayNanos(nowNanos);
    long outageNanos = getOutageNanos(nowNanos);
    Set<String> silentIds = new HashSet<>();
    for (String siteId : siteIds) {
      Contact contact = contacts.getOrDefault(siteId, start);
      long silenceNanos = nowNanos - contact.timeNanos() - (outageNanos - contact.outageNanos());
      double delayNanos = Math.max(commonDelayNanos, contact.getDelayNanos(nowNanos));
      if (silenceNanos >= timeoutNanos + marginFactor * commonDelayNanos
          && silenceNanos >= intervalNanos + DELAY_FACTOR * delayNanos) {
        silentIds.add(siteId);
      }
    }
    return silentIds;
  }

  private long getOutageNanos(long nowNanos) {
    // Sites that poll in step leave a gap of one interval and one round trip.
    long normalGapNanos = intervalNanos + intervalNanos / 4;
    return latest.outageNanos()
        + Math.clamp(nowNanos - latest.timeNanos() - normalGapNanos, 0, MAX_OUTAGE_NANOS);
  }

  /** Returns the upper quartile, so that a few slow sites extend only their own timeouts. */
  private double computeCommonDelayNanos(long nowNanos) {
    return contacts.values().stream()
        .mapToDouble(contact -> contact.getDelayNanos(nowNanos))
        .sorted()
        .skip(contacts.size() * 3L / 4)
        .findFirst()
        .orElse(0);
  }
}
