package org.nareva.bench.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nareva.bench.control.ProcessPlan;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.Target;
import org.nareva.bench.workload.Workload;
import org.nareva.config.Address;
import org.nareva.config.Role;
import org.nareva.config.Roster;

/**
 * The hosts on which each role may run. A host may serve several roles.
 *
 * <p>The replicas of a group share a host only if their role has fewer hosts than that.
 */
public record Placement(
    List<Address> nationalHosts,
    List<Address> keyHolderHosts,
    List<Address> regionHosts,
    List<Address> siteHosts) {
  private static final int MAX_FLEET_SIZE = 200;

  public static Placement createSingle(Address host) {
    return new Placement(List.of(host), List.of(host), List.of(host), List.of(host));
  }

  /**
   * Returns each process with its host, in roster order. With {@code siteProcesses} each site has
   * its own process; otherwise only targeted sites do.
   */
  Map<ProcessPlan, Address> placeProcesses(Workload workload, boolean siteProcesses) {
    Map<ProcessPlan, Address> hosts = new LinkedHashMap<>();
    for (int index = 0; index < workload.nationalReplicas(); index++) {
      hosts.put(
          ProcessPlan.createSingle("national-" + index, Role.NATIONAL, Roster.NATIONAL_GROUP),
          nationalHosts.get(index % nationalHosts.size()));
    }
    for (int index = 0; index < Roster.KEY_HOLDER_COUNT; index++) {
      hosts.put(
          ProcessPlan.createSingle(new Target.KeyHolder(index).formatId(), Role.KEY_HOLDER, ""),
          keyHolderHosts.get((workload.nationalReplicas() + index) % keyHolderHosts.size()));
    }
    placeRegions(workload, hosts);
    Set<Target> targets = workload.faults().stream().map(Fault::target).collect(Collectors.toSet());
    List<Target> fleetTargets = targets.stream().filter(Target.Sites.class::isInstance).toList();
    List<List<SiteIndex>> shares = splitEvenly(workload.listSites(), siteHosts.size());
    int fleetCount = 0;
    for (int index = 0; index < shares.size(); index++) {
      Address host = siteHosts.get(index);
      // A fault kills or pauses a whole process, so only sites with the same faults share one.
      Map<List<Target>, List<String>> idsByTargets = new LinkedHashMap<>();
      for (SiteIndex site : shares.get(index)) {
        if (siteProcesses || targets.contains(new Target.Site(site))) {
          hosts.put(
              ProcessPlan.createSingle(site.formatId(), Role.SITE, site.formatRegionId()), host);
        } else {
          List<Target> siteTargets =
              fleetTargets.stream()
                  .filter(target -> target.mayInclude(Role.SITE, "", site.formatId()))
                  .toList();
          idsByTargets.computeIfAbsent(siteTargets, _ -> new ArrayList<>()).add(site.formatId());
        }
      }
      for (List<String> sharedIds : idsByTargets.values()) {
        for (var ids : splitEvenly(sharedIds, Math.ceilDiv(sharedIds.size(), MAX_FLEET_SIZE))) {
          hosts.put(new ProcessPlan("fleet-" + fleetCount++, Role.SITE, "", ids), host);
        }
      }
    }
    return hosts;
  }

  /** Each region, the largest first, takes the hosts that serve the fewest sites so far. */
  private void placeRegions(Workload workload, Map<ProcessPlan, Address> hosts) {
    List<Integer> sizes = workload.regions();
    Map<Address, Integer> siteCounts = new HashMap<>();
    Map<Integer, List<Address>> hostsByRegion = new TreeMap<>();
    for (int region :
        IntStream.range(0, sizes.size())
            .boxed()
            .sorted(Comparator.comparingInt(index -> -sizes.get(index)))
            .toList()) {
      List<Address> candidates =
          regionHosts.stream()
              .distinct()
              .sorted(Comparator.comparingInt(host -> siteCounts.getOrDefault(host, 0)))
              .toList();
      List<Address> chosen =
          IntStream.range(0, workload.regionalReplicas())
              .mapToObj(index -> candidates.get(index % candidates.size()))
              .toList();
      chosen.forEach(host -> siteCounts.merge(host, sizes.get(region), Integer::sum));
      hostsByRegion.put(region, chosen);
    }
    hostsByRegion.forEach(
        (region, chosen) -> {
          String regionId = SiteIndex.formatRegionId(region);
          for (int index = 0; index < chosen.size(); index++) {
            hosts.put(
                ProcessPlan.createSingle(regionId + "-replica-" + index, Role.REGION, regionId),
                chosen.get(index));
          }
        });
  }

  /**
   * Assigns {@code items} in turn. With consecutive ranges, all of a region's traffic would share
   * the path between one pair of machines, which hospitals do not.
   */
  private static <T> List<List<T>> splitEvenly(List<T> items, int count) {
    return IntStream.range(0, count)
        .mapToObj(first -> IntStream.iterate(first, i -> i < items.size(), i -> i + count))
        .map(indices -> indices.mapToObj(items::get).toList())
        .toList();
  }
}
