package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Checks every combination of 7 holders that are silent or report any subset of 2 sites. */
class ShareVerdictTest {
  private static final int HOLDER_COUNT = 7;
  private static final int SITE_COUNT = 8;
  private static final Set<String> SITES = Set.of("a", "b");
  private static final List<Set<String>> SITE_SETS =
      Sets.powerSet(SITES).stream().map(Set::copyOf).toList();
  private static final List<Map<String, Set<String>>> ALL_REPORTS = enumerateReports();

  @Test
  void everyCombinationOfReportsKeepsEveryRule() {
    assertThat(ALL_REPORTS).hasSize(78_125);
    assertThat(findViolations(reports -> ShareVerdict.decide(reports, SITE_COUNT))).isEmpty();
  }

  @Test
  void checkerRejectsBarringOnOneReport() {
    assertThat(findViolations(reports -> barByThreshold(reports, 1)))
        .contains("honest site barred", "honest region left out", "late report matters");
  }

  @Test
  void checkerRejectsIgnoringFewerThanThreeReports() {
    assertThat(findViolations(reports -> barByThreshold(reports, 3)))
        .containsExactly("no progress");
  }

  @Test
  void holderThatReportsManySitesSuspendsNobodyWhileTwoOthersAreDown() {
    Set<String> none = Set.of();
    var reports = Map.of("0", none, "1", none, "2", none, "3", none, "4", Set.of("a", "b", "c"));

    assertThat(ShareVerdict.decide(reports, 11).getExcludedSites()).isEmpty();
    assertThat(ShareVerdict.decide(reports, 12).suspendedSites()).hasSize(3);
  }

  private static Set<String> findViolations(
      Function<Map<String, Set<String>>, ShareVerdict> decider) {
    Set<String> violations = new TreeSet<>();
    for (Map<String, Set<String>> reports : ALL_REPORTS) {
      ShareVerdict verdict = decider.apply(reports);
      Set<String> excluded = verdict.getExcludedSites();
      if (ShareVerdict.hasCleanQuorum(reports.values()) && !excluded.isEmpty()) {
        violations.add("late report matters");
      }
      // Either the next round has a quorum, or it has one faulty site fewer.
      if (reports.size() >= 5
          && countHoldersWithin(reports, excluded) < 5
          && verdict.barredSites().isEmpty()) {
        violations.add("no progress");
      }
      // With at most 2 faulty holders, 5 have answered and report only faulty sites.
      for (Set<String> faultySites : SITE_SETS) {
        if (countHoldersWithin(reports, faultySites) < 5) {
          continue;
        }
        if (!faultySites.containsAll(verdict.barredSites())) {
          violations.add("honest site barred");
        }
        if (excluded.size() > faultySites.size()) {
          violations.add(faultySites.isEmpty() ? "honest region left out" : "too many excluded");
        }
      }
    }
    return violations;
  }

  private static long countHoldersWithin(Map<String, Set<String>> reports, Set<String> siteIds) {
    return reports.values().stream().filter(siteIds::containsAll).count();
  }

  private static ShareVerdict barByThreshold(Map<String, Set<String>> reports, int threshold) {
    return new ShareVerdict(
        Sets.filter(
            SITES,
            id -> reports.values().stream().filter(ids -> ids.contains(id)).count() >= threshold),
        Set.of());
  }

  private static List<Map<String, Set<String>>> enumerateReports() {
    List<Optional<Set<String>>> replies = new ArrayList<>(List.of(Optional.empty()));
    SITE_SETS.forEach(siteIds -> replies.add(Optional.of(siteIds)));
    List<Map<String, Set<String>>> combinations = new ArrayList<>();
    for (var combination : Lists.cartesianProduct(Collections.nCopies(HOLDER_COUNT, replies))) {
      Map<String, Set<String>> reports = new HashMap<>();
      for (int index = 0; index < HOLDER_COUNT; index++) {
        String holderId = Integer.toString(index);
        combination.get(index).ifPresent(siteIds -> reports.put(holderId, siteIds));
      }
      combinations.add(reports);
    }
    return combinations;
  }
}
