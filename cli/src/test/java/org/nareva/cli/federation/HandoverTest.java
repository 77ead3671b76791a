package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.privacy.Budget;
import org.nareva.protocol.config.FederationFile;
import org.nareva.protocol.config.Provisioner;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.config.Schedule;
import org.nareva.protocol.config.Settings;
import org.nareva.protocol.v1.RoundResult;

class HandoverTest {
  /** A tier's leader loses its links with every node of {@code lostRole}, but keeps its peers. */
  private record Partition(Role leaderRole, Role lostRole) {}

  private static final Map<Long, Partition> PARTITIONS_BY_ROUND =
      Map.of(
          1L, new Partition(Role.NATIONAL, Role.KEY_HOLDER),
          2L, new Partition(Role.REGION, Role.SITE),
          3L, new Partition(Role.NATIONAL, Role.REGION),
          4L, new Partition(Role.REGION, Role.NATIONAL));

  @TempDir Path directory;

  @Test
  void leaderThatIsCutOffAfterTheSpecHandsOverAndTheRoundIsSaved() throws Exception {
    int roundCount = PARTITIONS_BY_ROUND.size();
    List<String> cutOffIds = new CopyOnWriteArrayList<>();
    List<String> steppedDownIds = new CopyOnWriteArrayList<>();
    try (var network = new FaultyNetwork();
        var federation = createFederation(network, roundCount)) {
      federation.aggregatorListener =
          (id, event) -> {
            if (event instanceof AggregatorEvent.SteppingDown) {
              steppedDownIds.add(id);
            } else if (event instanceof AggregatorEvent.SpecCommitted spec) {
              Partition partition = PARTITIONS_BY_ROUND.get(spec.round());
              if (federation.roster.findMember(id).orElseThrow().role() == partition.leaderRole()) {
                cutOffIds.add(id);
                federation.isLinkCut =
                    (first, second) ->
                        first.id().equals(id) && second.role() == partition.lostRole();
                network.clearFaults();
                if (partition.lostRole() == Role.SITE) {
                  // No follower can forward to it either.
                  network
                      .findInboundLinks(id)
                      .forEach(link -> link.fault = FaultyNetwork.Fault.REFUSE);
                }
              }
            }
          };
      federation.startNodes();
      federation.resumeTraining();

      for (int round = 1; round <= roundCount; round++) {
        RoundResult result = federation.awaitResult(round);
        assertThat(result.getVersion()).as("%s", result).isEqualTo(round);
        assertThat(result.getSiteCount()).isEqualTo(8);
      }
      assertThat(cutOffIds).hasSize(roundCount);
      assertThat(steppedDownIds).containsSubsequence(cutOffIds);
    }
  }

  private InProcessFederation createFederation(FaultyNetwork network, int roundCount) {
    Duration timeout = InProcessFederation.TIMEOUT;
    Duration siteTimeout = Duration.ofSeconds(5);
    var schedule =
        new Schedule(Duration.ZERO, timeout, timeout, timeout, siteTimeout, roundCount, true);
    Settings settings =
        Settings.create(
            InProcessFederation.DIMENSION, new Budget(8, 1e-6, roundCount), 8, schedule);
    return new InProcessFederation(
        Provisioner.create(
            network.routeNodes(FederationFile.createLocal(settings, List.of(8), 3, 3)),
            directory.resolve("federation")));
  }
}
