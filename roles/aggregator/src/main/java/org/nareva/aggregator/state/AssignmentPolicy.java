package org.nareva.aggregator.state;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RegionProgress;

/** Decides when the national leader moves a region. It affects progress only, never safety. */
public final class AssignmentPolicy {
  /** Covers a regional election and the new leader's discovery of the national leader. */
  static final Duration MOVE_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration MAX_MOVE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration MAX_PUNCTUAL_DELAY = Duration.ofMillis(250);
  private static final int OVERLOAD_FACTOR = 30;
  private static final Duration MARGIN_CHECK_INTERVAL = Duration.ofMillis(250);

  /** 64 Mbit/s. */
  private static final long UPLOAD_BYTES_PER_MILLI = 8000;

  /** A group whose reports are further apart has had an outage, or the national leader has. */
  private static final Duration MAX_REPORT_INTERVAL = Duration.ofSeconds(3);

  /**
   * The latest unbroken series of reports in which a group could serve a round.
   *
   * @param report the last of them, which is about the group's own region
   * @param delayNanos the longest recent delay of one. It shrinks by half of the time that passes.
   */
  public record Availability(long sinceNanos, long lastNanos, ChildReport report, long delayNanos) {
    boolean isCurrent(long nowNanos) {
      return nowNanos - lastNanos < MAX_REPORT_INTERVAL.toNanos();
    }
  }

  private final Round round;
  private final Roster roster;
  private final Map<String, Availability> groups;
  private final Liveness regions;
  private final PolicyClock clock;

  /** By region, including the moves that are already decided. */
  private final Map<String, String> standbyIds;

  private AssignmentPolicy(
      Round round, NationalPolicy.Inputs inputs, Map<String, Availability> groups) {
    this.round = round;
    this.groups = groups;
    roster = inputs.roster();
    regions = inputs.liveness();
    clock = inputs.clock();
    standbyIds = Assignments.getStandbyIds(round);
  }

  /** Returns a group's availability after {@code report}, or null if it has had none. */
  public static @Nullable Availability recordReport(
      @Nullable Availability previous, ChildReport report, long nowNanos) {
    if (report.getHasWithdrawn()) {
      return previous;
    }
    if (previous == null || !previous.isCurrent(nowNanos)) {
      return new Availability(
          nowNanos, nowNanos, report, previous == null ? 0 : previous.delayNanos());
    }
    long gapNanos = nowNanos - previous.lastNanos();
    int intervalMillis = previous.report().getIntervalMillis();
    Duration interval =
        intervalMillis > 0
            ? Duration.ofMillis(intervalMillis)
            : Schedule.STANDBY_HEARTBEAT_INTERVAL;
    long delayNanos = Math.max(gapNanos - interval.toNanos(), previous.delayNanos() - gapNanos / 2);
    return new Availability(previous.sinceNanos(), nowNanos, report, delayNanos);
  }

  /**
   * Returns the moves that are due. None precedes the first spec, while groups may be starting.
   *
   * @param groups by group id, as this leader has heard them
   */
  public static List<Command> decideMoves(
      Round round, NationalPolicy.Inputs inputs, Map<String, Availability> groups) {
    if (round.getNumber() == 1 && round.getPhase() == Phase.PHASE_OPEN) {
      return List.of();
    }
    var policy = new AssignmentPolicy(round, inputs, groups);
    List<Command> moves = new ArrayList<>();
    for (Child region : round.getChildrenList()) {
      // An ended round may list a region that the roster has removed since.
      if (AssignmentTransitions.isMovable(round, region)
          && !inputs.roster().getHostIds(region.getId()).isEmpty()) {
        policy
            .selectTarget(region)
            .ifPresent(groupId -> moves.add(policy.createMove(region, groupId)));
      }
    }
    return moves;
  }

  private Command createMove(Child region, String groupId) {
    String standbyId = groupId.equals(region.getId()) ? "" : groupId;
    standbyIds.put(region.getId(), standbyId);
    return Commands.forChild(round.getNumber(), region.getId())
        .setAssignmentNumber(region.getAssignment().getNumber())
        .setMoveTo(standbyId)
        .build();
  }

  /** Prefers the region's own group, then the first standby with the fewest adopted regions. */
  private Optional<String> selectTarget(Child region) {
    String assigneeId = Assignments.getAssigneeId(region.getId(), region.getAssignment());
    List<String> hostIds = roster.getHostIds(region.getId());
    if (hostIds.contains(assigneeId) && isUploadingSummary(region)) {
      return Optional.empty();
    }
    if (!hostIds.contains(assigneeId)
        || (!assigneeId.equals(region.getId()) && mayReturn(region))) {
      return Optional.of(region.getId());
    }
    return hostIds.stream()
        .filter(_ -> !roster.getSites(region.getId()).isEmpty())
        .filter(id -> !id.equals(assigneeId) && mayReplace(groups.get(id), groups.get(assigneeId)))
        .sorted(
            Comparator.comparingInt(
                id ->
                    id.equals(region.getId())
                        ? -1
                        : Collections.frequency(standbyIds.values(), id)))
        .findFirst();
  }

  /**
   * On a slow link, the reports wait behind the summary, whose bytes keep the region from being
   * silent.
   */
  private boolean isUploadingSummary(Child region) {
    return Rounds.isInProgress(round)
        && region.hasOffer()
        && !regions.reports().containsKey(region.getId())
        && !regions.silentIds().contains(region.getId());
  }

  /**
   * Counts only the silence during which the leader has heard {@code target}. So neither a national
   * failover nor the leader's own outage moves a region.
   */
  private boolean mayReplace(@Nullable Availability target, @Nullable Availability assignee) {
    if (target == null || !target.isCurrent(clock.getNowNanos())) {
      return false;
    }
    long startNanos =
        target.sinceNanos()
            + (assignee == null ? 0 : Math.max(0, assignee.lastNanos() - target.sinceNanos()));
    Duration siteTimeout = roster.getSettings().schedule().siteTimeout();
    Duration timeout = computeMoveTimeout(round, roster.getSettings().dimension());
    if (!clock.hasElapsed(
        startNanos, siteTimeout == null ? timeout : Comparators.max(siteTimeout, timeout))) {
      return false;
    }
    if (clock.hasElapsed(startNanos, timeout.plusNanos(computeOverloadMarginNanos()))) {
      return true;
    }
    // The margin shrinks without an event.
    return clock.hasElapsed(clock.getNowNanos(), MARGIN_CHECK_INTERVAL);
  }

  /**
   * If most groups report late, the silent one is probably overloaded like them, and a move would
   * add to the load. See journal/performance/slow-is-not-dead.md.
   */
  private long computeOverloadMarginNanos() {
    long[] delays =
        groups.values().stream()
            .filter(group -> group.isCurrent(clock.getNowNanos()))
            .mapToLong(Availability::delayNanos)
            .sorted()
            .toArray();
    long medianNanos = delays.length == 0 ? 0 : delays[(delays.length - 1) / 2];
    return Math.clamp(
        OVERLOAD_FACTOR * (medianNanos - MAX_PUNCTUAL_DELAY.toNanos()),
        0,
        MAX_MOVE_TIMEOUT.minus(MOVE_TIMEOUT).toNanos());
  }

  /** A move discards the partial uploads, so it first waits about as long as one upload takes. */
  static Duration computeMoveTimeout(Round round, int dimension) {
    long payloadSize =
        StoragePolicy.isBeforeSpec(round) ? 0 : PayloadSizes.estimateRelease(round, dimension);
    return Duration.ofMillis(
        Math.clamp(
            payloadSize / UPLOAD_BYTES_PER_MILLI,
            MOVE_TIMEOUT.toMillis(),
            MAX_MOVE_TIMEOUT.toMillis()));
  }

  /** In a round, a return repeats the uploads, so it happens only if the standby lacks 8 sites. */
  private boolean mayReturn(Child region) {
    Availability home = groups.get(region.getId());
    if (home == null
        || !home.isCurrent(clock.getNowNanos())
        || home.report().getCheckIn().getRound() != round.getNumber()
        || home.report().getAssignmentNumber() != region.getAssignment().getNumber()
        || !clock.hasElapsed(home.sinceNanos(), MOVE_TIMEOUT)) {
      return false;
    }
    RegionProgress progress = regions.getReport(region.getId()).getProgress();
    return !Rounds.isInProgress(round)
        || progress.getRound() != round.getNumber()
        || progress.getLiveSiteCount() < Roster.MIN_REGION_SITES;
  }
}
