package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.Set;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundView;

/**
 * Decides which sites of a region get a spec that depends on a site with repeated {@link
 * DeliveryFailures}. That site is on probation and gets the spec first. The others get it, and pay,
 * only once its delivery has completed the region's 8 sites and the floor.
 */
public final class Probation {
  private Probation() {}

  /** Returns whether the region may send the spec of its collecting {@code round} to the site. */
  public static boolean mayOfferSpec(Round round, String siteId, RoundView nationalView) {
    if (nationalView.getPhase() != Phase.PHASE_COLLECTING
        || !getNationalSpec(nationalView).equals(round.getSpec())) {
      return false;
    }
    return (!nationalView.getSpec().isEmpty() && !isAwaitingDeliveries(round))
        || round.getChildrenList().stream()
            .anyMatch(site -> site.getId().equals(siteId) && DeliveryFailures.isOnProbation(site));
  }

  /** Returns the spec in {@code nationalView}, whichever sites may get it. */
  static ByteString getNationalSpec(RoundView nationalView) {
    return nationalView.getSpec().isEmpty()
        ? nationalView.getProbationSpec()
        : nationalView.getSpec();
  }

  /** Returns whether the region's 8 depend on a site on probation that has not delivered. */
  static boolean isAwaitingDeliveries(Round round) {
    // A spec that counts a site is for all, and so is one that another site has received.
    return round.getChildrenList().stream()
            .noneMatch(
                site ->
                    site.getIsCounted()
                        || (site.hasOffer() && !DeliveryFailures.isOnProbation(site)))
        && round.getChildrenList().stream().anyMatch(DeliveryFailures::isOnProbation)
        && Rounds.sumChildren(round, site -> isReliable(site) ? 1 : 0) < Roster.MIN_REGION_SITES;
  }

  /** Returns whether the site has delivered on probation, in a round that is still collecting. */
  static boolean hasPassed(Round round, String siteId) {
    return round.getPhase() == Phase.PHASE_COLLECTING
        && round.getChildrenList().stream()
            .anyMatch(
                site ->
                    site.getAccepted()
                        && DeliveryFailures.isOnProbation(site)
                        && site.getId().equals(siteId));
  }

  /** Counts the region's sites if every site on probation outside {@code absentIds} delivers. */
  static int countPossibleSites(Round round, Set<String> absentIds) {
    return Rounds.sumChildren(
        round,
        site -> {
          boolean isCandidate = isReliable(site) || DeliveryFailures.isOnProbation(site);
          boolean isAwaited = Rounds.isUndecided(site) && !absentIds.contains(site.getId());
          return site.getAccepted() || (isCandidate && isAwaited) ? 1 : 0;
        });
  }

  private static boolean isReliable(Child site) {
    return site.getAccepted() || (site.getCheckedInSiteCount() > 0 && !site.hasRefusal());
  }
}
