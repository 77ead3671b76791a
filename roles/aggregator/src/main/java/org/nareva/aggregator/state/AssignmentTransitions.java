package org.nareva.aggregator.state;

import com.google.common.collect.Lists;
import java.util.Set;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Open;
import org.nareva.aggregator.v1.Reassignment;
import org.nareva.aggregator.v1.Round;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;

/**
 * Moves a region between groups. verification/standby.cpp checks the rules.
 *
 * <p>The national log alone decides: it takes a region's receipts, list and refusal only under the
 * current assignment, and passes the receipts or the committed list on to the next. So no list
 * omits a receipt, and a region has one list in a round.
 */
final class AssignmentTransitions {
  private AssignmentTransitions() {}

  /** Refuses a command that was decided under another assignment. The refusal is retryable. */
  static void requireCurrent(Tier tier, Round round, Command command) {
    boolean isFenced =
        switch (command.getKindCase()) {
          case ANSWER, MOVE_TO, REASSIGN, RECORD_RECEIPTS -> true;
          case RESERVE -> tier == Tier.NATIONAL;
          case SEAL, REFUSE -> tier == Tier.REGIONAL;
          default -> false;
        };
    if (!isFenced || command.getRound() != round.getNumber()) {
      return;
    }
    long number =
        switch (command.getKindCase()) {
          case RESERVE -> command.getReserve().getAssignmentNumber();
          case RECORD_RECEIPTS -> command.getRecordReceipts().getAssignmentNumber();
          default -> command.getAssignmentNumber();
        };
    Assignment current =
        tier == Tier.NATIONAL
            ? Assignments.getAssignment(round, command.getChildId())
            : round.getAssignment();
    if (number != current.getNumber()) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY,
          "the request has assignment %d, but the region has assignment %d"
              .formatted(number, current.getNumber()));
    }
    // A replaced group learns the new number too, and the assignee would not await its receipts.
    if (command.hasRecordReceipts() && !command.getStandbyId().equals(current.getStandbyId())) {
      throw new RefusedException(Reason.ROUND_NOT_READY, "another group serves the region");
    }
  }

  /** National tier: a region moves between rounds, or while the round awaits it. */
  static boolean isMovable(Round round, Child region) {
    return !Rounds.isInProgress(round)
        || (round.getPhase() != Phase.PHASE_SEALED && Rounds.isUndecided(region));
  }

  static GroupState moveRegion(GroupState state, Command command) {
    Round round = state.getRound();
    Rounds.requirePhase(round, command.getRound(), Phase.PHASE_OPEN, Phase.PHASE_ENDED);
    Child region = Rounds.getChild(round, command.getChildId());
    if (!isMovable(round, region)) {
      throw new RefusedException(
          Reason.ROUND_CLOSED,
          "round %d no longer awaits %s".formatted(round.getNumber(), region.getId()));
    }
    Assignment.Builder next =
        Assignment.newBuilder()
            .setNumber(region.getAssignment().getNumber() + 1)
            .setStandbyId(command.getMoveTo());
    if (!StoragePolicy.isBeforeSpec(round)) {
      next.setIsAfterSpec(true)
          .setIsListFinal(region.hasOffer())
          .addAllRequiredSiteIds(
              region.hasOffer()
                  ? Lists.transform(
                      SiteHeader.parseAll(region.getOffer().getHeadersList()), Header::getSiteId)
                  : region.getReceiptSiteIdsList());
    }
    return ChildTransitions.replaceChild(state, region.toBuilder().setAssignment(next));
  }

  /** Completes the opening of {@code round}. A national round continues the last assignments. */
  static void assignOpening(Tier tier, Round.Builder round, Round previous, Open open) {
    if (tier == Tier.REGIONAL && open.getAssignment().getNumber() > 0) {
      round.setAssignment(open.getAssignment()).setIsReplaced(open.getIsReplaced());
      excludeUnlistedSites(round);
    } else if (tier == Tier.NATIONAL) {
      for (Child.Builder region : round.getChildrenBuilderList()) {
        Assignment last = Assignments.getAssignment(previous, region.getId());
        if (last.getNumber() > 0) {
          region.setAssignment(Assignments.abbreviate(last));
        }
      }
    }
  }

  /** Regional tier. An acceptance stays valid, since a site resends the same bytes. */
  static GroupState reassignRound(GroupState state, Command command) {
    Round before = state.getRound();
    Rounds.requirePhase(before, command.getRound(), Phase.PHASE_OPEN, Phase.PHASE_ENDED);
    Reassignment request = command.getReassign();
    GroupState.Builder next = SpendTransitions.recordMove(state, before.getNumber()).toBuilder();
    Round.Builder round =
        next.getRoundBuilder()
            .setAssignment(request.getAssignment())
            .setIsReplaced(request.getIsReplaced());
    if (!request.getReopens()) {
      return next.build();
    }
    if (!Rounds.isInProgress(before)) {
      next.removeRecentRounds(next.getRecentRoundsCount() - 1);
    }
    round
        .setPhase(before.getSpec().isEmpty() ? Phase.PHASE_OPEN : Phase.PHASE_COLLECTING)
        .clearRefusal()
        .clearIsDelivered();
    for (Child.Builder site : round.getChildrenBuilderList()) {
      site.setAccepted(site.getAccepted() && Assignments.keepsPayloads(before));
      // A site repeats its decline in each report.
      if (Rounds.findExclusion(before, site.getId()).isEmpty()) {
        site.clearRefusal();
      }
    }
    excludeUnlistedSites(round);
    return next.build();
  }

  /** Two sums that differ by one site would expose that site's payload. */
  private static void excludeUnlistedSites(Round.Builder round) {
    if (!round.getAssignment().getIsListFinal()) {
      return;
    }
    Set<String> listedIds = Set.copyOf(round.getAssignment().getRequiredSiteIdsList());
    for (Child.Builder site : round.getChildrenBuilderList()) {
      if (!listedIds.contains(site.getId()) && !site.hasRefusal()) {
        site.clearAccepted()
            .setRefusal(
                RefusedException.createRefusal(
                    Reason.ROUND_CLOSED, "another group has sealed the region's list"));
      }
    }
  }

  /**
   * Regional tier: only the assignee seals or refuses for too few sites, and only with every
   * required payload.
   */
  static void requireSealable(Round round) {
    if (round.getIsReplaced() || !Assignments.getMissingIds(round).isEmpty()) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "the group is replaced, or lacks the payload of a receipt");
    }
  }
}
