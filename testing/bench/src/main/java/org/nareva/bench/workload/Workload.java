package org.nareva.bench.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.config.PrivacyUnit;
import org.nareva.privacy.Budget;

/**
 * A validated workload with its defaults applied; docs/benchmark.md describes each field.
 *
 * @param regions the site count of each region
 * @param linkMegabitsPerSecond 0 for unlimited links
 * @param faults with {@code region:*} expanded to one fault for each region
 */
public record Workload(
    String description,
    long seed,
    List<Integer> regions,
    int dimension,
    int rounds,
    Duration period,
    Duration deadline,
    Duration idleDuration,
    @Nullable Duration siteTimeout,
    int regionalReplicas,
    int nationalReplicas,
    ModelKind model,
    TrainerKind trainer,
    PrivacyUnit unit,
    Range records,
    Range trainSeconds,
    Budget budget,
    int minSites,
    double floorFraction,
    double linkMegabitsPerSecond,
    Duration linkRoundTrip,
    Duration nationalRoundTrip,
    Stragglers stragglers,
    List<Dropout> dropouts,
    int readers,
    boolean sitesRead,
    List<Fault> faults,
    Expectations expectations) {
  public enum ModelKind {
    SPARSE,
    DENSE
  }

  public enum TrainerKind {
    RANDOM,
    READMISSION
  }

  /** A closed interval. */
  public record Range(double low, double high) {}

  public record Stragglers(double fraction, double slowdown) {}

  public record RoundRegion(int round, int region) {}

  /** The {@code expect} object; a null limit is not checked. */
  public record Expectations(
      @Nullable Integer minSavedVersions,
      @Nullable Integer maxSavedVersions,
      @Nullable Double minIncludedFraction,
      @Nullable Double maxRoundSeconds,
      @Nullable Double maxPublishSeconds,
      @Nullable Double maxRecoverySeconds,
      @Nullable Double minAuc,
      List<RoundRegion> refusedRegions) {}

  public List<SiteIndex> listSites() {
    List<SiteIndex> sites = new ArrayList<>();
    for (int region = 0; region < regions.size(); region++) {
      sites.addAll(listSites(region));
    }
    return sites;
  }

  public List<SiteIndex> listSites(int region) {
    List<SiteIndex> sites = new ArrayList<>();
    for (int site = 0; site < regions.get(region); site++) {
      sites.add(new SiteIndex(region, site));
    }
    return sites;
  }

  /** Returns whether sites hold neither the model nor the update on their heaps. */
  public boolean hasStreamingTrainer() {
    return model == ModelKind.DENSE && trainer == TrainerKind.RANDOM;
  }

  public int getSiteCount() {
    return regions.stream().mapToInt(Integer::intValue).sum();
  }

  /** Returns how long the national tier waits for regional summaries after the deadline. */
  public Duration getGrace() {
    return Duration.ofSeconds(Math.clamp(deadline.toSeconds() / 2, 20, 60));
  }
}
