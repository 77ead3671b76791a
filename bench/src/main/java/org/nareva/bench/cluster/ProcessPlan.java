package org.nareva.bench.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.Target;
import org.nareva.bench.workload.Workload;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.config.Roster;

/** One child process and the nodes that it hosts. Only sites share a process. */
public record ProcessPlan(String name, Role role, String groupId, List<String> nodeIds) {
  private static final int MAX_FLEET_SIZE = 200;

  /** With {@code siteProcesses} each site has its own process; otherwise only targeted sites do. */
  public static List<ProcessPlan> listProcesses(Workload workload, boolean siteProcesses) {
    List<ProcessPlan> plans = new ArrayList<>();
    for (int index = 0; index < workload.nationalReplicas(); index++) {
      plans.add(createSingle("national-" + index, Role.NATIONAL, Roster.NATIONAL_GROUP));
    }
    for (int index = 0; index < Roster.KEY_HOLDER_COUNT; index++) {
      plans.add(createSingle(new Target.KeyHolder(index).formatId(), Role.KEY_HOLDER, ""));
    }
    for (int region = 0; region < workload.regions().size(); region++) {
      String regionId = SiteIndex.formatRegionId(region);
      for (int index = 0; index < workload.regionalReplicas(); index++) {
        plans.add(createSingle(regionId + "-replica-" + index, Role.REGION, regionId));
      }
    }
    Set<Target> targets = workload.faults().stream().map(Fault::target).collect(Collectors.toSet());
    List<String> fleetIds = new ArrayList<>();
    for (SiteIndex site : workload.listSites()) {
      if (siteProcesses || targets.contains(new Target.Site(site))) {
        plans.add(createSingle(site.formatId(), Role.SITE, site.formatRegionId()));
      } else {
        fleetIds.add(site.formatId());
      }
    }
    int fleetCount = Math.ceilDiv(fleetIds.size(), MAX_FLEET_SIZE);
    for (int index = 0; index < fleetCount; index++) {
      List<String> nodeIds =
          fleetIds.subList(
              index * fleetIds.size() / fleetCount, (index + 1) * fleetIds.size() / fleetCount);
      plans.add(new ProcessPlan("fleet-" + index, Role.SITE, "", List.copyOf(nodeIds)));
    }
    return plans;
  }

  public boolean isReplica() {
    return role == Role.REGION || role == Role.NATIONAL;
  }

  /** Returns the bytes of live vectors at the process's peak. */
  long estimateVectorBytes(int dimension) {
    int computingCount = Math.min(nodeIds.size(), Runtime.getRuntime().availableProcessors());
    long vectorCount =
        switch (role) {
          case SITE -> 5L * computingCount;
          case REGION -> 3;
          case NATIONAL -> 10;
          case KEY_HOLDER, OPERATOR -> 0;
        };
    return vectorCount * Integer.BYTES * dimension;
  }

  private static ProcessPlan createSingle(String nodeId, Role role, String groupId) {
    return new ProcessPlan(nodeId, role, groupId, List.of(nodeId));
  }
}
