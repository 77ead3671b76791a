package org.nareva.bench.campaign;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.nareva.bench.workload.Dropout;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.config.Roster;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Derives a workload from a seed.
 *
 * <p>A correct system passes every generated workload: each trigger is reached, and each round is
 * saved except at most one that the workload forces to be refused. No fault starts in the last
 * round.
 */
public final class WorkloadGenerator {
  private static final int FULL_DIMENSION = 4_000_000;
  private static final int NO_ROUND = 0;

  /** An upper bound on a site's download and upload for one value. */
  private static final int LINK_BITS_PER_VALUE = 64;

  private static final double MAX_TRANSFER_SECONDS = 8;

  private final long seed;
  private final Sampler sampler;
  private final ObjectNode root = JsonMapper.shared().createObjectNode();

  private WorkloadGenerator(long seed) {
    this.seed = seed;
    sampler = new Sampler(seed);
  }

  /** Returns the workload file of {@code seed}. */
  public static ObjectNode generateWorkload(long seed) {
    return new WorkloadGenerator(seed).generateFields();
  }

  static Workload parseWorkload(ObjectNode json) {
    return WorkloadParser.parse(JsonMapper.shared().writeValueAsBytes(json));
  }

  private ObjectNode generateFields() {
    root.put("description", "Generated from seed " + seed + ".").put("seed", seed);
    addTopology();
    addTraining();
    addLinks();
    Workload base = parseWorkload(root);
    Set<SiteIndex> targetSites = drawTargetSites(base);
    int refusedRound = sampler.drawBoolean(0.2) ? sampler.drawInt(1, base.rounds() - 1) : NO_ROUND;
    boolean losesKeyHolders = refusedRound != NO_ROUND && sampler.drawBoolean(0.5);
    Attendance attendance;
    do {
      addDropouts(base, losesKeyHolders ? NO_ROUND : refusedRound);
      Workload workload = parseWorkload(root);
      attendance = new Attendance(workload, new SitePlan(workload), targetSites);
    } while (countFewestSites(attendance, losesKeyHolders ? NO_ROUND : refusedRound) == 0);
    addFloor(countFewestSites(attendance, losesKeyHolders ? NO_ROUND : refusedRound), base);
    new FaultGenerator(sampler, root, attendance, refusedRound).addFaults(losesKeyHolders);
    addExpectations(attendance, refusedRound);
    return root;
  }

  private void addTopology() {
    ArrayNode regions = root.putArray("regions").add(sampler.drawInt(11, 18));
    for (int count = sampler.drawElement(List.of(0, 1, 1, 1, 2)); count > 0; count--) {
      int siteCount = sampler.drawElement(List.of(7, 8, 8, 9, 10, 12, 16));
      regions.insert(sampler.drawInt(0, regions.size()), siteCount);
    }
    int dimension = sampler.drawInt(150_000, 900_000);
    if (sampler.drawBoolean(0.2)) {
      dimension = sampler.drawElement(List.of(1, 2048, 2049, FULL_DIMENSION, FULL_DIMENSION));
    }
    root.put("dimension", dimension).put("rounds", sampler.drawInt(3, 5));
    root.put("period_s", sampler.drawBoolean(0.2) ? sampler.drawInt(2, 10) : 0);
    root.put("deadline_s", sampler.drawElement(List.of(60, 90, 120)));
    root.put("site_timeout_s", sampler.drawInt(4, 6));
    List<Integer> replicaCounts = List.of(1, 3, 3, 3, 3, 3, 3, 3, 5, 5, 5, 5);
    root.put("regional_replicas", sampler.drawElement(replicaCounts));
    root.put("national_replicas", sampler.drawElement(replicaCounts));
    root.put("readers", sampler.drawInt(0, 4));
  }

  private void addTraining() {
    root.put("trainer", sampler.drawBoolean(0.25) ? "readmission" : "random");
    root.putArray("records").add(sampler.drawInt(100, 2000)).add(sampler.drawInt(2000, 20_000));
    root.putArray("train_s").add(0).add(sampler.drawBoolean(0.5) ? sampler.drawDouble(0, 1) : 0);
    root.put("epsilon", sampler.drawElement(List.of(1, 3, 8, 20)));
    root.put("delta", sampler.drawElement(List.of(1e-5, 1e-6, 1e-8)));
    root.put("budget_rounds", root.get("rounds").asInt() * sampler.drawElement(List.of(1, 1, 10)));
  }

  private void addLinks() {
    if (sampler.drawBoolean(0.5)) {
      return;
    }
    int slowdown = sampler.drawElement(List.of(1, 4, 10));
    double megabits = root.get("dimension").asDouble() * LINK_BITS_PER_VALUE / 1e6;
    int minRate = (int) Math.ceil(megabits * slowdown / MAX_TRANSFER_SECONDS);
    root.put("link_mbit_s", Math.max(minRate, sampler.drawElement(List.of(20, 50, 100, 1000))));
    root.put("link_rtt_ms", sampler.drawElement(List.of(0, 10, 30, 100)));
    if (slowdown > 1) {
      root.putObject("stragglers")
          .put("fraction", sampler.drawDouble(0.05, 0.3))
          .put("slowdown", slowdown);
    }
  }

  private Set<SiteIndex> drawTargetSites(Workload workload) {
    Set<SiteIndex> sites = new HashSet<>();
    for (int count = sampler.drawInt(1, 2); count > 0; count--) {
      sites.add(sampler.drawElement(workload.listSites()));
    }
    return sites;
  }

  /** In {@code refusedRound}, every region is left with at most 7 sites. */
  private void addDropouts(Workload workload, int refusedRound) {
    ArrayNode dropouts = root.putArray("dropouts");
    for (int region = 0; refusedRound != NO_ROUND && region < workload.regions().size(); region++) {
      ObjectNode dropout = dropouts.addObject();
      dropout.put("count", workload.regions().get(region) - (Roster.MIN_REGION_SITES - 1));
      dropout.put(
          "phase", sampler.drawElement(List.of("offline", "after_masking", "mid_upload", "late")));
      dropout.putArray("regions").add(region);
      dropout.putArray("rounds").add(refusedRound);
    }
    for (int count = sampler.drawInt(0, 3); count > 0; count--) {
      ObjectNode dropout = dropouts.addObject();
      if (sampler.drawBoolean(0.5)) {
        dropout.put("count", sampler.drawInt(1, 2));
      } else {
        dropout.put("fraction", sampler.drawDouble(0.05, 0.2));
      }
      Dropout.Phase phase = sampler.drawElement(List.of(Dropout.Phase.values()));
      dropout.put("phase", phase.name().toLowerCase(Locale.ROOT));
      if (sampler.drawBoolean(0.5)) {
        dropout.putArray("regions").add(sampler.drawInt(0, workload.regions().size() - 1));
      }
      if (sampler.drawBoolean(0.8)) {
        dropout.putArray("rounds").add(sampler.drawInt(1, workload.rounds() - 1));
      }
    }
  }

  private static int countFewestSites(Attendance attendance, int excludedRound) {
    return IntStream.rangeClosed(1, attendance.workload().rounds())
        .filter(round -> round != excludedRound)
        .map(attendance::countCertainSites)
        .min()
        .orElseThrow();
  }

  private void addFloor(int reachableCount, Workload workload) {
    root.put("min_sites", sampler.drawElement(List.of(Roster.MIN_REGION_SITES, reachableCount)));
    int maxPercent = (100 * reachableCount - 1) / workload.getSiteCount();
    root.put("floor_fraction", Math.min(maxPercent, sampler.drawInt(30, 100)) / 100.0);
  }

  private void addExpectations(Attendance attendance, int refusedRound) {
    int rounds = attendance.workload().rounds();
    int savedCount = refusedRound == NO_ROUND ? rounds : rounds - 1;
    ObjectNode expect = root.putObject("expect");
    expect.put("min_saved_versions", savedCount).put("max_saved_versions", savedCount);
    ArrayNode refusedRegions = expect.putArray("refused_regions");
    for (int round = 1; round <= rounds; round++) {
      for (int region : attendance.streamRegions().toArray()) {
        if (attendance.countPossibleSites(round, region) < Roster.MIN_REGION_SITES) {
          refusedRegions.addArray().add(round).add(region);
        }
      }
    }
  }
}
