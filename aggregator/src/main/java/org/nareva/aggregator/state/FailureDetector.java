package org.nareva.aggregator.state;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.config.Schedule;

/**
 * Classifies a group's children by the messages that one replica has received from them. It reads
 * no clock. journal/failure-detection.md derives the timeouts. Not thread-safe.
 */
public final class FailureDetector {
  private static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(30);

  /** Covers a regional election and the new leader's discovery of the national leader. */
  private static final Duration REGION_TIMEOUT = Duration.ofSeconds(10);

  /** In round 1, further children are expected for this long after any child's first message. */
  private static final Duration ARRIVAL_TIMEOUT = Duration.ofSeconds(20);

  /** In round 1, a child that was never heard is absent this long after the opening. */
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(1);

  private final Tier tier;
  private final Map<String, Long> lastHeardNanos = new HashMap<>();
  private long lastArrivalNanos;
  private @Nullable SilenceDetector silence;
  private long roundNumber;
  private long roundStartNanos;

  public FailureDetector(Tier tier, long nowNanos) {
    this.tier = tier;
    lastArrivalNanos = nowNanos;
  }

  public void recordActivity(String childId, long nowNanos) {
    if (lastHeardNanos.put(childId, nowNanos) == null) {
      lastArrivalNanos = nowNanos;
    }
    if (silence != null) {
      silence.recordActivity(childId, nowNanos);
    }
  }

  public int countHeardSince(long sinceNanos) {
    return (int) lastHeardNanos.values().stream().filter(heard -> heard - sinceNanos > 0).count();
  }

  public Set<String> getHeardSince(long sinceNanos) {
    return Set.copyOf(Maps.filterValues(lastHeardNanos, heard -> heard - sinceNanos > 0).keySet());
  }

  public void resetSilence() {
    silence = null;
  }

  /**
   * Silence counts from the first call for {@code round}, or after {@link #resetSilence}.
   *
   * @param activeSinceNanos when this replica became the leader, or last resumed from a stall
   */
  public Liveness classifyChildren(
      Round round, Schedule schedule, long activeSinceNanos, long nowNanos) {
    Duration timeout = tier == Tier.NATIONAL ? REGION_TIMEOUT : schedule.getMinSiteTimeout();
    if (silence == null || roundNumber != round.getNumber()) {
      silence = new SilenceDetector(schedule, timeout, nowNanos);
      roundNumber = round.getNumber();
      roundStartNanos = nowNanos;
    }
    List<String> childIds = round.getChildrenList().stream().map(Child::getId).toList();
    Duration discoveryTimeout =
        SilenceDetector.computeDiscoveryTimeout(
            timeout,
            countHeardSince(activeSinceNanos),
            Rounds.sumChildren(
                round, child -> !child.hasRefusal() && child.getCheckedInSiteCount() > 0 ? 1 : 0));
    Set<String> silentIds = new HashSet<>();
    if (nowNanos - activeSinceNanos >= discoveryTimeout.toNanos()) {
      silentIds.addAll(silence.findSilent(childIds, nowNanos));
    }
    boolean expectsArrivals =
        schedule.checkInWindow() == null && nowNanos - lastArrivalNanos < ARRIVAL_TIMEOUT.toNanos();
    Set<String> absentIds = new HashSet<>();
    Set<String> startingIds = new HashSet<>();
    for (String childId : childIds) {
      boolean isSilent = silentIds.contains(childId);
      boolean isDerived = schedule.siteTimeout() == null;
      if (isSilent && (!isDerived || isAbsent(childId, activeSinceNanos, nowNanos))) {
        absentIds.add(childId);
      } else if (isDerived && isAbsent(childId, activeSinceNanos, roundStartNanos)) {
        // A region that needs this site refuses the round only after one more timeout.
        silentIds.add(childId);
      } else if (expectsArrivals && mayBeStarting(childId)) {
        startingIds.add(childId);
      }
    }
    return new Liveness(silentIds, absentIds, startingIds);
  }

  private boolean isAbsent(String childId, long activeSinceNanos, long atNanos) {
    if (mayBeStarting(childId)) {
      return atNanos - roundStartNanos >= STARTUP_TIMEOUT.toNanos();
    }
    long heardNanos = lastHeardNanos.getOrDefault(childId, activeSinceNanos);
    return Math.min(atNanos - heardNanos, atNanos - activeSinceNanos) >= ABSENCE_TIMEOUT.toNanos();
  }

  private boolean mayBeStarting(String childId) {
    return roundNumber == 1 && !lastHeardNanos.containsKey(childId);
  }
}
