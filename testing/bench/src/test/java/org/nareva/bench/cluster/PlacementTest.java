package org.nareva.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nareva.bench.control.ProcessPlan;
import org.nareva.bench.workload.Workload;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.config.Address;
import org.nareva.config.Role;

class PlacementTest {
  private static List<Address> createHosts(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> new Address(prefix + index, 1)).toList();
  }

  @Test
  void sharesAProcessOnlyBetweenSitesWithTheSameFaults() {
    String json =
        """
        {"regions": [9, 12], "faults": [
          {"round": 1, "when": {"after_s": 1}, "action": "kill", "target": "sites:0.1"},
          {"round": 2, "when": {"after_s": 1}, "action": "pause", "target": "sites:0.33"}]}
        """;

    Set<ProcessPlan> plans =
        Placement.createSingle(new Address("host", 1))
            .placeProcesses(WorkloadParser.parse(json.getBytes(UTF_8)), false)
            .keySet();

    assertThat(plans)
        .filteredOn(plan -> plan.role() == Role.SITE)
        .extracting(plan -> plan.nodeIds().size())
        .containsExactly(2, 5, 14);
  }

  @Test
  void separatesReplicasAndBalancesSites() {
    Workload workload = WorkloadParser.parse("{\"regions\": [100, 300, 100, 100]}".getBytes(UTF_8));
    List<Address> national = createHosts("national", 3);
    Map<ProcessPlan, Address> hosts =
        new Placement(national, national, createHosts("region", 6), createHosts("site", 2))
            .placeProcesses(workload, false);

    Map<String, Set<Address>> hostsByGroup = new HashMap<>();
    Map<Address, Integer> siteCounts = new HashMap<>();
    hosts.forEach(
        (plan, host) -> {
          if (plan.role().isAggregator()) {
            hostsByGroup.computeIfAbsent(plan.groupId(), _ -> new HashSet<>()).add(host);
          } else if (plan.role() == Role.SITE) {
            assertThat(plan.nodeIds()).hasSize(150);
            assertThat(plan.nodeIds()).filteredOn(id -> id.startsWith("region0-")).hasSize(25);
            siteCounts.merge(host, plan.nodeIds().size(), Integer::sum);
          }
        });
    assertThat(hostsByGroup.values()).hasSize(5).allMatch(group -> group.size() == 3);
    assertThat(hostsByGroup.get("region1"))
        .doesNotContainAnyElementsOf(hostsByGroup.get("region3"));
    assertThat(siteCounts.values()).containsExactly(300, 300);
  }
}
