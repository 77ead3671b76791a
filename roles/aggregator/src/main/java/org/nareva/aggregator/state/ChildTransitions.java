package org.nareva.aggregator.state;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.ChildAnswer;
import org.nareva.aggregator.v1.CombinedAcceptance;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.config.Roster;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

/**
 * The transitions of one child: decline, or else reserve and then accept or reject.
 *
 * <p>A child has one entry in a round, the entry takes one offer, and only one file that contains
 * that offer's payload can be accepted. So no retry or failover counts a child twice, and an
 * acceptance is never withdrawn.
 */
final class ChildTransitions {
  private ChildTransitions() {}

  /** Records which sites the spec of {@code command} counts on. */
  static GroupState recordCheckIns(GroupState state, Command command) {
    Round.Builder round = state.getRound().toBuilder();
    int count = Math.min(command.getCheckedInSiteCountsCount(), round.getChildrenCount());
    for (int index = 0; index < count; index++) {
      if (command.getCheckedInSiteCounts(index) > 0) {
        round
            .getChildrenBuilder(index)
            .setAnswered(true)
            .setCheckedInSiteCount(command.getCheckedInSiteCounts(index));
      }
    }
    return state.toBuilder().setRound(round).build();
  }

  static GroupState recordAnswer(Tier tier, GroupState state, Command command) {
    Round round = state.getRound();
    Rounds.requirePhase(round, command.getRound(), Phase.PHASE_OPEN, Phase.PHASE_DEADLINE_PASSED);
    ChildAnswer request = command.getAnswer();
    Child child = Rounds.getChild(round, command.getChildId());
    Child.Builder next = child.toBuilder();
    if (request.hasRefusal()) {
      if (Rounds.isUndecided(child) && !Assignments.isRequired(round, child.getId())) {
        next.setRefusal(request.getRefusal()).setAnswered(true);
      }
    } else {
      requireNotRefused(child);
    }
    if (tier == Tier.REGIONAL) {
      next.setAnswered(true).setCheckedInSiteCount(1);
      if (request.getRefusal().getReason() == Reason.BUDGET_EXHAUSTED) {
        next.setExhaustedSiteCount(1);
      }
    } else {
      // Reports can be reordered, so the highest counts are kept.
      int limit = child.getRosterSiteCount();
      int siteCount = Math.clamp(request.getSiteCount(), child.getCheckedInSiteCount(), limit);
      next.setAnswered(next.getAnswered() || request.getAllAnswered())
          .setCheckedInSiteCount(siteCount >= Roster.MIN_REGION_SITES ? siteCount : 0)
          .setExhaustedSiteCount(
              Math.clamp(request.getExhaustedSiteCount(), child.getExhaustedSiteCount(), limit));
    }
    return replaceChild(state, next);
  }

  static GroupState assignGrant(GroupState state, Command command) {
    GrantRequest request = command.getGrant().getRequest();
    Child site = GrantPolicy.requireGrantable(state.getRound(), command.getChildId(), request);
    if (site.getGranteeId() != command.getGrant().getPreviousId()
        && site.getGranteeId() != request.getProcessId()) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "another process of " + site.getId() + " has the grant");
    }
    return replaceChild(state, site.toBuilder().setGranteeId(request.getProcessId())).toBuilder()
        .putGrantedTotals(site.getId(), request.getTotalSpent())
        .build();
  }

  static GroupState reserveOffer(Tier tier, GroupState state, Command command) {
    Round round = state.getRound();
    Rounds.requireCollecting(round, command.getRound());
    Offer offer = command.getReserve();
    Child child = Rounds.getChild(round, command.getChildId());
    requireNotRefused(child);
    if (child.hasOffer()) {
      if (!Rounds.hasReserved(child, offer)) {
        throw new RefusedException(
            Reason.CONFLICTING_HEADER,
            child.getId() + " reserved a different offer in round " + round.getNumber());
      }
      return state;
    }
    if (tier == Tier.NATIONAL && offer.getHeadersCount() < Roster.MIN_REGION_SITES) {
      throw new RefusedException(
          Reason.REGION_TOO_SMALL,
          child.getId() + " offered a sum of " + offer.getHeadersCount() + " sites");
    }
    requireListed(child.getReceiptSiteIdsList(), offer);
    Child.Builder reserved =
        child.toBuilder().setOffer(offer.toBuilder().clearSignature().clearAssignmentNumber());
    if (offer.hasSignature()) {
      reserved.setOfferSignature(offer.getSignature());
    }
    GroupState next = replaceChild(state, reserved.setAnswered(true));
    return tier == Tier.REGIONAL
        ? raiseHighestHeader(next, child, offer.getHeaders(0))
        : SpendTransitions.recordSummary(next, offer);
  }

  /** A region's seal does not wait for this command, so its summary may come first. */
  static GroupState recordReceipts(GroupState state, Command command) {
    Round round = state.getRound();
    Rounds.requirePhase(round, command.getRound(), Phase.PHASE_COLLECTING, Phase.PHASE_ENDED);
    Child region = Rounds.getChild(round, command.getChildId());
    List<String> siteIds = command.getRecordReceipts().getSiteIdsList();
    if (!region.getAccepted()) {
      Rounds.requireCollecting(round, command.getRound());
      requireNotRefused(region);
    }
    if (region.hasOffer()) {
      requireListed(siteIds, region.getOffer());
      return state;
    }
    Set<String> allIds = new TreeSet<>(region.getReceiptSiteIdsList());
    allIds.addAll(siteIds);
    return replaceChild(
        state, region.toBuilder().clearReceiptSiteIds().addAllReceiptSiteIds(allIds));
  }

  /** Only a region whose disks have all been rolled back can lack an acceptance with a receipt. */
  private static void requireListed(List<String> siteIds, Offer summary) {
    if (siteIds.isEmpty()) {
      return;
    }
    Set<String> missingIds = new TreeSet<>(siteIds);
    summary
        .getHeadersList()
        .forEach(header -> missingIds.remove(SiteHeader.parse(header).getSiteId()));
    if (!missingIds.isEmpty()) {
      throw new RefusedException(
          Reason.PAYLOAD_LOST,
          "the region's summary omits the accepted site " + missingIds.iterator().next());
    }
  }

  static GroupState acceptPayload(GroupState state, Command command) {
    Round round = state.getRound();
    Rounds.requirePhase(round, command.getRound(), Phase.PHASE_COLLECTING, Phase.PHASE_ENDED);
    if (command.hasCombination()) {
      return acceptCombination(state, command);
    }
    BlobRef payload = command.getAccept();
    Child child = Rounds.getChild(round, command.getChildId());
    if (!child.hasOffer() || !child.getOffer().getPayload().equals(payload)) {
      throw new RefusedException(
          Reason.NOT_RESERVED, child.getId() + " has no reservation for this payload");
    }
    if (child.getAccepted()) {
      return state;
    }
    Rounds.requireCollecting(round, command.getRound());
    requireNotRefused(child);
    return replaceChild(state, child.toBuilder().setAccepted(true));
  }

  /** Accepts all regions of a combination or none, so that no two accepted files share a region. */
  private static GroupState acceptCombination(GroupState state, Command command) {
    Summary combination =
        Summary.newBuilder()
            .setRegionId(command.getChildId())
            .setPayload(command.getAccept())
            .setSignature(command.getCombination().getSignature())
            .build();
    if (Rounds.getChild(state.getRound(), command.getChildId())
        .getCombination()
        .equals(combination)) {
      return state;
    }
    Rounds.requireCollecting(state.getRound(), command.getRound());
    Round.Builder round = state.getRound().toBuilder();
    for (CombinedAcceptance.Part part : command.getCombination().getPartsList()) {
      Child.Builder region =
          round.getChildrenBuilder(Rounds.getChildIndex(state.getRound(), part.getRegionId()));
      if (!region.hasOffer() || region.getAccepted() || region.hasRefusal()) {
        throw new RefusedException(
            Reason.NOT_RESERVED,
            "round %d awaits no summary of %s".formatted(round.getNumber(), region.getId()));
      }
      region.setAccepted(true).setCombination(combination).setSharesOffset(part.getSharesOffset());
    }
    return state.toBuilder().setRound(round).build();
  }

  static GroupState rejectChild(GroupState state, Command command) {
    Rounds.requireCollecting(state.getRound(), command.getRound());
    Child child = Rounds.getChild(state.getRound(), command.getChildId());
    return Rounds.isUndecided(child) && !Assignments.isRequired(state.getRound(), child.getId())
        ? replaceChild(state, child.toBuilder().setRefusal(command.getReject()).setAnswered(true))
        : state;
  }

  /** Requires that the header's total covers every release that its site reserved before. */
  private static GroupState raiseHighestHeader(GroupState state, Child site, Signed signedHeader) {
    Signed highest = state.getHighestHeaders().getBySiteMap().get(site.getId());
    long highestTotal = highest == null ? 0 : SiteHeader.parse(highest).getTotalSpent();
    Header header = SiteHeader.parse(signedHeader);
    if (header.getTotalSpent() - header.getCost() < highestTotal) {
      throw new RefusedException(
          Reason.STALE_TOTAL,
          "the total of %s omits a release that it sent earlier".formatted(site.getId()));
    }
    return state.toBuilder()
        .setHighestHeaders(
            state.getHighestHeaders().toBuilder().putBySite(site.getId(), signedHeader))
        .build();
  }

  private static void requireNotRefused(Child child) {
    if (child.hasRefusal()) {
      throw new RefusedException(child.getRefusal());
    }
  }

  static GroupState replaceChild(GroupState state, Child.Builder child) {
    int index = Rounds.getChildIndex(state.getRound(), child.getId());
    return state.toBuilder()
        .setRound(state.getRound().toBuilder().setChildren(index, child))
        .build();
  }
}
