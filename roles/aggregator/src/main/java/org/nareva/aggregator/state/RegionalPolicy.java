package org.nareva.aggregator.state;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Reassignment;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Spec;

/** Decides what a regional leader does next. It affects progress only, never safety. */
public final class RegionalPolicy {
  /**
   * What the leader knows beyond the replicated state.
   *
   * @param groupId the leader's group, which differs from {@code regionId} for an adopted region
   * @param nationalView the newest view received from the national tier
   * @param isLate whether that round had its spec before this leader subscribed
   * @param directive the newest directive received from the national tier
   */
  public record Inputs(
      Roster roster,
      String regionId,
      String groupId,
      RoundView nationalView,
      boolean isLate,
      RoundDirective directive,
      Liveness liveness) {
    /** For the group's own region. */
    public Inputs(
        Roster roster,
        String regionId,
        RoundView nationalView,
        boolean isLate,
        RoundDirective directive,
        Liveness liveness) {
      this(roster, regionId, regionId, nationalView, isLate, directive, liveness);
    }

    private Inputs dropOtherTasks(Round round) {
      return new Inputs(
          roster,
          regionId,
          groupId,
          nationalView,
          isLate,
          directive,
          CheckIns.dropOtherTasks(liveness, round));
    }

    boolean isReplaced() {
      return !Assignments.getAssigneeId(regionId, nationalView.getAssignment()).equals(groupId);
    }
  }

  private RegionalPolicy() {}

  public static Set<Action> decide(Round round, Inputs inputs) {
    Set<Action> actions = new LinkedHashSet<>();
    for (Action action : decideUnfenced(round, inputs.dropOtherTasks(round))) {
      actions.add(
          action instanceof Action.Propose(Command command)
              ? new Action.Propose(
                  command.toBuilder()
                      .setAssignmentNumber(round.getAssignment().getNumber())
                      .build())
              : action);
    }
    return actions;
  }

  private static Set<Action> decideUnfenced(Round round, Inputs inputs) {
    RoundView national = inputs.nationalView();
    if (national.getRound() > round.getNumber()) {
      return decideOpening(round, inputs).map(Set::of).orElse(Set.of());
    }
    // Before a move back, after which the round would end as this group's own.
    if (round.getIsReplaced()
        && Rounds.isInProgress(round)
        && Rounds.isAtLeast(getNationalPhase(round, inputs), Phase.PHASE_SEALED)) {
      return Set.of(createMovedRefusal(round));
    }
    if (national.getRound() == round.getNumber()
        && !national.getAssignment().equals(round.getAssignment())) {
      return Set.of(createReassignment(round, inputs));
    }
    if (round.getIsReplaced()) {
      return Set.of();
    }
    Set<Action> actions = new LinkedHashSet<>();
    long number = round.getNumber();
    switch (round.getPhase()) {
      case PHASE_OPEN ->
          decideCommand(round, inputs).map(Action.Propose::new).ifPresent(actions::add);
      case PHASE_COLLECTING -> {
        actions.add(new Action.Accumulate(number));
        if (Rounds.countAcceptedSites(round) >= Roster.MIN_REGION_SITES) {
          actions.add(new Action.ForwardShares(number));
        }
        for (String siteId : Assignments.getMissingIds(round)) {
          ChildReport report = inputs.liveness().reports().get(siteId);
          if (report == null || (report.getFinishedRound() == number && report.hasRefusal())) {
            actions.add(new Action.RequestHandover(number, siteId));
          }
        }
        decideCommand(round, inputs).map(Action.Propose::new).ifPresent(actions::add);
      }
      case PHASE_SEALED -> {
        actions.add(new Action.Accumulate(number));
        actions.add(new Action.ForwardShares(number));
        actions.add(new Action.DeliverSummary(number));
      }
      default -> {}
    }
    Commands.createDeclines(round, inputs.liveness())
        .forEach(decline -> actions.add(new Action.Propose(decline)));
    return actions;
  }

  /** Returns the opening of the national view's round, with its spec if 8 sites are willing. */
  public static Command createOpening(Round previous, Inputs inputs) {
    Command.Builder builder =
        Commands.createRegionalOpen(inputs.nationalView(), inputs.roster(), inputs.regionId())
            .toBuilder();
    builder.getOpenBuilder().setIsLate(inputs.isLate());
    if (inputs.nationalView().hasAssignment()) {
      builder
          .getOpenBuilder()
          .setAssignment(inputs.nationalView().getAssignment())
          .setIsReplaced(inputs.isReplaced());
    }
    var state = GroupTransitions.INITIAL_STATE.toBuilder().setRound(previous).build();
    Command open = builder.build();
    Round opened = GroupTransitions.apply(Tier.REGIONAL, state, open).getRound();
    return decideSpec(opened, inputs.dropOtherTasks(opened))
        .map(spec -> Commands.attachSpec(open, spec))
        .orElse(open);
  }

  /** Returns what the region tells the national tier with each heartbeat. */
  public static ChildReport createReport(Round round, Inputs inputs) {
    boolean isOpen = round.getPhase() == Phase.PHASE_OPEN;
    Set<String> refusedIds =
        round.getChildrenList().stream()
            .filter(site -> isOpen && site.hasRefusal())
            .map(Child::getId)
            .collect(Collectors.toSet());
    CheckIn.Builder checkIn = CheckIn.newBuilder().setTaskId(round.getTask().getId());
    Liveness sites = CheckIns.dropOtherTasks(inputs.liveness(), round);
    boolean isComplete = true;
    for (Member site : inputs.roster().getSites(inputs.regionId())) {
      if (!refusedIds.contains(site.id()) && Rounds.findExclusion(round, site.id()).isEmpty()) {
        ChildReport report = sites.getReport(site.id());
        boolean isWilling = report.getCheckIn().getSiteCount() > 0;
        if (isWilling) {
          CheckIns.addSite(checkIn, report.getCheckIn());
        }
        // An open round may have new terms, so an unwilling site answers by declining it.
        isComplete &=
            isWilling
                || (report.hasCheckIn() && !isOpen)
                || inputs.liveness().silentIds().contains(site.id());
      }
    }
    ChildReport.Builder report =
        ChildReport.newBuilder()
            .setCheckIn(checkIn)
            .setAssignmentNumber(round.getAssignment().getNumber());
    report
        .getCheckInBuilder()
        .setRound(round.getNumber())
        .setExhaustedSiteCount(Rounds.sumChildren(round, Child::getExhaustedSiteCount))
        .setIsComplete(isComplete);
    if (round.hasRefusal()) {
      report.setFinishedRound(round.getNumber()).setRefusal(round.getRefusal());
    }
    report.setProgress(GrantPolicy.createProgress(round, inputs.liveness()));
    return report.build();
  }

  /** Returns the report of a region that does not know yet whether it can store a round. */
  public static ChildReport deferCheckIn(ChildReport report) {
    ChildReport.Builder deferred = withdrawCheckIn(report).toBuilder();
    deferred.getCheckInBuilder().setIsComplete(false);
    return deferred.build();
  }

  /** Returns the report of a region that cannot store a model: none of its sites can join. */
  public static ChildReport withdrawCheckIn(ChildReport report) {
    return report.toBuilder()
        .setCheckIn(
            CheckIn.newBuilder().setRound(report.getCheckIn().getRound()).setIsComplete(true))
        .build();
  }

  private static Optional<Action> decideOpening(Round previous, Inputs inputs) {
    boolean hasMoved =
        previous.getIsReplaced()
            || previous.getAssignment().getNumber()
                != inputs.nationalView().getAssignment().getNumber();
    if (Rounds.isInProgress(previous) && hasMoved) {
      // The version may have another group's list, so this one must not end as delivered.
      return Optional.of(createMovedRefusal(previous));
    }
    if (inputs.isReplaced() && !inputs.groupId().equals(inputs.regionId())) {
      // A former standby only redirects its remaining sites.
      return previous.getNumber() == 0 || previous.getIsReplaced()
          ? Optional.empty()
          : Optional.of(createReassignment(previous, inputs));
    }
    return Optional.of(decideOwnOpening(previous, inputs));
  }

  private static Action createReassignment(Round round, Inputs inputs) {
    RoundView national = inputs.nationalView();
    var reassignment =
        Reassignment.newBuilder()
            .setAssignment(national.getAssignment())
            .setIsReplaced(inputs.isReplaced())
            .setReopens(
                national.getRound() == round.getNumber()
                    && !Rounds.isAtLeast(national.getPhase(), Phase.PHASE_SEALED));
    return new Action.Propose(
        Commands.forRound(round.getNumber()).setReassign(reassignment).build());
  }

  private static Action createMovedRefusal(Round round) {
    return new Action.Propose(
        Commands.forRound(round.getNumber()).setRefuse(Assignments.MOVED_REFUSAL).build());
  }

  /** An ended round needs no model, but sites recover their spend only once it is committed. */
  private static Action decideOwnOpening(Round previous, Inputs inputs) {
    RoundView national = inputs.nationalView();
    long number = previous.getNumber();
    if (Rounds.isInProgress(previous)
        && !previous.getSpec().isEmpty()
        && national.containsOmittedRounds(number)) {
      // The opening would end a sealed round as delivered.
      Reason reason =
          national.getOmittedRoundsOrThrow(number) == Reason.BELOW_FLOOR
              ? Reason.BELOW_FLOOR
              : Reason.DEADLINE_MISSED;
      boolean isSealed = previous.getPhase() == Phase.PHASE_SEALED;
      Refusal refusal =
          RefusedException.createRefusal(
              isSealed ? Reason.ROUND_CLOSED : reason,
              "the national round ended without this region's summary");
      return new Action.Propose(Commands.forRound(number).setRefuse(refusal).build());
    }
    if (national.getPhase() != Phase.PHASE_ENDED) {
      return new Action.FetchModelAndOpen(national.getRound(), national.getModel());
    }
    Command.Builder ended = createOpening(previous, inputs).toBuilder();
    ended.getOpenBuilder().clearModel().setRefusal(createClosedRefusal(national));
    return new Action.Propose(ended.build());
  }

  private static Refusal createClosedRefusal(RoundView national) {
    return national.hasRefusal()
        ? national.getRefusal()
        : RefusedException.createRefusal(
            Reason.DEADLINE_MISSED, "the national list was sealed without us");
  }

  private static Optional<Command> decideCommand(Round round, Inputs inputs) {
    long number = round.getNumber();
    Phase nationalPhase = getNationalPhase(round, inputs);
    if (Rounds.isAtLeast(nationalPhase, Phase.PHASE_SEALED)) {
      return Optional.of(
          Commands.forRound(number).setRefuse(createClosedRefusal(inputs.nationalView())).build());
    }
    boolean isOpen = round.getPhase() == Phase.PHASE_OPEN;
    if (isOpen && hasOlderRoster(round, inputs)) {
      return Optional.of(
          Commands.createRefusal(
              number,
              Reason.INVALID_SPEC,
              "the round has roster %d, but this region has roster %d"
                  .formatted(round.getRosterVersion(), inputs.roster().getVersion())));
    }
    Set<String> unwillingIds = isOpen ? findSitesAboveFloor(inputs) : Set.of();
    Set<String> missingIds = Assignments.getMissingIds(round);
    int awaitedCount =
        countUndecided(
            round,
            Sets.difference(
                Sets.union(selectOmissibleIds(round, inputs), unwillingIds), missingIds));
    int possibleCount = Rounds.countAcceptedSites(round) + awaitedCount;
    if (possibleCount < Roster.MIN_REGION_SITES && missingIds.isEmpty()) {
      return Optional.of(
          Commands.createRefusal(
              number,
              Reason.REGION_TOO_SMALL,
              "at most %d sites can deliver; %d are required"
                      .formatted(possibleCount, Roster.MIN_REGION_SITES)
                  + unwillingIds.stream()
                      .sorted()
                      .findFirst()
                      .map(id -> "; the min_sites of " + id + " is above the floor")
                      .orElse("")));
    }
    boolean deadlinePassed = nationalPhase == Phase.PHASE_DEADLINE_PASSED;
    if (round.getPhase() == Phase.PHASE_COLLECTING) {
      return awaitedCount == 0 || (deadlinePassed && missingIds.isEmpty())
          ? Optional.of(Commands.createSeal(number))
          : Optional.empty();
    }
    if (deadlinePassed && !round.getAssignment().getIsAfterSpec()) {
      return Optional.of(
          Commands.createRefusal(
              number, Reason.DEADLINE_MISSED, "the deadline passed before 8 sites had the spec"));
    }
    return decideSpec(round, inputs);
  }

  /** A node verifies a spec only against its current roster. */
  private static boolean hasOlderRoster(Round round, Inputs inputs) {
    return round.getRosterVersion() < inputs.roster().getVersion();
  }

  /** A region that hears no site may be the one that is cut off, so it keeps its paid releases. */
  static Set<String> getAbsentIds(Round round, Liveness liveness) {
    boolean isIsolated =
        round.getChildrenList().stream().map(Child::getId).allMatch(liveness.silentIds()::contains);
    return isIsolated && GrantPolicy.hasGrants(round) ? Set.of() : liveness.absentIds();
  }

  /** Returns the sites that the round no longer awaits. Only the national tier knows the floor. */
  private static Set<String> selectOmissibleIds(Round round, Inputs inputs) {
    Liveness liveness = inputs.liveness();
    Set<String> absentIds = getAbsentIds(round, liveness);
    if (inputs.roster().getSettings().schedule().siteTimeout() != null
        || getNationalPhase(round, inputs) == Phase.PHASE_OPEN) {
      return absentIds;
    }
    if (inputs.directive().getRound() != round.getNumber()) {
      return Set.of();
    }
    return switch (inputs.directive().getSealRule()) {
      case SEAL_WITHOUT_SILENT_SITES -> liveness.silentIds();
      case SEAL_WITHOUT_ABSENT_SITES -> absentIds;
      case SEAL_WITH_ALL_SITES, UNRECOGNIZED -> Set.of();
    };
  }

  /**
   * Returns the checked-in sites whose own {@code min_sites} is above the national spec's floor.
   */
  private static Set<String> findSitesAboveFloor(Inputs inputs) {
    ByteString spec = inputs.nationalView().getSpec();
    if (spec.isEmpty()) {
      return Set.of();
    }
    int floor = Rounds.parseCommitted(Spec.parser(), spec).getFloor();
    return Maps.filterValues(
            inputs.liveness().reports(),
            site ->
                CheckIns.countWillingSites(site.getCheckIn(), floor)
                    < site.getCheckIn().getSiteCount())
        .keySet();
  }

  /** No site trains in a region that lacks 8 willing ones. After a move, some may have paid. */
  private static Optional<Command> decideSpec(Round round, Inputs inputs) {
    ByteString spec = inputs.nationalView().getSpec();
    boolean mayHavePaid = round.getAssignment().getIsAfterSpec();
    if ((getNationalPhase(round, inputs) != Phase.PHASE_COLLECTING && !mayHavePaid)
        || round.getIsReplaced()
        || spec.isEmpty()
        || hasOlderRoster(round, inputs)) {
      return Optional.empty();
    }
    Set<String> unwillingIds = findSitesAboveFloor(inputs);
    Predicate<Child> isWilling =
        site ->
            !site.hasRefusal()
                && !unwillingIds.contains(site.getId())
                && inputs.liveness().getReport(site.getId()).getCheckIn().getSiteCount() > 0;
    List<Integer> siteCounts =
        round.getChildrenList().stream().map(site -> isWilling.test(site) ? 1 : 0).toList();
    return mayHavePaid || Collections.frequency(siteCounts, 1) >= Roster.MIN_REGION_SITES
        ? Optional.of(
            Commands.createSpec(round.getNumber(), spec).toBuilder()
                .addAllCheckedInSiteCounts(siteCounts)
                .build())
        : Optional.empty();
  }

  /** A standby that adopts a region again must not send its sites to the assignee in between. */
  public static boolean isRedirectOutdated(Round round, RoundView nationalView) {
    return round.getIsReplaced()
        && (nationalView.getRound() == 0
            || nationalView.getAssignment().getNumber() != round.getAssignment().getNumber());
  }

  /** Returns whether the national tier still collects under the spec of the regional round. */
  public static boolean mayOfferSpec(Round round, RoundView nationalView) {
    return !round.getIsReplaced()
        && nationalView.getPhase() == Phase.PHASE_COLLECTING
        && nationalView.getSpec().equals(round.getSpec());
  }

  /** Returns the trial upload that must precede the next check-in, unless it has passed. */
  public static Optional<Action.UploadTrial> findDueTrial(Round round, long passedRound) {
    return Optional.of(PaidRounds.getWastedRounds(round))
        .filter(
            wasted ->
                wasted.getCount() >= Schedule.MAX_WASTED_RELEASES
                    && wasted.getLastRound() > passedRound)
        .map(Action.UploadTrial::new);
  }

  private static int countUndecided(Round round, Set<String> excludedIds) {
    return Rounds.sumChildren(
        round, site -> Rounds.isUndecided(site) && !excludedIds.contains(site.getId()) ? 1 : 0);
  }

  /** Returns the national phase of this round, or PHASE_IDLE if the leader has yet to learn it. */
  private static Phase getNationalPhase(Round round, Inputs inputs) {
    RoundView national = inputs.nationalView();
    return national.getRound() == round.getNumber() ? national.getPhase() : Phase.PHASE_IDLE;
  }
}
