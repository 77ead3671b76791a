package org.nareva.aggregator.state;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Spec;

/** Decides what a regional leader does next. It affects progress only, never safety. */
public final class RegionalPolicy {
  /** From this period on, waiting for a silent site normally delays no opening. */
  private static final Duration LONG_PERIOD = FailureDetector.ABSENCE_TIMEOUT.multipliedBy(2);

  /**
   * What the leader knows beyond the replicated state.
   *
   * @param nationalView the newest view received from the national tier
   * @param isLate whether that round had its spec before this leader subscribed
   */
  public record Inputs(
      Roster roster, String regionId, RoundView nationalView, boolean isLate, Liveness liveness) {}

  private RegionalPolicy() {}

  public static Set<Action> decide(Round round, Inputs inputs) {
    RoundView national = inputs.nationalView();
    if (national.getRound() > round.getNumber()) {
      return Set.of(decideOpening(round, inputs));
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
    var state = GroupTransitions.INITIAL_STATE.toBuilder().setRound(previous).build();
    Round ended =
        Rounds.isInProgress(previous)
            ? GroupTransitions.supersedeRound(state, builder.getRound()).getRound()
            : previous;
    DeliveryFailures.markPaidFailures(
        ended, builder.getRound(), builder.getOpenBuilder(), inputs.liveness());
    Command open = builder.build();
    Round opened = GroupTransitions.apply(Tier.REGIONAL, state, open).getRound();
    return decideSpec(opened, inputs).map(spec -> Commands.attachSpec(open, spec)).orElse(open);
  }

  /** Returns what the region tells the national tier with each heartbeat. */
  public static ChildReport createReport(Round round, Inputs inputs) {
    boolean isOpen = round.getPhase() == Phase.PHASE_OPEN;
    Set<String> probationIds = DeliveryFailures.findProbationIds(round, inputs.liveness());
    // The national tier ends a probation once too few of its sites remain in the round.
    Set<String> refusedIds =
        round.getChildrenList().stream()
            .filter(site -> site.hasRefusal() && (isOpen || probationIds.contains(site.getId())))
            .map(Child::getId)
            .collect(Collectors.toSet());
    Set<String> uncountedIds =
        DeliveryFailures.findUncountedSites(round, inputs.liveness()).keySet();
    CheckIn.Builder checkIn = CheckIn.newBuilder();
    CheckIn.Builder withProbation = CheckIn.newBuilder();
    boolean isComplete = true;
    for (Member site : inputs.roster().getSites(inputs.regionId())) {
      if (!refusedIds.contains(site.id()) && Rounds.findExclusion(round, site.id()).isEmpty()) {
        ChildReport report = inputs.liveness().getReport(site.id());
        boolean isWilling =
            report.getCheckIn().getSiteCount() > 0 || Probation.hasPassed(round, site.id());
        if (isWilling && !uncountedIds.contains(site.id()) && !needsUpgrade(report, inputs)) {
          CheckIns.addSite(withProbation, report.getCheckIn());
          if (!probationIds.contains(site.id())) {
            CheckIns.addSite(checkIn, report.getCheckIn());
          }
        }
        // An open round may have new terms, so an unwilling site answers by declining it.
        isComplete &=
            isWilling
                || (report.hasCheckIn() && !isOpen)
                || inputs.liveness().silentIds().contains(site.id());
      }
    }
    if (withProbation.getSiteCount() > checkIn.getSiteCount()) {
      checkIn.setWithProbation(withProbation);
    }
    ChildReport.Builder report = ChildReport.newBuilder().setCheckIn(checkIn);
    report
        .getCheckInBuilder()
        .setRound(round.getNumber())
        .setExhaustedSiteCount(Rounds.sumChildren(round, Child::getExhaustedSiteCount))
        .setIsComplete(isComplete);
    if (round.hasRefusal()) {
      report.setFinishedRound(round.getNumber()).setRefusal(round.getRefusal());
    }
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

  /**
   * Returns the refusal to commit for a summary of round {@code number} that met {@code refusal}.
   * {@link DeliveryFailures} counts ROUND_CLOSED as a late summary, which is wrong after an abort.
   */
  public static Refusal selectSummaryRefusal(long number, Refusal refusal, RoundView national) {
    return refusal.getReason() == Reason.ROUND_CLOSED
        ? national.getAbortedRoundsOrDefault(number, refusal)
        : refusal;
  }

  /** An ended round needs no model, but sites recover their spend only once it is committed. */
  private static Action decideOpening(Round previous, Inputs inputs) {
    RoundView national = inputs.nationalView();
    long number = previous.getNumber();
    if (Rounds.isInProgress(previous)
        && !previous.getSpec().isEmpty()
        && national.containsOmittedRounds(number)) {
      // The opening would end a sealed round as delivered, and any other as this region's failure.
      Reason reason =
          national.getOmittedRoundsOrThrow(number) == Reason.BELOW_FLOOR
              ? Reason.BELOW_FLOOR
              : Reason.DEADLINE_MISSED;
      boolean isSealed = previous.getPhase() == Phase.PHASE_SEALED;
      Refusal refusal =
          RefusedException.createRefusal(
              isSealed ? Reason.ROUND_CLOSED : reason,
              "the national round ended without this region's summary");
      return new Action.Propose(
          Commands.forRound(number)
              .setRefuse(selectSummaryRefusal(number, refusal, national))
              .build());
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
    Map<String, String> uncounted = isOpen ? findUncountedSites(round, inputs) : Map.of();
    Set<String> absentIds = getAbsentIds(round, inputs);
    int possibleCount =
        !isOpen && Probation.isAwaitingDeliveries(round)
            ? Probation.countPossibleSites(round, absentIds)
            : Rounds.countAcceptedSites(round)
                + countUndecided(round, Sets.union(absentIds, uncounted.keySet()));
    if (possibleCount < Roster.MIN_REGION_SITES) {
      return Optional.of(
          Commands.createRefusal(
              number,
              Reason.REGION_TOO_SMALL,
              "at most %d sites can deliver; %d are required"
                      .formatted(possibleCount, Roster.MIN_REGION_SITES)
                  + uncounted.values().stream().findFirst().map(cause -> "; " + cause).orElse("")));
    }
    boolean deadlinePassed = nationalPhase == Phase.PHASE_DEADLINE_PASSED;
    if (round.getPhase() == Phase.PHASE_COLLECTING) {
      boolean isComplete =
          countUndecided(round, inputs.liveness().silentIds()) == 0
              && !needsSilentSites(round, possibleCount, inputs);
      return isComplete || deadlinePassed
          ? Optional.of(Commands.createSeal(number))
          : Optional.empty();
    }
    if (deadlinePassed) {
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
  private static Set<String> getAbsentIds(Round round, Inputs inputs) {
    List<Child> sites = round.getChildrenList();
    return sites.stream().anyMatch(Child::hasOffer)
            && sites.stream().map(Child::getId).allMatch(inputs.liveness().silentIds()::contains)
        ? Set.of()
        : inputs.liveness().absentIds();
  }

  /** Maps each site whose check-in does not count for the national spec to the cause. */
  private static Map<String, String> findUncountedSites(Round round, Inputs inputs) {
    Map<String, String> causes = new TreeMap<>();
    DeliveryFailures.findUncountedSites(round, inputs.liveness())
        .forEach(
            (id, retryRound) ->
                causes.put(
                    id,
                    "%s repeatedly paid for a release that was not delivered, and counts again in round %d or after 'nareva resume'"
                        .formatted(id, retryRound)));
    for (Map.Entry<String, ChildReport> site : inputs.liveness().reports().entrySet()) {
      if (needsUpgrade(site.getValue(), inputs)) {
        causes.put(site.getKey(), site.getKey() + " needs an upgrade for privacy.wide_sums");
      }
    }
    ByteString spec = Probation.getNationalSpec(inputs.nationalView());
    if (!spec.isEmpty()) {
      int floor = Rounds.parseCommitted(Spec.parser(), spec).getFloor();
      inputs
          .liveness()
          .reports()
          .forEach(
              (id, report) -> {
                if (CheckIns.countWillingSites(report.getCheckIn(), floor)
                    < report.getCheckIn().getSiteCount()) {
                  causes.put(id, "the min_sites of %s is above the floor %d".formatted(id, floor));
                }
              });
    }
    return causes;
  }

  /** Such a site checks in under its earlier roster, and would decline after others have paid. */
  private static boolean needsUpgrade(ChildReport site, Inputs inputs) {
    return inputs.roster().getSettings().wideSums()
        && site.hasCheckIn()
        && !site.getSupportsWideSums();
  }

  /** No site must pay in a region that cannot deliver 8. */
  private static Optional<Command> decideSpec(Round round, Inputs inputs) {
    ByteString spec = Probation.getNationalSpec(inputs.nationalView());
    if (getNationalPhase(round, inputs) != Phase.PHASE_COLLECTING
        || spec.isEmpty()
        || hasOlderRoster(round, inputs)) {
      return Optional.empty();
    }
    Set<String> uncountedIds = findUncountedSites(round, inputs).keySet();
    Predicate<Child> isWilling =
        site ->
            !site.hasRefusal()
                && !uncountedIds.contains(site.getId())
                && inputs.liveness().getReport(site.getId()).getCheckIn().getSiteCount() > 0;
    List<Integer> siteCounts =
        round.getChildrenList().stream()
            .map(site -> isWilling.test(site) && !DeliveryFailures.isOnProbation(site) ? 1 : 0)
            .toList();
    int countedCount = Collections.frequency(siteCounts, 1);
    int willingCount = Rounds.sumChildren(round, site -> isWilling.test(site) ? 1 : 0);
    boolean isForAll =
        !inputs.nationalView().getSpec().isEmpty() && countedCount >= Roster.MIN_REGION_SITES;
    boolean isForProbation =
        willingCount > countedCount
            && willingCount >= Roster.MIN_REGION_SITES
            && (countedCount >= Roster.MIN_REGION_SITES
                || createReport(round, inputs).getCheckIn().getIsComplete());
    // A site that gets the spec late or never must not be charged with a failure.
    return isForAll || isForProbation
        ? Optional.of(
            Commands.createSpec(round.getNumber(), spec).toBuilder()
                .addAllCheckedInSiteCounts(siteCounts)
                .setTracksDeliveries(isForAll)
                .build())
        : Optional.empty();
  }

  /**
   * Returns whether the accepted sites are fewer than 8, or than this region's proportional share
   * of the floor. The round reaches its floor if the regions that do not fail deliver that share.
   */
  private static boolean needsSilentSites(Round round, int possibleCount, Inputs inputs) {
    long acceptedCount = Rounds.countAcceptedSites(round);
    Spec spec = Rounds.parseSpec(round);
    int remainingCount = spec.getCheckedIn() - countDispensableSites(spec, inputs);
    return acceptedCount < possibleCount
        && (acceptedCount < Roster.MIN_REGION_SITES
            || acceptedCount * remainingCount < (long) possibleCount * spec.getFloor());
  }

  /**
   * Returns the most sites without which the round can reach its floor: any, or under a short
   * period those of one other region. A sealed list cannot grow once they fail.
   */
  private static int countDispensableSites(Spec spec, Inputs inputs) {
    Roster roster = inputs.roster();
    int spareCount = spec.getCheckedIn() - spec.getFloor();
    if (roster.getSettings().schedule().period().compareTo(LONG_PERIOD) >= 0) {
      return spareCount;
    }
    return roster.getRegionIds().stream()
        .filter(id -> !id.equals(inputs.regionId()))
        .mapToInt(id -> roster.getSites(id).size())
        .filter(siteCount -> siteCount <= spareCount)
        .max()
        .orElse(0);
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
