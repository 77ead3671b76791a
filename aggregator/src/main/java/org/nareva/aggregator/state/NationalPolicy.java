package org.nareva.aggregator.state;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.Versions;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.config.Schedule;
import org.nareva.protocol.config.Settings;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;

/** Decides what the national leader does next. It affects progress only, never safety. */
public final class NationalPolicy {
  /** The shortest wait for further check-ins, once every live region has reported 8 sites. */
  private static final Duration SITE_LINGER = Duration.ofMillis(100);

  /** The shortest wait, after the latest check-in, for a live region that has not. */
  private static final Duration REGION_LINGER = Duration.ofSeconds(1);

  /**
   * What the leader knows beyond the replicated state.
   *
   * @param keyReport null unless this leader has just asked the key holders about the current round
   * @param hasWitnessQuorum whether enough regions are connected to store the round's version
   * @param sinceOpening the time since this replica applied the round's opening
   * @param inPhase the time that this leader has held a quorum in the round's current phase
   * @param lastCheckIn the time from the opening until the checked-in site count last changed
   */
  public record Inputs(
      Roster roster,
      PaidRounds.@Nullable KeyReport keyReport,
      boolean hasWitnessQuorum,
      Duration sinceOpening,
      Duration inPhase,
      Duration lastCheckIn,
      Liveness liveness) {
    Schedule getSchedule() {
      return roster.getSettings().schedule();
    }
  }

  private NationalPolicy() {}

  public static Set<Action> decide(GroupState state, Inputs inputs) {
    if (state.getVersionsCount() == 0) {
      return Set.of(new Action.Initialize());
    }
    Round round = state.getRound();
    Set<Action> actions = new LinkedHashSet<>();
    Optional<Command> command;
    switch (round.getPhase()) {
      case PHASE_OPEN -> {
        actions.add(new Action.CollectKeys(round.getNumber()));
        command = decideSpec(state, inputs);
      }
      case PHASE_COLLECTING, PHASE_DEADLINE_PASSED -> {
        actions.add(new Action.Accumulate(round.getNumber()));
        actions.add(new Action.ConfirmKeys(round.getNumber()));
        command = decideSeal(round, inputs);
      }
      case PHASE_SEALED -> {
        actions.add(new Action.Accumulate(round.getNumber()));
        actions.add(new Action.Publish(round.getNumber()));
        command = decideAbandonment(round, inputs);
      }
      default -> command = decideOpening(state, inputs);
    }
    command.map(Action.Propose::new).ifPresent(actions::add);
    return actions;
  }

  private static Optional<Command> decideOpening(GroupState state, Inputs inputs) {
    if (!OpeningPolicy.isOpeningDue(state, inputs.roster(), inputs.sinceOpening())) {
      return Optional.empty();
    }
    return Optional.of(
        Commands.createNationalOpen(
            OpeningPolicy.getPreviousRound(state) + 1,
            inputs.roster(),
            Versions.getTrainingModel(Rounds.getLatestVersion(state)),
            state.getBarredSitesList()));
  }

  private static Optional<Command> decideSpec(GroupState state, Inputs inputs) {
    Round round = state.getRound();
    long number = round.getNumber();
    Schedule schedule = inputs.getSchedule();
    Settings settings = inputs.roster().getSettings();
    int checkedIn = Rounds.countCheckedInSites(round);
    int floor = Calibration.computeFloor(settings.minSites(), settings.floorFraction(), checkedIn);
    boolean allAnswered = round.getChildrenList().stream().allMatch(Child::getAnswered);
    boolean deadlinePassed = hasElapsed(inputs.sinceOpening(), schedule.deadline());
    if (checkedIn < floor) {
      return allAnswered || deadlinePassed || countReachableSites(round) < floor
          ? Optional.of(refuseCheckIn(round, checkedIn, floor))
          : Optional.empty();
    }
    Optional<Refusal> obstacle = findObstacle(inputs);
    boolean windowPassed = hasElapsed(inputs.sinceOpening(), schedule.getMaxCheckInWindow());
    // That roster may replace the missing nodes, and a round without a spec has cost nothing.
    boolean hasPendingRoster = Rosters.getLast(state).getVersion() > round.getRosterVersion();
    if (obstacle.isPresent() && (deadlinePassed || (windowPassed && hasPendingRoster))) {
      return Optional.of(Commands.forRound(number).setRefuse(obstacle.get()).build());
    }
    if (deadlinePassed) {
      return Optional.of(
          Commands.createRefusal(number, Reason.DEADLINE_MISSED, "no spec by the deadline"));
    }
    PaidRounds.KeyReport keyReport = inputs.keyReport();
    if (keyReport == null
        || obstacle.isPresent()
        || !(allAnswered || windowPassed || hasDerivedWindowPassed(round, inputs))) {
      return Optional.empty();
    }
    return Optional.of(
        Commands.createSpec(
            number,
            RoundSpec.create(
                inputs.roster(),
                number,
                Rounds.getLatestVersion(state),
                checkedIn,
                keyReport.keys())));
  }

  /** Returns the known reason why a paid round could not produce a served version. */
  private static Optional<Refusal> findObstacle(Inputs inputs) {
    PaidRounds.KeyReport report = inputs.keyReport();
    if (report != null && report.keys().size() < Roster.KEY_THRESHOLD) {
      return Optional.of(
          RefusedException.createRefusal(
              Reason.TOO_FEW_KEY_HOLDERS,
              "%d key holders answered; %d are required"
                  .formatted(report.keys().size(), Roster.KEY_THRESHOLD)));
    }
    return inputs.hasWitnessQuorum()
        ? Optional.empty()
        : Optional.of(
            RefusedException.createRefusal(
                Reason.TOO_FEW_REGIONS, "too few regions are connected to store a version"));
  }

  /** The window ends once check-ins stop arriving. It scales with their latency under overload. */
  private static boolean hasDerivedWindowPassed(Round round, Inputs inputs) {
    if (inputs.getSchedule().checkInWindow() != null) {
      return false;
    }
    Liveness liveness = inputs.liveness();
    boolean awaitsRegion =
        round.getChildrenList().stream()
            .filter(region -> !region.getAnswered() && region.getCheckedInSiteCount() == 0)
            .map(Child::getId)
            .anyMatch(
                id -> !liveness.silentIds().contains(id) || liveness.startingIds().contains(id));
    if (awaitsRegion && round.getNumber() == 1) {
      return false;
    }
    Duration linger =
        awaitsRegion
            ? Comparators.max(REGION_LINGER, inputs.lastCheckIn())
            : Comparators.max(SITE_LINGER, inputs.lastCheckIn().dividedBy(4));
    return hasElapsed(inputs.sinceOpening(), inputs.lastCheckIn().plus(linger));
  }

  private static Command refuseCheckIn(Round round, int checkedIn, int floor) {
    int exhaustedSiteCount = Rounds.sumChildren(round, Child::getExhaustedSiteCount);
    int payableSiteCount =
        Rounds.sumChildren(
            round,
            region -> {
              int siteCount = region.getRosterSiteCount() - region.getExhaustedSiteCount();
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
        "%d sites checked in and %d cannot pay; the floor is %d"
            .formatted(checkedIn, exhaustedSiteCount, floor));
  }

  private static Optional<Command> decideSeal(Round round, Inputs inputs) {
    long number = round.getNumber();
    Schedule schedule = inputs.getSchedule();
    int reachable = countReachableSites(round);
    int floor = Rounds.parseSpec(round).getFloor();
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
                .noneMatch(region -> isAwaited(region, inputs.liveness())))
        || (announced && hasElapsed(inputs.inPhase(), schedule.grace()))) {
      return Optional.of(Commands.createSeal(number));
    }
    if (!announced && hasElapsed(inputs.sinceOpening(), schedule.deadline())) {
      return Optional.of(Commands.forRound(number).setAnnounceDeadline(Commands.MARKER).build());
    }
    return Optional.empty();
  }

  /** A region that has joined gets the longer timeout, since its sites may have paid. */
  private static boolean isAwaited(Child region, Liveness liveness) {
    boolean hasJoined = region.getCheckedInSiteCount() > 0 || region.hasOffer();
    Set<String> failedIds = hasJoined ? liveness.absentIds() : liveness.silentIds();
    return Rounds.isUndecided(region) && !failedIds.contains(region.getId());
  }

  /** Ends a round whose publication keeps failing for a cause other than the key holders. */
  private static Optional<Command> decideAbandonment(Round round, Inputs inputs) {
    Schedule schedule = inputs.getSchedule();
    Duration limit = schedule.deadline().plus(schedule.grace().multipliedBy(2));
    return hasElapsed(inputs.inPhase(), limit)
        ? Optional.of(
            Commands.createRefusal(
                round.getNumber(),
                Reason.DEADLINE_MISSED,
                "the version was not saved within " + limit.toSeconds() + " s of the manifest"))
        : Optional.empty();
  }

  /** Returns an upper bound on the number of sites that the round can still list. */
  private static int countReachableSites(Round round) {
    return Rounds.sumChildren(
        round,
        region -> {
          if (region.hasRefusal()) {
            return 0;
          }
          return region.hasOffer()
              ? region.getOffer().getHeadersCount()
              : region.getRosterSiteCount();
        });
  }

  private static boolean hasElapsed(Duration elapsed, Duration limit) {
    return elapsed.compareTo(limit) >= 0;
  }
}
