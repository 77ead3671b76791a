package org.nareva.aggregator.state;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RegionProgress;

/** Decides when the national leader moves a region. It affects progress only, never safety. */
public final class AssignmentPolicy {
  /** Covers a regional election and the new leader's discovery of the national leader. */
  static final Duration MOVE_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration MAX_MOVE_TIMEOUT = Duration.ofSeconds(30);

  /** 64 Mbit/s. */
  private static final long UPLOAD_BYTES_PER_MILLI = 8000;

  /** A group whose reports are further apart has had an outage, or the national leader has. */
  private static final Duration MAX_REPORT_INTERVAL = Duration.ofSeconds(3);

  /**
   * The latest unbroken series of reports in which a group could serve a round.
   *
   * @param report the last of them, which is about the group's own region
   */
  public record Availability(long sinceNanos, long lastNanos, ChildReport report) {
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
    boolean isUnbroken = previous != null && previous.isCurrent(nowNanos);
    return new Availability(
        isUnbroken ? Objects.requireNonNull(previous).sinceNanos() : nowNanos, nowNanos, report);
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
    return clock.hasElapsed(
        startNanos, siteTimeout == null ? timeout : Comparators.max(siteTimeout, timeout));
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
