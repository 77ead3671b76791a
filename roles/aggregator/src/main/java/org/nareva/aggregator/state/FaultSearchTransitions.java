package org.nareva.aggregator.state;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nareva.aggregator.v1.FaultSearch;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.v1.Reason;

/**
 * Narrows the suspects from the rounds' lists and outcomes, and bars the last. With one faulty
 * site, it is always a suspect: a saved round removes none, because a fault may be intermittent.
 */
final class FaultSearchTransitions {
  private static final int REQUIRED_CONFIRMATIONS = 2;

  /** This many saved rounds in a row end a search. */
  private static final int MAX_SAVED_ROUNDS = 72;

  private static final int MIN_FAILURE_LIMIT = 2;

  private FaultSearchTransitions() {}

  /** National tier: {@code state} has just ended its round. */
  static GroupState recordOutcome(GroupState state) {
    Round round = state.getRound();
    Reason reason = round.getRefusal().getReason();
    if (reason == Reason.INTEGRITY_FAILURE) {
      return recordFailure(state);
    }
    if (!state.hasFaultSearch()) {
      return state;
    }
    FaultSearch search = state.getFaultSearch();
    if (!round.hasRefusal()) {
      search = clearSites(search, getSiteIds(round));
    } else if (reason == Reason.BELOW_FLOOR) {
      search = search.toBuilder().setBelowFloorCount(search.getBelowFloorCount() + 1).build();
    }
    GroupState.Builder next = state.toBuilder().setFaultSearch(search);
    return (search.getBaselineSiteCount() == 0 ? next.clearFaultSearch() : next).build();
  }

  private static GroupState recordFailure(GroupState state) {
    FaultSearch search =
        narrowSuspects(
            state.getFaultSearch(), getSiteIds(state.getRound()), state.getRound().getNumber());
    int failureCount = state.getIntegrityFailureCount() + 1;
    GroupState.Builder next =
        state.toBuilder().setFaultSearch(search).setIntegrityFailureCount(failureCount);
    if (search.getConfirmationCount() >= REQUIRED_CONFIRMATIONS) {
      // The cleared sites are kept, in case another faulty site returns with the excluded ones.
      next.addAllBarredSites(search.getSuspectsList());
      next.getFaultSearchBuilder().clearSuspects().clearConfirmationCount();
    }
    if (failureCount >= Math.max(MIN_FAILURE_LIMIT, state.getIntegrityFailureLimit())) {
      next.setPauseCause(failureCount + " rounds failed their integrity checks");
    }
    return next.build();
  }

  private static FaultSearch narrowSuspects(FaultSearch search, Set<String> listed, long round) {
    Set<String> previous = Set.copyOf(search.getSuspectsList());
    Set<String> cleared = new TreeSet<>(search.getClearedSitesList());
    Set<String> listedUncleared = Sets.difference(listed, cleared).immutableCopy();
    Set<String> suspects =
        Stream.of(Sets.intersection(listed, previous), listedUncleared)
            .filter(candidates -> !candidates.isEmpty())
            .findFirst()
            .orElse(listed);
    boolean isRepeated = suspects.equals(previous);
    boolean isMinimal = suspects.size() <= (isRepeated ? Roster.MIN_REGION_SITES : 1);
    boolean isConfirmed =
        isMinimal
            && previous.containsAll(suspects)
            && search.getHasControlRound()
            && suspects.containsAll(listedUncleared);
    List<String> order = new ArrayList<>(suspects);
    // Both algorithms are specified, so all replicas compute the same order.
    Collections.shuffle(order, new Random(round));
    cleared.removeAll(suspects);
    return setSites(search, cleared, listed)
        .clearSuspects()
        .addAllSuspects(order)
        .setBaselineSiteCount(
            search.getBaselineSiteCount() == 0 ? listed.size() : search.getBaselineSiteCount())
        .setIsMinimal(isMinimal)
        .setConfirmationCount(
            (isRepeated ? search.getConfirmationCount() : 0) + (isConfirmed ? 1 : 0))
        .clearSavedRoundCount()
        .clearBelowFloorCount()
        .clearHasControlRound()
        .build();
  }

  /** Returns an empty search if it has ended. */
  private static FaultSearch clearSites(FaultSearch search, Set<String> listed) {
    List<String> suspects = new ArrayList<>(search.getSuspectsList());
    if (suspects.isEmpty() || search.getSavedRoundCount() + 1 >= MAX_SAVED_ROUNDS) {
      return FaultSearch.getDefaultInstance();
    }
    // The rotation passes over suspects that were tested but are offline.
    Collections.rotate(suspects, -FaultSearchPolicy.countTestedSuspects(search));
    suspects.sort(Comparator.comparing(listed::contains));
    return setSites(search, Sets.union(listed, Set.copyOf(search.getClearedSitesList())), listed)
        .clearSuspects()
        .addAllSuspects(suspects)
        .setSavedRoundCount(search.getSavedRoundCount() + 1)
        .setHasControlRound(search.getHasControlRound() || Collections.disjoint(listed, suspects))
        .build();
  }

  private static FaultSearch.Builder setSites(
      FaultSearch search, Set<String> cleared, Set<String> listed) {
    Set<String> seen = Sets.union(listed, Set.copyOf(search.getUnclearedSitesList()));
    return search.toBuilder()
        .clearClearedSites()
        .addAllClearedSites(new TreeSet<>(cleared))
        .clearUnclearedSites()
        .addAllUnclearedSites(new TreeSet<>(Sets.difference(seen, cleared)));
  }

  private static Set<String> getSiteIds(Round round) {
    return Rounds.getAcceptedHeaders(round).stream()
        .map(header -> SiteHeader.parse(header).getSiteId())
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
