package org.nareva.bench.workload;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The seeded choices about sites. Each is a pure function of the workload, so the runner and every
 * child process, restarted or not, compute the same answers.
 */
public final class SitePlan {
  private record RegionRound(int region, long round) {}

  private final Map<RegionRound, Map<SiteIndex, Integer>> dropoutRanks = new ConcurrentHashMap<>();
  private final Workload workload;
  private final Set<SiteIndex> stragglers;

  public SitePlan(Workload workload) {
    this.workload = workload;
    List<SiteIndex> sites = workload.listSites();
    Collections.shuffle(sites, createRandom("stragglers"));
    int count = (int) Math.round(workload.stragglers().fraction() * sites.size());
    this.stragglers = new HashSet<>(sites.subList(0, count));
  }

  /** Returns a generator determined by the workload's seed, {@code purpose} and {@code indices}. */
  public SplittableRandom createRandom(String purpose, long... indices) {
    long state = new SplittableRandom(workload.seed()).nextLong() + purpose.hashCode();
    for (long index : indices) {
      state = new SplittableRandom(state).nextLong() + index;
    }
    return new SplittableRandom(state).split();
  }

  /** Returns the factor by which the site's link and extra training time are slower. */
  public double getSlowdown(SiteIndex site) {
    return stragglers.contains(site) ? workload.stragglers().slowdown() : 1;
  }

  public int getRecordCount(SiteIndex site) {
    Workload.Range range = workload.records();
    double quantile = createRandom("records", site.region(), site.site()).nextDouble();
    return (int) Math.round(range.low() * Math.pow(range.high() / range.low(), quantile));
  }

  public Duration getExtraTrainingTime(SiteIndex site, long round) {
    Workload.Range range = workload.trainSeconds();
    double quantile = createRandom("train_s", site.region(), site.site(), round).nextDouble();
    double seconds = range.low() + quantile * (range.high() - range.low());
    return Duration.ofMillis(Math.round(seconds * getSlowdown(site) * 1000));
  }

  /** Returns, by region id, how many sites can pay for {@code round} and deliver their release. */
  public Map<String, Integer> countWillingSites(long round) {
    Map<String, Integer> counts = new TreeMap<>();
    for (SiteIndex site : workload.listSites()) {
      if (round <= workload.budget().plannedRounds()
          && findDropout(site, round).map(Dropout.Phase.AFTER_UPLOAD::equals).orElse(true)) {
        counts.merge(site.formatRegionId(), 1, Integer::sum);
      }
    }
    return counts;
  }

  /** Entries take consecutive slices of one shuffle of the region, so they are disjoint. */
  public Optional<Dropout.Phase> findDropout(SiteIndex site, long round) {
    Map<SiteIndex, Integer> ranks =
        dropoutRanks.computeIfAbsent(new RegionRound(site.region(), round), this::drawRanks);
    int rank = ranks.getOrDefault(site, -1);
    for (Dropout dropout : workload.dropouts()) {
      rank -= dropout.countSelectedSites(round, site.region(), ranks.size());
      if (rank < 0) {
        return Optional.of(dropout.phase());
      }
    }
    return Optional.empty();
  }

  private Map<SiteIndex, Integer> drawRanks(RegionRound key) {
    List<SiteIndex> sites = workload.listSites(key.region());
    Collections.shuffle(sites, createRandom("dropouts", key.region(), key.round()));
    Map<SiteIndex, Integer> ranks = new HashMap<>();
    sites.forEach(site -> ranks.put(site, ranks.size()));
    return ranks;
  }
}
