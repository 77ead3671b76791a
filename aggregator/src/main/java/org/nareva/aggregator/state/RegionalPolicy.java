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

/** Decides what a regional leader does next. It affects progress only, never safety. */
public final class RegionalPolicy {
  /**
   * What the leader knows beyond the replicated state.
   *
   * @param nationalView the newest view received from the national tier
   * @param silentSites the sites not heard from for {@code site_timeout} under this leader
   */
  public record Inputs(
      Roster roster, String regionId, RoundView nationalView, Set<String> silentSites) {}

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
    if (nationalPhase == Phase.PHASE_OPEN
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
    int pendingCount = Rounds.sumChildren(round, site -> isPending(site, inputs) ? 1 : 0);
    int possibleCount = pendingCount + Rounds.countAcceptedSites(round);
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
      return pendingCount == 0 || deadlinePassed
          ? Optional.of(Commands.createSeal(number))
          : Optional.empty();
    }
    if (deadlinePassed) {
      return Optional.of(
          Commands.createRefusal(
              number, Reason.DEADLINE_MISSED, "the deadline passed before 8 sites had the spec"));
    }
    if (nationalPhase == Phase.PHASE_COLLECTING
        && Rounds.countCheckedInSites(round) >= Roster.MIN_REGION_SITES) {
      return Optional.of(Commands.createSpec(number, inputs.nationalView().getSpec()));
    }
    return Optional.empty();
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
    return Rounds.isUndecided(site) && !inputs.silentSites().contains(site.getId());
  }
}
