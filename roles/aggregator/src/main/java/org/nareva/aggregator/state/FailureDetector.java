package org.nareva.aggregator.state;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Silences;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;

/**
 * Classifies a group's children by the messages that one leader has received from them. It reads no
 * clock. journal/rounds/failure-detection.md derives the timeouts. Not thread-safe.
 */
public final class FailureDetector {
  static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(30);

  /** Covers a regional election and the new leader's discovery of the national leader. */
  private static final Duration REGION_TIMEOUT = Duration.ofSeconds(10);

  /** A region's check-in raises the floor by many sites, so it must be recent. */
  private static final Duration REGION_REPORT_VALIDITY = Duration.ofSeconds(3);

  /**
   * The leader must itself observe this much of a silence, so a new or stalled leader first reads
   * the messages that wait for it.
   */
  private static final Duration CONFIRMATION_DELAY = Duration.ofSeconds(1);

  /**
   * A leader that hears no child at all may be the one that is cut off, and waits this much more.
   */
  private static final Duration OUTAGE_MARGIN = Duration.ofSeconds(10);

  /**
   * After an outage of 2 s, TCP repeats a lost heartbeat only 3 to 4 s after it was sent. Without a
   * follower as its relay, a site is heard then, or once it has reset the connection.
   */
  private static final Duration RETRANSMISSION_MARGIN = Duration.ofSeconds(2);

  /** A site whose heartbeat is later than this may be the one that the seal waits for. */
  private static final Duration MAX_AWAITED_DELAY = Duration.ofMillis(1500);

  /**
   * A site that uploads notices an outage at once, so this much of its announced interval does not
   * extend its timeout. The rest of the timeout still covers its next heartbeat.
   */
  private static final long UPLOAD_DISCOUNT_NANOS = Duration.ofMillis(1500).toNanos();

  private static final long MAX_UPLOAD_GAP_NANOS = Duration.ofMillis(500).toNanos();

  /** With fewer awaited sites for each upload, their heartbeats cost little beside the uploads. */
  private static final int AWAITED_COUNT_PER_UPLOAD = 3;

  private static final Duration OVERDUE_DELAY = Duration.ofSeconds(3);

  /** A move follows the sites' search delay by 1 s, and a site needs 1 s less than its timeout. */
  private static final Duration SEARCH_OVERLAP = Duration.ofSeconds(2);

  private static final int ROUND_AGE_DIVISOR = 10;

  private static final long MAX_OWN_MARGIN_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_COMMON_MARGIN_NANOS = Duration.ofSeconds(5).toNanos();

  /** Before the first spec, further children are expected for this long after each new one. */
  private static final Duration ARRIVAL_TIMEOUT = Duration.ofSeconds(20);

  /** Before the first spec, a child that was never heard is absent this long after the opening. */
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(1);

  /** What an operator sees of a child that this leader or its predecessor has heard. */
  public record Contact(Duration age, ChildReport report, boolean hasDisconnected) {
    /** Returns whether the heartbeat that the child announced is overdue. */
    public boolean isOverdue() {
      return age.minusMillis(report.getIntervalMillis()).compareTo(OVERDUE_DELAY) > 0;
    }

    /** Returns whether the child was heard recently, but has sent this leader no report yet. */
    public boolean isReconnecting() {
      return !hasDisconnected
          && report.equals(ChildReport.getDefaultInstance())
          && age.compareTo(ABSENCE_TIMEOUT) < 0;
    }
  }

  private static final class ChildState {
    boolean wasHeard;
    long heardAtNanos;

    /** The timeout counts from here. It is later than {@code heardAtNanos} for an idle child. */
    long silentSinceNanos;

    OptionalLong suspectedAtNanos = OptionalLong.empty();
    OptionalLong uploadedAtNanos = OptionalLong.empty();

    /** Present if the leader heard no child for long, and has not heard this one since. */
    OptionalLong outageEndNanos = OptionalLong.empty();

    /** The largest recent delay of a message. It shrinks by half of the time that is punctual. */
    long delayNanos;

    ChildReport report = ChildReport.getDefaultInstance();
    boolean isSubscribed;

    /** Whether its last subscription, to this leader or a predecessor, has ended. */
    boolean hasDisconnected;

    /** Returns the part of the announced interval that an upload in progress cancels. */
    long getUploadDiscountNanos() {
      return uploadedAtNanos.isPresent()
              && heardAtNanos - uploadedAtNanos.getAsLong() < MAX_UPLOAD_GAP_NANOS
          ? Math.clamp(silentSinceNanos - heardAtNanos, 0, UPLOAD_DISCOUNT_NANOS)
          : 0;
    }

    void restartSilence(long sinceNanos) {
      silentSinceNanos = sinceNanos;
      suspectedAtNanos = OptionalLong.empty();
    }
  }

  private final Tier tier;
  private final long startNanos;
  private final boolean hasFollowers;
  private final Map<String, ChildState> children = new HashMap<>();
  private final ReturningSites returningSites = new ReturningSites();
  private Schedule schedule;
  private long lastMessageNanos;
  private long lastArrivalNanos;
  private Duration minHeartbeatInterval = Duration.ZERO;
  private long roundNumber;
  private long roundStartNanos;
  private long assignmentNumber;

  /** The part of the round's age that precedes {@code roundStartNanos}, after a failover. */
  private long inheritedAgeNanos;

  /** For a group with followers. */
  public FailureDetector(Tier tier, Schedule schedule, long nowNanos) {
    this(tier, schedule, nowNanos, /* hasFollowers= */ true);
  }

  public FailureDetector(Tier tier, Schedule schedule, long nowNanos, boolean hasFollowers) {
    this.hasFollowers = hasFollowers;
    this.tier = tier;
    this.schedule = schedule;
    startNanos = nowNanos;
    lastMessageNanos = nowNanos - ABSENCE_TIMEOUT.toNanos();
    lastArrivalNanos = nowNanos;
    roundStartNanos = nowNanos;
  }

  /** Records any message, and returns whether that may change the classification. */
  public boolean recordActivity(String childId, long nowNanos) {
    ChildState child = getChild(childId);
    long gapStartNanos = startNanos + Math.max(0, lastMessageNanos - startNanos);
    if (nowNanos - gapStartNanos > OUTAGE_MARGIN.toNanos()) {
      children.values().forEach(other -> endOutage(other, gapStartNanos, nowNanos));
    }
    boolean hasChanged =
        !child.wasHeard
            || child.suspectedAtNanos.isPresent()
            || nowNanos - lastMessageNanos > getTimeout().toNanos() / 2;
    long intervalNanos = getInterval().toNanos();
    long delayNanos = Math.max(0, nowNanos - child.silentSinceNanos - intervalNanos);
    long punctualNanos = Math.max(0, nowNanos - child.heardAtNanos - delayNanos);
    child.delayNanos =
        Math.min(
            Math.max(delayNanos, child.delayNanos - punctualNanos / 2), MAX_COMMON_MARGIN_NANOS);
    if (!child.wasHeard) {
      child.wasHeard = true;
      lastArrivalNanos = nowNanos;
    }
    child.heardAtNanos = nowNanos;
    child.outageEndNanos = OptionalLong.empty();
    child.restartSilence(nowNanos + Math.max(0, child.silentSinceNanos - nowNanos));
    lastMessageNanos = nowNanos;
    return hasChanged;
  }

  /** As {@link #recordActivity}, for bytes of an upload. */
  public boolean recordUpload(String childId, long nowNanos) {
    boolean hasChanged = recordActivity(childId, nowNanos);
    ChildState child = getChild(childId);
    long previousDiscountNanos = child.getUploadDiscountNanos();
    child.uploadedAtNanos = OptionalLong.of(nowNanos);
    return hasChanged || child.getUploadDiscountNanos() > previousDiscountNanos;
  }

  /** The children that the leader's own outage cut off have their whole timeout to reconnect. */
  private static void endOutage(ChildState child, long outageStartNanos, long nowNanos) {
    if (outageStartNanos - child.heardAtNanos < ABSENCE_TIMEOUT.toNanos()) {
      child.outageEndNanos = OptionalLong.of(nowNanos);
      child.restartSilence(nowNanos + Math.max(0, child.silentSinceNanos - nowNanos));
    }
  }

  /** Records a heartbeat, and returns whether that may change the classification. */
  public boolean recordReport(String childId, ChildReport report, long nowNanos) {
    ChildState child = getChild(childId);
    boolean hasChanged =
        !isConnected(child, nowNanos)
            || !report.getCheckIn().equals(child.report.getCheckIn())
            || report.hasCheckIn() != child.report.hasCheckIn()
            || report.getFinishedRound() != child.report.getFinishedRound()
            || report.getBuiltRound() != child.report.getBuiltRound()
            || report.getHasBlockedDisk() != child.report.getHasBlockedDisk()
            || !report.getProgress().equals(child.report.getProgress());
    hasChanged |= recordActivity(childId, nowNanos);
    Duration interval =
        Comparators.min(
            Duration.ofMillis(report.getIntervalMillis()), Schedule.MAX_HEARTBEAT_INTERVAL);
    child.restartSilence(nowNanos + Math.max(0, interval.minus(getInterval()).toNanos()));
    child.report = report;
    child.isSubscribed = true;
    child.hasDisconnected = false;
    return hasChanged;
  }

  /** Withdraws the child's report. Its timeout stays, since a short outage can close a stream. */
  public void recordDisconnection(String childId) {
    ChildState child = getChild(childId);
    child.isSubscribed = false;
    child.hasDisconnected = true;
  }

  /** Returns the latest report of each connected child. */
  public Map<String, ChildReport> getReports(long nowNanos) {
    Map<String, ChildReport> reports = new HashMap<>();
    children.forEach(
        (id, child) -> {
          if (isConnected(child, nowNanos)) {
            reports.put(id, child.report);
          }
        });
    return reports;
  }

  public Map<String, Contact> getContacts(long nowNanos) {
    return Map.copyOf(
        Maps.transformValues(
            Maps.filterValues(children, child -> child.wasHeard),
            child ->
                new Contact(
                    Duration.ofNanos(nowNanos - child.heardAtNanos),
                    child.report,
                    child.hasDisconnected)));
  }

  /** Returns the time since the last message of each child that has sent one. */
  public Map<String, Duration> getContactAges(long nowNanos) {
    Map<String, Duration> ages = HashMap.newHashMap(children.size());
    children.forEach(
        (id, child) -> {
          if (child.wasHeard) {
            ages.put(id, Duration.ofNanos(nowNanos - child.heardAtNanos));
          }
        });
    return ages;
  }

  /**
   * Returns the lower bound on the sites' heartbeat interval. A site's timeout grows with the
   * interval that it announces.
   */
  public Duration getMinHeartbeatInterval() {
    return minHeartbeatInterval;
  }

  /** Returns the silences for a successor, without the time in which no child was heard. */
  public Silences exportSilences(List<String> childIds, long nowNanos) {
    long endNanos =
        nowNanos - Math.max(0, nowNanos - lastMessageNanos - CONFIRMATION_DELAY.toNanos());
    Silences.Builder silences =
        Silences.newBuilder()
            .setRound(roundNumber)
            .setChildrenHash(childIds.hashCode())
            .setRoundAgeMillis(
                TimeUnit.NANOSECONDS.toMillis(nowNanos - roundStartNanos + inheritedAgeNanos));
    // A leader that steps down ends every subscription itself.
    boolean hasSubscribers = children.values().stream().anyMatch(child -> child.isSubscribed);
    for (String childId : childIds) {
      ChildState child = getChild(childId);
      silences.addHasDisconnected(hasSubscribers && child.hasDisconnected);
      silences.addUnheardMillis(
          child.wasHeard
              ? Math.max(0, TimeUnit.NANOSECONDS.toMillis(endNanos - child.heardAtNanos))
              : -1);
      silences.addSilenceMillis(
          Math.max(
              -Schedule.MAX_HEARTBEAT_INTERVAL.toMillis(),
              TimeUnit.NANOSECONDS.toMillis(endNanos - child.silentSinceNanos)));
    }
    return silences.build();
  }

  /** Continues a predecessor's silences, so that only the time without a leader is omitted. */
  public void inheritSilences(List<String> childIds, Silences silences) {
    if (silences.getChildrenHash() != childIds.hashCode()
        || silences.getUnheardMillisCount() != childIds.size()
        || silences.getSilenceMillisCount() != childIds.size()) {
      return;
    }
    roundNumber = silences.getRound();
    inheritedAgeNanos = TimeUnit.MILLISECONDS.toNanos(silences.getRoundAgeMillis());
    for (int index = 0; index < childIds.size(); index++) {
      ChildState child = getChild(childIds.get(index));
      child.wasHeard = silences.getUnheardMillis(index) >= 0;
      child.hasDisconnected =
          index < silences.getHasDisconnectedCount() && silences.getHasDisconnected(index);
      child.silentSinceNanos =
          startNanos - TimeUnit.MILLISECONDS.toNanos(silences.getSilenceMillis(index));
      child.heardAtNanos =
          startNanos
              - TimeUnit.MILLISECONDS.toNanos(
                  Math.max(silences.getUnheardMillis(index), silences.getSilenceMillis(index)));
    }
  }

  /** Classifies {@code childIds}, and registers their next timeout with {@code clock}. */
  public Liveness classifyChildren(
      List<String> childIds, Round round, Schedule currentSchedule, PolicyClock clock) {
    schedule = currentSchedule;
    List<ChildState> states = childIds.stream().map(this::getChild).toList();
    if (roundNumber != round.getNumber()) {
      roundNumber = round.getNumber();
      roundStartNanos = clock.getNowNanos();
      inheritedAgeNanos = 0;
      states.forEach(this::startRound);
    }
    if (assignmentNumber != round.getAssignment().getNumber()) {
      assignmentNumber = round.getAssignment().getNumber();
      long searchNanos = computeSearchNanos(round, states.size());
      states.forEach(site -> startAssignment(site, clock.getNowNanos(), searchNanos));
    }
    boolean isDerived = schedule.siteTimeout() == null;
    boolean isStartingUp = isDerived && round.getNumber() <= 1 && round.getSpec().isEmpty();
    long commonMarginNanos =
        computeMarginNanos(computeCommonDelayNanos(states), MAX_COMMON_MARGIN_NANOS);
    minHeartbeatInterval =
        computeMinHeartbeatInterval(states, round, commonMarginNanos, clock.getNowNanos());
    Set<String> silentIds = new HashSet<>();
    Set<String> absentIds = new HashSet<>();
    for (int index = 0; index < states.size(); index++) {
      ChildState child = states.get(index);
      boolean mayBeStarting = isStartingUp && !child.wasHeard;
      if (!isSilent(child, computeTimeout(child, round, commonMarginNanos), clock)
          || (mayBeStarting && !clock.hasElapsed(lastArrivalNanos, ARRIVAL_TIMEOUT))) {
        continue;
      }
      silentIds.add(childIds.get(index));
      // No site has paid in a region that fell silent before it opened the round.
      boolean isUnopened =
          tier == Tier.NATIONAL
              && child.report.hasCheckIn()
              && child.report.getCheckIn().getRound() < roundNumber;
      if (!isDerived
          || isUnopened
          || (clock.hasElapsed(child.outageEndNanos.orElse(child.heardAtNanos), ABSENCE_TIMEOUT)
              && clock.hasElapsed(
                  roundStartNanos, mayBeStarting ? STARTUP_TIMEOUT : getTimeout()))) {
        absentIds.add(childIds.get(index));
      }
    }
    var liveness = new Liveness(getReports(clock.getNowNanos()), silentIds, absentIds);
    return tier == Tier.REGIONAL && isDerived
        ? returningSites.update(round, liveness, clock.getNowNanos())
        : liveness;
  }

  private Duration computeMinHeartbeatInterval(
      List<ChildState> states, Round round, long commonMarginNanos, long nowNanos) {
    if (tier == Tier.NATIONAL || schedule.siteTimeout() != null) {
      return Duration.ZERO;
    }
    if (!Rounds.isInProgress(round) || Rounds.isAtLeast(round.getPhase(), Phase.PHASE_SEALED)) {
      return HeartbeatPacing.computeIdleInterval(states.size());
    }
    long awaitedCount =
        states.stream()
            .filter(child -> child.isSubscribed && child.report.getFinishedRound() < roundNumber)
            .filter(child -> nowNanos - child.silentSinceNanos < MAX_AWAITED_DELAY.toNanos())
            .count();
    Duration interval =
        HeartbeatPacing.computeRoundInterval(
            awaitedCount, nowNanos - roundStartNanos + inheritedAgeNanos, commonMarginNanos);
    long uploadingCount =
        states.stream()
            .filter(child -> child.uploadedAtNanos.isPresent())
            .filter(child -> nowNanos - child.uploadedAtNanos.getAsLong() < UPLOAD_DISCOUNT_NANOS)
            .count();
    // The seal is near, and waits for the announced interval of a site that drops out now.
    return commonMarginNanos == 0 && uploadingCount * AWAITED_COUNT_PER_UPLOAD > awaitedCount
        ? Comparators.min(interval, Duration.ofNanos(UPLOAD_DISCOUNT_NANOS))
        : interval;
  }

  /**
   * A site looks for its standby at most one heartbeat interval after the move, of which its
   * timeout covers a part. Only a receipt shows that the sites had the shorter interval of a round.
   */
  private static long computeSearchNanos(Round round, int siteCount) {
    Duration interval =
        round.getAssignment().getRequiredSiteIdsCount() > 0
            ? HeartbeatPacing.computeRoundInterval(siteCount, Long.MAX_VALUE, 0)
            : Schedule.IDLE_HEARTBEAT_INTERVAL;
    return Math.clamp(
        interval.minus(SEARCH_OVERLAP).toNanos(), 0, Schedule.IDLE_HEARTBEAT_INTERVAL.toNanos());
  }

  /** A site of a region that has just moved here has yet to find this group. */
  private static void startAssignment(ChildState site, long nowNanos, long searchNanos) {
    if (!site.isSubscribed) {
      site.outageEndNanos = OptionalLong.of(nowNanos);
      site.restartSilence(
          nowNanos + Math.max(searchNanos, site.wasHeard ? site.silentSinceNanos - nowNanos : 0));
    }
  }

  /** A child that is cut off from this leader notices that only at its next heartbeat. */
  private void startRound(ChildState child) {
    child.delayNanos = 0;
    child.uploadedAtNanos = OptionalLong.empty();
    if (schedule.siteTimeout() != null
        || roundStartNanos - child.heardAtNanos < ABSENCE_TIMEOUT.toNanos()) {
      child.restartSilence(roundStartNanos + Math.max(0, child.silentSinceNanos - roundStartNanos));
    }
  }

  /** A site that has trained for long is worth a longer wait. */
  private Duration computeTimeout(ChildState child, Round round, long commonMarginNanos) {
    Duration timeout =
        getTimeout()
            .plusNanos(
                Math.max(
                    commonMarginNanos, computeMarginNanos(child.delayNanos, MAX_OWN_MARGIN_NANOS)));
    if (tier == Tier.NATIONAL
        || schedule.siteTimeout() != null
        || round.getPhase() != Phase.PHASE_COLLECTING) {
      return timeout;
    }
    // Duration.dividedBy would compute with BigDecimal, for each site in each evaluation.
    long roundAgeNanos = child.silentSinceNanos - roundStartNanos + inheritedAgeNanos;
    return Comparators.max(
            timeout,
            Comparators.min(Duration.ofNanos(roundAgeNanos / ROUND_AGE_DIVISOR), ABSENCE_TIMEOUT))
        .minusNanos(child.outageEndNanos.isEmpty() ? child.getUploadDiscountNanos() : 0);
  }

  private boolean isSilent(ChildState child, Duration timeout, PolicyClock clock) {
    if (child.suspectedAtNanos.isEmpty()) {
      if (!clock.hasElapsed(child.silentSinceNanos, timeout.minus(CONFIRMATION_DELAY))) {
        return false;
      }
      child.suspectedAtNanos = OptionalLong.of(clock.getNowNanos());
    }
    boolean hearsOthers = lastMessageNanos - child.silentSinceNanos > CONFIRMATION_DELAY.toNanos();
    return clock.hasElapsed(child.suspectedAtNanos.getAsLong(), CONFIRMATION_DELAY)
        && clock.hasElapsed(
            child.silentSinceNanos, hearsOthers ? timeout : timeout.plus(OUTAGE_MARGIN));
  }

  /** Returns twice the part of a delay that exceeds one heartbeat interval, up to a limit. */
  private long computeMarginNanos(long delayNanos, long limitNanos) {
    return Math.clamp(2 * (delayNanos - getInterval().toNanos()), 0, limitNanos);
  }

  /** Returns the upper quartile, so that a few slow children extend only their own timeouts. */
  private static long computeCommonDelayNanos(List<ChildState> states) {
    long[] delays =
        states.stream()
            .filter(child -> child.isSubscribed)
            .mapToLong(child -> child.delayNanos)
            .sorted()
            .toArray();
    return delays.length == 0 ? 0 : delays[delays.length * 3 / 4];
  }

  private boolean isConnected(ChildState child, long nowNanos) {
    Duration validity = tier == Tier.NATIONAL ? REGION_REPORT_VALIDITY : ABSENCE_TIMEOUT;
    return child.isSubscribed && nowNanos - child.heardAtNanos < validity.toNanos();
  }

  /**
   * A child of which nothing is known may be idle, and notice this leader at its next heartbeat.
   */
  private ChildState getChild(String childId) {
    return children.computeIfAbsent(
        childId,
        _ -> {
          var child = new ChildState();
          child.heardAtNanos = startNanos;
          child.silentSinceNanos =
              startNanos + (tier == Tier.REGIONAL ? Schedule.IDLE_HEARTBEAT_INTERVAL.toNanos() : 0);
          return child;
        });
  }

  private Duration getTimeout() {
    if (tier == Tier.NATIONAL) {
      return REGION_TIMEOUT;
    }
    boolean needsMargin = !hasFollowers && schedule.siteTimeout() == null;
    return schedule.getMinSiteTimeout().plus(needsMargin ? RETRANSMISSION_MARGIN : Duration.ZERO);
  }

  private Duration getInterval() {
    return tier == Tier.NATIONAL
        ? Schedule.STANDBY_HEARTBEAT_INTERVAL
        : schedule.getHeartbeatInterval();
  }
}
