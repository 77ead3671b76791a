package org.nareva.aggregator.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.nareva.config.Roster;

/**
 * What follows from the key holders' reports of shares that they cannot open. Nobody can verify a
 * report, and up to 2 holders may lie or not answer.
 *
 * @param barredSites the sites that 3 or more holders report, of which at least one is honest
 * @param suspendedSites the fewest sites without which 5 holders can unmask; their fault is not
 *     proven
 */
public record ShareVerdict(Set<String> barredSites, Set<String> suspendedSites) {
  private static final int MAX_FAULTY_HOLDERS = Roster.KEY_HOLDER_COUNT - Roster.KEY_THRESHOLD;

  /** Beyond this fraction of the sites, a third faulty holder is the likelier cause. */
  private static final double MAX_SUSPENDED_FRACTION = 0.25;

  /**
   * Returns whether 5 holders opened every share, so that no further report changes the verdict.
   */
  public static boolean hasCleanQuorum(Collection<Set<String>> reports) {
    return reports.stream().filter(Set::isEmpty).count() >= Roster.KEY_THRESHOLD;
  }

  /**
   * Judges the shares of {@code siteCount} sites.
   *
   * @param reports the unopenable sites by holder id, once {@link #hasCleanQuorum} is true or every
   *     holder has answered or failed
   */
  public static ShareVerdict decide(Map<String, Set<String>> reports, int siteCount) {
    Multiset<String> reportCounts = HashMultiset.create();
    reports.values().forEach(reportCounts::addAll);
    Set<String> provenSites = new TreeSet<>(reportCounts);
    provenSites.removeIf(siteId -> reportCounts.count(siteId) <= MAX_FAULTY_HOLDERS);
    if (!provenSites.isEmpty() || reports.size() < Roster.KEY_THRESHOLD) {
      return new ShareVerdict(provenSites, Set.of());
    }
    Set<String> blockingSites =
        Sets.combinations(new TreeSet<>(reports.keySet()), Roster.KEY_THRESHOLD).stream()
            .map(quorum -> getReportedSites(reports, quorum))
            .min(Comparator.comparingInt(Set::size))
            .orElseThrow();
    return new ShareVerdict(
        Set.of(),
        blockingSites.size() <= siteCount * MAX_SUSPENDED_FRACTION ? blockingSites : Set.of());
  }

  public Set<String> getExcludedSites() {
    return Sets.union(barredSites, suspendedSites);
  }

  private static Set<String> getReportedSites(
      Map<String, Set<String>> reports, Set<String> holderIds) {
    return holderIds.stream()
        .flatMap(holderId -> reports.getOrDefault(holderId, Set.of()).stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
