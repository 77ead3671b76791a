package org.nareva.aggregator.state;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.Spec;

/** Decides what the national leader does next. It affects progress only, never safety. */
public final class NationalPolicy {
  /** The default wait, after round 1, for a live region's check-in. It covers an election. */
  private static final Duration CHECK_IN_WINDOW = Duration.ofSeconds(3);

  /** A spec keeps the previous count of sites while the present one is within this fraction. */
  private static final double SITE_COUNT_TOLERANCE = 0.02;

  /**
   * What the leader knows beyond the replicated state.
   *
   * @param keyReport null unless the key holders have just been asked about {@link #getKeyRound}
   * @param reachesRegion whether a region that could store a version has just answered a call
   * @param openedAtNanos when this replica applied the round's opening
   * @param inPhaseSinceNanos since when this leader has held a quorum in the round's current phase
   */
  public record Inputs(
      Roster roster,
      PaidRounds.@Nullable KeyReport keyReport,
      boolean reachesRegion,
      Liveness liveness,
      long openedAtNanos,
      long inPhaseSinceNanos,
      PolicyClock clock,
      TaskOpenings taskOpenings) {
    /** For a leader that has seen no earlier opening. */
    public Inputs(
        Roster roster,
        PaidRounds.@Nullable KeyReport keyReport,
        boolean reachesRegion,
        Liveness liveness,
        long openedAtNanos,
        long inPhaseSinceNanos,
        PolicyClock clock) {
      this(
          roster,
          keyReport,
          reachesRegion,
          liveness,
          openedAtNanos,
          inPhaseSinceNanos,
          clock,
          new TaskOpenings());
    }

    boolean isOpenFor(Duration duration) {
      return clock.hasElapsed(openedAtNanos, duration);
    }

    boolean isInPhaseFor(Duration duration) {
      return clock.hasElapsed(inPhaseSinceNanos, duration);
    }

    Inputs keepReliableCheckIns(GroupState state) {
      return state.getRecentRoundsCount() == 0
          ? this
          : replaceLiveness(
              CheckIns.discountSmallRegions(
                  CheckIns.dropStaleCheckIns(liveness, state.getRecentRoundsList().getLast()),
                  state.getRecentRoundsList(),
                  roster.getSettings().minSites()));
    }

    private Inputs replaceLiveness(Liveness regions) {
      return new Inputs(
          roster,
          keyReport,
          reachesRegion,
          regions,
          openedAtNanos,
          inPhaseSinceNanos,
          clock,
          taskOpenings);
    }

    Schedule getSchedule() {
      return roster.getSettings().schedule();
    }
  }

  private NationalPolicy() {}

  public static Set<Action> decide(GroupState state, Inputs inputs) {
    if (Chains.countVersions(state) == 0) {
      return Set.of(new Action.Initialize());
    }
    Round round = state.getRound();
    Set<Action> actions = new LinkedHashSet<>();
    Optional<Command> command;
    switch (round.getPhase()) {
      case PHASE_OPEN -> {
        actions.add(new Action.CollectKeys(round.getNumber()));
        Inputs current = inputs.replaceLiveness(CheckIns.dropOtherTasks(inputs.liveness(), round));
        command = decideOpenRound(state, current.keepReliableCheckIns(state));
      }
      case PHASE_COLLECTING, PHASE_DEADLINE_PASSED -> {
        actions.add(new Action.ConfirmKeys(round.getNumber()));
        var tally = new NationalTally(state, inputs, /* hasBlockedDisk= */ false);
        command =
            decideSeal(state, tally, inputs)
                .map(next -> tally.isPaid ? next : next.toBuilder().setIsUnpaid(true).build());
      }
      case PHASE_SEALED -> {
        actions.add(new Action.Publish(round.getNumber()));
        command = decideAbandonment(round, inputs);
      }
      default -> {
        command = Optional.empty();
        Optional<String> taskId =
            OpeningPolicy.findDueTask(
                state,
                inputs.roster(),
                inputs.openedAtNanos(),
                inputs.taskOpenings(),
                inputs.clock());
        if (taskId.isPresent()) {
          actions.add(new Action.CollectKeys(getKeyRound(state)));
          command =
              Optional.ofNullable(inputs.keyReport())
                  .map(_ -> createOpening(state, taskId.get(), inputs));
        }
      }
    }
    command.map(Action.Propose::new).ifPresent(actions::add);
    Commands.createDeclines(round, inputs.liveness())
        .forEach(decline -> actions.add(new Action.Propose(decline)));
    return actions;
  }

  /** Returns the round in progress, or else the next. */
  public static long getKeyRound(GroupState state) {
    return Rounds.isInProgress(state.getRound())
        ? state.getRound().getNumber()
        : OpeningPolicy.getPreviousRound(state) + 1;
  }

  /**
   * The opening has the spec if the check-ins that were made ahead are complete and still apply.
   */
  private static Command createOpening(GroupState state, String taskId, Inputs inputs) {
    Command.Builder builder =
        Commands.createNationalOpen(
            getKeyRound(state),
            inputs.roster(),
            Versions.getTrainingModel(Tasks.getIndex(state).getLatestVersion(taskId)),
            state.getBarredSitesList())
            .toBuilder();
    Tasks.createRoundTask(state, taskId)
        .ifPresent(
            task ->
                builder
                    .getOpenBuilder()
                    .setTask(task)
                    .getTaskBuilder()
                    .addAllOpenTaskIds(
                        Lists.transform(
                            Tasks.listOpenTasks(state, inputs.roster()), TaskIndex.Entry::id)));
    FaultSearchPolicy.completeOpening(
        builder.getOpenBuilder(),
        state,
        inputs.roster(),
        builder.getRound(),
        countAvailableSites(state.getRound(), inputs));
    Command open = builder.build();
    Round previous = state.getRound();
    GroupState opened = GroupTransitions.apply(Tier.NATIONAL, state, open);
    Round round = opened.getRound();
    boolean hasSameTerms =
        (previous.getNumber() == 0 || previous.getRosterVersion() == round.getRosterVersion())
            && previous.getTask().getId().equals(taskId)
            && previous.getBarredSitesList().equals(round.getBarredSitesList())
            && previous.getSuspendedSitesMap().equals(round.getSuspendedSitesMap());
    Inputs current = inputs.keepReliableCheckIns(state);
    return hasSameTerms && hasAllCheckIns(round, previous.getNumber(), current)
        ? createSpec(opened, Rounds.parseSpec(previous), current)
            .map(spec -> Commands.attachSpec(open, spec))
            .orElse(open)
        : open;
  }

  /** A region's check-in omits the sites that were suspended in the {@code previous} round. */
  private static int countAvailableSites(Round previous, Inputs inputs) {
    int totalCount = 0;
    for (String regionId : inputs.roster().getRegionIds()) {
      List<Member> sites = inputs.roster().getSites(regionId);
      CheckIn checkIn = inputs.liveness().getReport(regionId).getCheckIn();
      long suspendedCount =
          sites.stream().filter(site -> previous.containsSuspendedSites(site.id())).count();
      int count =
          checkIn.getIsComplete()
              ? Math.clamp(checkIn.getSiteCount() + suspendedCount, 0, sites.size())
              : sites.size();
      // Each opening restarts a silence, so under a short period a stopped region is not silent.
      boolean isDown =
          inputs.liveness().silentIds().contains(regionId)
              || (!inputs.liveness().reports().containsKey(regionId)
                  && previous.getChildrenList().stream()
                      .noneMatch(
                          region -> region.getId().equals(regionId) && region.getAnswered()));
      if (count >= Roster.MIN_REGION_SITES && !isDown) {
        totalCount += count;
      }
    }
    return totalCount;
  }

  /** Returns the spec or the refusal of a round that opened without a spec. */
  private static Optional<Command> decideOpenRound(GroupState state, Inputs inputs) {
    Round round = state.getRound();
    long number = round.getNumber();
    Schedule schedule = inputs.getSchedule();
    int floor = selectFloor(round, inputs);
    int checkedIn = countWillingSites(round, floor, inputs.liveness());
    boolean isComplete = hasAllCheckIns(round, number, inputs);
    boolean deadlinePassed = inputs.isOpenFor(schedule.deadline());
    if (checkedIn < floor) {
      Command refusal = refuseCheckIn(round, checkedIn, floor, inputs);
      // By default, silent sites have time to return if the floor needs them.
      boolean isFinal =
          schedule.siteTimeout() != null
              || refusal.getRefuse().getReason() == Reason.BUDGET_EXHAUSTED
              || inputs.isOpenFor(FailureDetector.ABSENCE_TIMEOUT);
      return (isComplete && isFinal) || deadlinePassed || countReachableSites(round) < floor
          ? Optional.of(refusal)
          : Optional.empty();
    }
    Optional<Refusal> obstacle = findRefusalCause(inputs);
    // That roster may replace the missing nodes, and a round without a spec has cost nothing.
    boolean hasPendingRoster = Rosters.getLast(state).getVersion() > round.getRosterVersion();
    if (obstacle.isPresent()
        && (deadlinePassed
            || (hasPendingRoster && inputs.isOpenFor(schedule.getMaxCheckInWindow())))) {
      return Optional.of(Commands.forRound(number).setRefuse(obstacle.get()).build());
    }
    if (deadlinePassed) {
      return Optional.of(
          Commands.createRefusal(number, Reason.DEADLINE_MISSED, "no spec by the deadline"));
    }
    // Sites import their records during a task's first round.
    boolean isTaskNew = round.getTask().getTaskRound() == 1;
    Duration window =
        schedule.checkInWindow() == null && number > 1 && !isTaskNew
            ? CHECK_IN_WINDOW
            : schedule.getMaxCheckInWindow();
    return isComplete || inputs.isOpenFor(window)
        ? createSpec(state, Spec.getDefaultInstance(), inputs)
        : Optional.empty();
  }

  /** The new spec keeps the floor of {@code previous} if it can. */
  private static Optional<Command> createSpec(GroupState state, Spec previous, Inputs inputs) {
    Round round = state.getRound();
    int floor = selectFloor(round, inputs);
    List<Integer> siteCounts = listSiteCounts(round, floor, inputs.liveness());
    int checkedIn = siteCounts.stream().reduce(0, Integer::sum);
    PaidRounds.KeyReport keyReport = inputs.keyReport();
    if (keyReport == null
        || !PaidRounds.isBaseVersionServed(state)
        || findRefusalCause(inputs).isPresent()
        || checkedIn < floor) {
      return Optional.empty();
    }
    boolean keepsCount =
        checkedIn >= previous.getFloor()
            && countWillingSites(round, previous.getFloor(), inputs.liveness()) == checkedIn
            && Math.abs(checkedIn - previous.getCheckedIn()) <= SITE_COUNT_TOLERANCE * checkedIn;
    ByteString spec =
        RoundSpec.create(
            inputs.roster(),
            round.getNumber(),
            round.getTask(),
            Tasks.getIndex(state).getLatestVersion(round.getTask().getId()),
            keepsCount ? previous.getCheckedIn() : checkedIn,
            keyReport.keys());
    return Optional.of(
        Commands.createSpec(round.getNumber(), spec).toBuilder()
            .addAllCheckedInSiteCounts(siteCounts)
            .build());
  }

  /** Returns whether each region has a final count, made after it opened round {@code number}. */
  private static boolean hasAllCheckIns(Round round, long number, Inputs inputs) {
    boolean awaitsSilent = inputs.getSchedule().checkInWindow() != null;
    return round.getChildrenList().stream()
        .allMatch(
            region -> {
              CheckIn checkIn = inputs.liveness().getReport(region.getId()).getCheckIn();
              return region.hasRefusal()
                  || (checkIn.getIsComplete() && checkIn.getRound() == number)
                  || (!awaitsSilent && inputs.liveness().silentIds().contains(region.getId()));
            });
  }

  private static List<Integer> listSiteCounts(Round round, int floor, Liveness liveness) {
    return round.getChildrenList().stream()
        .map(region -> countWillingSites(region, round.getNumber(), floor, liveness))
        .toList();
  }

  private static int countWillingSites(Round round, int floor, Liveness liveness) {
    return Rounds.sumChildren(
        round, region -> countWillingSites(region, round.getNumber(), floor, liveness));
  }

  private static int countWillingSites(Child region, long number, int floor, Liveness liveness) {
    ChildReport report = liveness.getReport(region.getId());
    // A region that has ended this round already counts its sites for the next one.
    boolean hasDeclined = region.hasRefusal() || report.getFinishedRound() == number;
    int siteCount =
        Math.min(
            CheckIns.countWillingSites(report.getCheckIn(), floor), region.getRosterSiteCount());
    return hasDeclined || siteCount < Roster.MIN_REGION_SITES ? 0 : siteCount;
  }

  private static int countExhaustedSites(Round round, Child region, Inputs inputs) {
    CheckIn checkIn = inputs.liveness().getReport(region.getId()).getCheckIn();
    int reportedCount =
        checkIn.getRound() == round.getNumber() ? checkIn.getExhaustedSiteCount() : 0;
    return Math.clamp(reportedCount, region.getExhaustedSiteCount(), region.getRosterSiteCount());
  }

  private static int selectFloor(Round round, Inputs inputs) {
    return CheckIns.selectFloor(
        inputs.roster().getSettings(), floor -> countWillingSites(round, floor, inputs.liveness()));
  }

  /** Returns the known reason why a paid round could not produce a served version. */
  private static Optional<Refusal> findRefusalCause(Inputs inputs) {
    PaidRounds.KeyReport report = inputs.keyReport();
    if (report != null && report.keys().size() < Roster.KEY_THRESHOLD) {
      return Optional.of(
          RefusedException.createRefusal(
              Reason.TOO_FEW_KEY_HOLDERS,
              "%d key holders answered; %d are required"
                  .formatted(report.keys().size(), Roster.KEY_THRESHOLD)));
    }
    return (report == null || inputs.reachesRegion())
            && inputs.liveness().reports().values().stream()
                .anyMatch(region -> !region.getHasBlockedDisk())
        ? Optional.empty()
        : Optional.of(
            RefusedException.createRefusal(
                Reason.TOO_FEW_REGIONS, "no region is connected that can store a version"));
  }

  private static Command refuseCheckIn(Round round, int checkedIn, int floor, Inputs inputs) {
    int exhaustedSiteCount =
        Rounds.sumChildren(round, region -> countExhaustedSites(round, region, inputs));
    int payableSiteCount =
        Rounds.sumChildren(
            round,
            region -> {
              int siteCount =
                  region.getRosterSiteCount() - countExhaustedSites(round, region, inputs);
              return siteCount >= Roster.MIN_REGION_SITES ? siteCount : 0;
            });
    // An absent site may still be able to pay, so only the declines count towards finishing.
    if (exhaustedSiteCount > 0 && payableSiteCount < floor) {
      return Commands.createRefusal(
          round.getNumber(),
          Reason.BUDGET_EXHAUSTED,
          "training has finished: too few sites can pay for a release to reach the floor of "
              + floor);
    }
    return Commands.createRefusal(
        round.getNumber(),
        Reason.BELOW_FLOOR,
        "%d sites count towards the floor of %d, and %d cannot pay; a region counts only once %d of its sites have checked in"
            .formatted(checkedIn, floor, exhaustedSiteCount, Roster.MIN_REGION_SITES));
  }

  private static Optional<Command> decideSeal(
      GroupState state, NationalTally tally, Inputs inputs) {
    Round round = state.getRound();
    long number = round.getNumber();
    Schedule schedule = inputs.getSchedule();
    int floor = Rounds.parseSpec(round).getFloor();
    int reachable = tally.countPossibleSites(schedule);
    if (reachable < floor) {
      return Optional.of(
          Commands.createRefusal(
              number,
              Reason.BELOW_FLOOR,
              "at most %d sites can deliver; the floor is %d".formatted(reachable, floor)));
    }
    PaidRounds.KeyReport keyReport = inputs.keyReport();
    int keyCount = Rounds.parseSpec(round).getRoundKeysCount();
    if (keyReport != null && keyReport.lostCount() > Math.max(0, keyCount - Roster.KEY_THRESHOLD)) {
      return Optional.of(
          Commands.createRefusal(
              number,
              Reason.TOO_FEW_KEY_HOLDERS,
              "%d of the spec's %d keys are lost; %d are required"
                  .formatted(keyReport.lostCount(), keyCount, Roster.KEY_THRESHOLD)));
    }
    boolean mayOmitRegions =
        schedule.siteTimeout() == null && Rounds.countAcceptedSites(round) >= floor;
    boolean announced = round.getPhase() == Phase.PHASE_DEADLINE_PASSED;
    if (round.getChildrenList().stream().noneMatch(Rounds::isUndecided)
        || (mayOmitRegions
            && round.getChildrenList().stream()
                .noneMatch(region -> isAwaited(state, region, inputs)))
        || (announced && inputs.isInPhaseFor(schedule.grace()))) {
      return Optional.of(Commands.createSeal(number));
    }
    if (!announced && inputs.isOpenFor(schedule.deadline())) {
      return Optional.of(Commands.forRound(number).setAnnounceDeadline(Commands.MARKER).build());
    }
    return Optional.empty();
  }

  /**
   * A region that has joined gets the longer timeout, since its sites may be training. One that has
   * given a receipt has no timeout.
   */
  private static boolean isAwaited(GroupState state, Child region, Inputs inputs) {
    Liveness liveness = inputs.liveness();
    boolean hasJoined = region.getCheckedInSiteCount() > 0 || region.hasOffer();
    Set<String> failedIds = hasJoined ? liveness.absentIds() : liveness.silentIds();
    CheckIn checkIn = liveness.getReport(region.getId()).getCheckIn();
    boolean hasWithdrawn =
        checkIn.getIsComplete()
            && checkIn.getSiteCount() == 0
            && checkIn.getRound() < state.getRound().getNumber();
    return Rounds.isUndecided(region)
        && (!(hasWithdrawn || failedIds.contains(region.getId()))
            || region.getReceiptSiteIdsCount() > 0
            || region.hasOffer());
  }

  /** Ends a round whose publication keeps failing for a cause other than the key holders. */
  private static Optional<Command> decideAbandonment(Round round, Inputs inputs) {
    Schedule schedule = inputs.getSchedule();
    Duration limit = schedule.deadline().plus(schedule.grace().multipliedBy(2));
    return inputs.isInPhaseFor(limit)
        ? Optional.of(
            Commands.createRefusal(
                round.getNumber(),
                Reason.DEADLINE_MISSED,
                "the version was not saved within " + limit.toSeconds() + " s of the manifest"))
        : Optional.empty();
  }

  /** Returns an upper bound on the sites of a round that has no spec yet. */
  private static int countReachableSites(Round round) {
    return Rounds.sumChildren(
        round, region -> region.hasRefusal() ? 0 : region.getRosterSiteCount());
  }
}
