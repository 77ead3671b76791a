package org.nareva.aggregator.state;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.CheckInRequest;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Spec;

/** Decides what a regional leader does next. It affects progress only, never safety. */
public final class RegionalPolicy {
  /**
   * What the leader knows beyond the replicated state.
   *
   * @param nationalView the newest view received from the national tier
   */
  public record Inputs(Roster roster, String regionId, RoundView nationalView, Liveness liveness) {}

  private RegionalPolicy() {}

  public static Set<Action> decide(Round round, Inputs inputs) {
    RoundView national = inputs.nationalView();
    if (national.getRound() > round.getNumber()) {
      return Set.of(decideOpening(inputs));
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
        decideCommand(round, inputs).map(Action.Propose::new).ifPresent(actions::add);
      }
      case PHASE_SEALED -> {
        actions.add(new Action.Accumulate(number));
        actions.add(new Action.DeliverSummary(number));
      }
      default -> {}
    }
    Phase nationalPhase = getNationalPhase(round, inputs);
    // The first spec awaits every region's report, and so the sites that are still starting.
    if ((nationalPhase == Phase.PHASE_OPEN && !hasStartingSite(round, inputs))
        || (round.hasRefusal() && !Rounds.isAtLeast(nationalPhase, Phase.PHASE_SEALED))) {
      actions.add(new Action.Report(createReport(round, inputs)));
    }
    return actions;
  }

  /** An ended round needs no model, but sites recover their spend only once it is committed. */
  private static Action decideOpening(Inputs inputs) {
    RoundView national = inputs.nationalView();
    Command open = Commands.createRegionalOpen(national, inputs.roster(), inputs.regionId());
    if (national.getPhase() != Phase.PHASE_ENDED) {
      return new Action.FetchModelAndOpen(open);
    }
    Command.Builder ended = open.toBuilder();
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
    int possibleCount =
        Rounds.countAcceptedSites(round) + countUndecided(round, inputs.liveness().absentIds());
    if (possibleCount < Roster.MIN_REGION_SITES) {
      return Optional.of(
          Commands.createRefusal(
              number,
              Reason.REGION_TOO_SMALL,
              "%d sites can deliver; %d are required"
                  .formatted(possibleCount, Roster.MIN_REGION_SITES)));
    }
    boolean deadlinePassed = nationalPhase == Phase.PHASE_DEADLINE_PASSED;
    if (round.getPhase() == Phase.PHASE_COLLECTING) {
      boolean isComplete =
          countUndecided(round, inputs.liveness().silentIds()) == 0
              && !needsSilentSites(round, possibleCount);
      return isComplete || deadlinePassed
          ? Optional.of(Commands.createSeal(number))
          : Optional.empty();
    }
    if (deadlinePassed) {
      return Optional.of(
          Commands.createRefusal(
              number, Reason.DEADLINE_MISSED, "the deadline passed before 8 sites had the spec"));
    }
    if (nationalPhase == Phase.PHASE_COLLECTING
        && !inputs.nationalView().getSpec().isEmpty()
        && Rounds.countCheckedInSites(round) >= Roster.MIN_REGION_SITES) {
      return Optional.of(Commands.createSpec(number, inputs.nationalView().getSpec()));
    }
    return Optional.empty();
  }

  /**
   * Returns whether the accepted sites are fewer than 8, or than this region's proportional share
   * of the floor. The round reaches its floor if every region delivers that share.
   */
  private static boolean needsSilentSites(Round round, int possibleCount) {
    long acceptedCount = Rounds.countAcceptedSites(round);
    Spec spec = Rounds.parseSpec(round);
    return acceptedCount < possibleCount
        && (acceptedCount < Roster.MIN_REGION_SITES
            || acceptedCount * spec.getCheckedIn() < (long) possibleCount * spec.getFloor());
  }

  private static int countUndecided(Round round, Set<String> excludedIds) {
    return Rounds.sumChildren(
        round, site -> Rounds.isUndecided(site) && !excludedIds.contains(site.getId()) ? 1 : 0);
  }

  private static boolean hasStartingSite(Round round, Inputs inputs) {
    return round.getChildrenList().stream()
        .anyMatch(
            site -> !site.getAnswered() && inputs.liveness().startingIds().contains(site.getId()));
  }

  private static CheckInRequest createReport(Round round, Inputs inputs) {
    CheckInRequest.Builder report =
        CheckInRequest.newBuilder()
            .setRound(round.getNumber())
            .setSiteCount(Rounds.countCheckedInSites(round))
            .setExhaustedSiteCount(Rounds.sumChildren(round, Child::getExhaustedSiteCount))
            .setAllAnswered(
                round.hasRefusal()
                    || round.getChildrenList().stream()
                        .allMatch(site -> site.getAnswered() || !isPending(site, inputs)));
    if (round.hasRefusal()) {
      report.setRefusal(round.getRefusal());
    }
    return report.build();
  }

  /** Returns the national phase of this round, or PHASE_IDLE if the leader has yet to learn it. */
  private static Phase getNationalPhase(Round round, Inputs inputs) {
    RoundView national = inputs.nationalView();
    return national.getRound() == round.getNumber() ? national.getPhase() : Phase.PHASE_IDLE;
  }

  private static boolean isPending(Child site, Inputs inputs) {
    return Rounds.isUndecided(site) && !inputs.liveness().absentIds().contains(site.getId());
  }
}
