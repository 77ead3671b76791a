package org.nareva.bench.campaign;

import java.util.Set;
import java.util.stream.IntStream;
import org.nareva.bench.workload.Dropout;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.config.Roster;

/** Bounds on the sites that deliver in a round, if faults hit at most {@code targetSites}. */
record Attendance(Workload workload, SitePlan plan, Set<SiteIndex> targetSites) {
  int countPossibleSites(int round, int region) {
    return (int) workload.listSites(region).stream().filter(s -> canDeliver(s, round)).count();
  }

  /** Returns 0 if the region may have to refuse the round. */
  int countCertainSites(int round, int region) {
    long count =
        workload.listSites(region).stream()
            .filter(site -> canDeliver(site, round) && !targetSites.contains(site))
            .count();
    return count < Roster.MIN_REGION_SITES ? 0 : (int) count;
  }

  int countCertainSites(int round) {
    return streamRegions().map(region -> countCertainSites(round, region)).sum();
  }

  int countCertainRegions(int round) {
    return (int) streamRegions().filter(region -> countCertainSites(round, region) > 0).count();
  }

  boolean downloadsModel(SiteIndex site, int round) {
    return countPossibleSites(round, site.region()) >= Roster.MIN_REGION_SITES
        && plan.findDropout(site, round).filter(Dropout.Phase.OFFLINE::equals).isEmpty();
  }

  IntStream streamRegions() {
    return IntStream.range(0, workload.regions().size());
  }

  private boolean canDeliver(SiteIndex site, int round) {
    return plan.findDropout(site, round).map(Dropout.Phase.AFTER_UPLOAD::equals).orElse(true);
  }
}
