package org.nareva.aggregator.state;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.nareva.aggregator.v1.FaultSearch;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Open;
import org.nareva.config.Roster;

/** Selects the sites that a round excludes, so that its outcome narrows the suspects. */
final class FaultSearchPolicy {
  /** A failed round costs budget and a saved one does not, so a round tests under half. */
  private static final int TEST_GROUP_COUNT = 3;

  /** What a region keeps above its minimum for dropouts, unless that stalls the search. */
  private static final int SPARE_SITE_COUNT = 2;

  /** Above the failures that one faulty site among 1,400 causes. */
  private static final int FAILURE_LIMIT_FOR_ONE_SITE = 16;

  /** Each suspect is tested about 8 times in this many saved rounds. */
  private static final int TRANSIENT_FAULT_ROUND_COUNT = 28;

  private FaultSearchPolicy() {}

  /**
   * Adds the exclusions of {@code round} and the failure limit to its opening.
   *
   * @param availableCount an upper bound on the sites that would join it without exclusions
   */
  static void completeOpening(
      Open.Builder open, GroupState state, Roster roster, long round, int availableCount) {
    int plannedRounds = Ints.saturatedCast(roster.getSettings().budget().plannedRounds());
    open.setIntegrityFailureLimit(
        Math.clamp(FAILURE_LIMIT_FOR_ONE_SITE, plannedRounds / 20, plannedRounds / 3));
    if (state.getFaultSearch().getSuspectsCount() > 0 && !isTransient(state.getFaultSearch())) {
      selectExclusions(state, roster, round, availableCount)
          .forEach(id -> open.putSuspendedSites(id, 0));
    }
  }

  /** Returns whether every site has passed since a failure that no other has narrowed. */
  private static boolean isTransient(FaultSearch search) {
    return search.getSuspectsCount() == search.getBaselineSiteCount()
        && search.getUnclearedSitesCount() == 0
        && search.getSavedRoundCount() >= TRANSIENT_FAULT_ROUND_COUNT;
  }

  /** Returns how many suspects, from the first, take part in the next round. */
  static int countTestedSuspects(FaultSearch search) {
    return (search.getIsMinimal() && !search.getHasControlRound()) || testsOtherSites(search)
        ? 0
        : Math.ceilDiv(search.getSuspectsCount(), TEST_GROUP_COUNT);
  }

  /** Once each suspect has passed, the fault may be among the other uncleared sites. */
  private static boolean testsOtherSites(FaultSearch search) {
    return search.getSavedRoundCount() % (2 * TEST_GROUP_COUNT + 1) == 2 * TEST_GROUP_COUNT;
  }

  private static Set<String> selectExclusions(
      GroupState state, Roster roster, long round, int availableCount) {
    FaultSearch search = state.getFaultSearch();
    Set<String> active = new HashSet<>(search.getClearedSitesList());
    active.addAll(search.getUnclearedSitesList());
    int seenCount = active.size();
    active.removeIf(id -> !roster.hasSite(id) || state.getBarredSitesList().contains(id));
    active.removeAll(Suspensions.getActive(state, round).keySet());
    int spareCount =
        Math.min(
            availableCount - getMinSiteCount(roster),
            active.size() - countRequiredSites(search, roster, seenCount));
    int maxCount =
        Math.max(0, spareCount) >> Math.min(search.getBelowFloorCount(), Integer.SIZE - 1);

    Map<String, Set<String>> remainingByRegion =
        active.stream()
            .collect(
                Collectors.groupingBy(
                    id -> getRegionId(roster, id), Collectors.toCollection(HashSet::new)));
    List<String> suspects = search.getSuspectsList();
    Set<String> tested = Set.copyOf(suspects.subList(0, countTestedSuspects(search)));
    Set<String> suspectRegionIds =
        suspects.stream()
            .filter(active::contains)
            .map(id -> getRegionId(roster, id))
            .collect(Collectors.toSet());
    Set<String> excluded = new HashSet<>();
    for (String id : listCandidates(search, round)) {
      if (active.contains(id) && !excluded.contains(id)) {
        Set<String> region = Objects.requireNonNull(remainingByRegion.get(getRegionId(roster, id)));
        boolean mayUseSpares =
            suspects.size() <= Roster.MIN_REGION_SITES + SPARE_SITE_COUNT && suspects.contains(id);
        int minSize =
            Roster.MIN_REGION_SITES
                + (mayUseSpares || seenCount == search.getBaselineSiteCount()
                    ? 0
                    : SPARE_SITE_COUNT);
        Set<String> ids = region.size() > minSize ? Set.of(id) : Set.copyOf(region);
        // A control round must clear the sites without which the last suspect cannot be tested.
        boolean blocksControl =
            search.getIsMinimal()
                && ids.size() > 1
                && !suspects.contains(id)
                && suspectRegionIds.contains(getRegionId(roster, id));
        if (!blocksControl
            && excluded.size() + ids.size() <= maxCount
            && Collections.disjoint(ids, tested)) {
          excluded.addAll(ids);
          region.removeAll(ids);
        }
      }
    }
    return excluded;
  }

  /**
   * Returns the sites to exclude, by priority: the untested suspects, then other uncleared sites.
   */
  private static List<String> listCandidates(FaultSearch search, long round) {
    List<String> suspects = search.getSuspectsList();
    List<String> candidates =
        new ArrayList<>(testsOtherSites(search) ? List.of() : search.getUnclearedSitesList());
    candidates.removeAll(Set.copyOf(suspects));
    Collections.shuffle(candidates, new Random(round));
    candidates.addAll(0, suspects.subList(countTestedSuspects(search), suspects.size()).reversed());
    return candidates;
  }

  /** Returns the sites that reach the floor at the observed rate of dropouts, with a margin. */
  private static int countRequiredSites(FaultSearch search, Roster roster, int seenCount) {
    int floor = getMinSiteCount(roster);
    int baselineCount = search.getBaselineSiteCount();
    double margin = 3 * Math.sqrt(Math.max(0, seenCount - baselineCount));
    return (int) Math.ceil((floor + margin) * seenCount / baselineCount);
  }

  private static int getMinSiteCount(Roster roster) {
    return Math.max(Roster.MIN_REGION_SITES, roster.getSettings().minSites());
  }

  private static String getRegionId(Roster roster, String siteId) {
    return roster.findMember(siteId).orElseThrow().group();
  }
}
