package org.nareva.aggregator.group;

import java.util.ArrayList;
import java.util.List;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.state.Assignments;
import org.nareva.aggregator.state.Combinations;
import org.nareva.aggregator.state.OpeningPolicy;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;

/** Derives the events of an applied command. A repeated command changes nothing and has none. */
final class TransitionEvents {
  private TransitionEvents() {}

  static List<AggregatorEvent> derive(Command command, GroupState before, GroupState after) {
    List<AggregatorEvent> events = new ArrayList<>();
    if (before.equals(after)) {
      return events;
    }
    Round round = after.getRound();
    long number = round.getNumber();
    switch (command.getKindCase()) {
      case OPEN, SET_SPEC -> {
        if (command.hasOpen()) {
          events.add(new AggregatorEvent.RoundOpened(number));
        }
        if (!round.getSpec().isEmpty()) {
          Spec spec = Rounds.parseSpec(round);
          events.add(
              new AggregatorEvent.SpecCommitted(
                  number, spec.getFloor(), spec.getSigma(), spec.getModulus()));
        }
      }
      case ACCEPT -> {
        int acceptedCount = Rounds.getAcceptedChildren(before.getRound()).size();
        for (String childId : Combinations.listAcceptedIds(command)) {
          events.add(new AggregatorEvent.ChildAccepted(number, childId, ++acceptedCount));
        }
      }
      case ANSWER, REJECT -> {
        Child child = Rounds.getChild(round, command.getChildId());
        if (child.hasRefusal() && !Rounds.getChild(before.getRound(), child.getId()).hasRefusal()) {
          events.add(new AggregatorEvent.ChildRefused(number, child.getId(), child.getRefusal()));
        }
      }
      case SEAL, REFUSE ->
          events.add(
              round.hasRefusal()
                  ? new AggregatorEvent.RoundRefused(number, round.getRefusal())
                  : new AggregatorEvent.Sealed(
                      number,
                      Rounds.getAcceptedChildren(round).size(),
                      Rounds.countAcceptedSites(round)));
      case MOVE_TO -> {
        String regionId = command.getChildId();
        Assignment assignment = Assignments.getAssignment(round, regionId);
        events.add(
            new AggregatorEvent.RegionMoved(
                number,
                regionId,
                Assignments.getAssigneeId(regionId, assignment),
                assignment.getNumber()));
      }
      case CONFIRM_DELIVERY -> events.add(new AggregatorEvent.SummaryDelivered(number));
      case SAVE -> {
        Version version = Rounds.getLatestVersion(after);
        events.add(
            new AggregatorEvent.VersionSaved(number, version.getNumber(), version.getSiteCount()));
      }
      case PUBLISH_MODEL ->
          events.add(new AggregatorEvent.ModelPublished(number, Rounds.getLatestVersion(after)));
      case SUSPEND_SITE -> {
        String siteId = command.getSuspendSite();
        events.add(
            new AggregatorEvent.SiteSuspended(
                number, siteId, after.getSuspensionsOrThrow(siteId).getLastRound()));
      }
      default -> {}
    }
    if (before.getRound().hasTiming()
        && Rounds.isInProgress(before.getRound())
        && !Rounds.isInProgress(round)) {
      after.getRecentRoundsList().stream()
          .filter(result -> result.getRound() == number && result.hasTiming())
          .forEach(
              result -> events.add(new AggregatorEvent.RoundTimed(number, result.getTiming())));
    }
    after.getBarredSitesList().stream()
        .skip(before.getBarredSitesCount())
        .forEach(siteId -> events.add(new AggregatorEvent.SiteBarred(number, siteId)));
    if (after.getUnservedPaidRounds() > before.getUnservedPaidRounds()) {
      OpeningPolicy.findDelayCause(after)
          .map(AggregatorEvent.OpeningsDelayed::new)
          .ifPresent(events::add);
    }
    if (before.getPauseCause().isEmpty() && !after.getPauseCause().isEmpty()) {
      events.add(new AggregatorEvent.Paused(after.getPauseCause()));
    }
    return events;
  }
}
