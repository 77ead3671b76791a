package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.cli.federation.FaultyNetwork.Fault;
import org.nareva.cli.federation.FaultyNetwork.Link;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.RoundResult;

class PartialPartitionTest {
  private static final int DIMENSION = 600_000;

  /** In bytes: after a payload's first chunk, and before its end. */
  private static final int PARTITION_OFFSET = 400_000;

  private record Partition(Fault fault, boolean duringUpload) {}

  private static final Map<Long, Partition> PARTITIONS_BY_ROUND =
      Map.of(
          1L, new Partition(Fault.DROP, true),
          2L, new Partition(Fault.REFUSE, true),
          3L, new Partition(Fault.DROP, false),
          4L, new Partition(Fault.REFUSE, false));

  @TempDir Path directory;

  @Test
  void includesThreeOfTenSitesThatCannotReachTheRegionalLeader() throws Exception {
    runPartitionedRounds(List.of(10), Role.REGION, id -> id.matches("region-0-site-[012]"));
  }

  @Test
  void includesOneOfTwoRegionsThatCannotReachTheNationalLeader() throws Exception {
    runPartitionedRounds(List.of(8, 8), Role.NATIONAL, id -> id.startsWith("region-1"));
  }

  private void runPartitionedRounds(
      List<Integer> regionSizes, Role leaderRole, Predicate<String> isCutOff) throws Exception {
    int roundCount = PARTITIONS_BY_ROUND.size();
    Set<Long> partitionedRounds = ConcurrentHashMap.newKeySet();
    List<String> steppedDownIds = new CopyOnWriteArrayList<>();
    try (var network = new FaultyNetwork();
        var federation = createFederation(network, regionSizes, roundCount)) {
      federation.aggregatorListener =
          (id, event) -> {
            if (event instanceof AggregatorEvent.SteppingDown) {
              steppedDownIds.add(id);
            }
            if (event instanceof AggregatorEvent.RoundOpened(long round)
                && federation.roster.findMember(id).orElseThrow().role() == leaderRole) {
              schedulePartition(
                  network.findLinks(
                      (leader, other) -> leader.id().equals(id) && isCutOff.test(other.id())),
                  PARTITIONS_BY_ROUND.get(round),
                  () -> partitionedRounds.add(round));
            } else if (event instanceof AggregatorEvent.VersionSaved) {
              network.clearFaults();
            }
          };
      federation.startNodes();
      federation.resumeTraining();

      for (int round = 1; round <= roundCount; round++) {
        RoundResult result = federation.awaitResult(round);
        assertThat(result.getVersion()).as("%s", result).isEqualTo(round);
        assertThat(result.getSiteCount())
            .isEqualTo(regionSizes.stream().mapToInt(size -> size).sum());
      }
      assertThat(partitionedRounds).isEqualTo(PARTITIONS_BY_ROUND.keySet());
      assertThat(steppedDownIds).isEmpty();
    }
  }

  private static void schedulePartition(List<Link> links, Partition partition, Runnable onStart) {
    Runnable start =
        () -> {
          for (Link link : links) {
            link.uploadListener = _ -> {};
            link.fault = partition.fault();
          }
          onStart.run();
        };
    if (!partition.duringUpload()) {
      start.run();
      return;
    }
    for (Link link : links) {
      var uploadedSize = new AtomicInteger();
      link.uploadListener =
          size -> {
            if (uploadedSize.addAndGet(size) > PARTITION_OFFSET) {
              start.run();
            }
          };
    }
  }

  private InProcessFederation createFederation(
      FaultyNetwork network, List<Integer> regionSizes, int roundCount) {
    // The period lets clients return to the direct route between two partitions.
    var schedule =
        new Schedule(Duration.ofSeconds(5), TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, roundCount, true);
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, roundCount), 8, schedule);
    return new InProcessFederation(
        Provisioner.create(
            network.routeNodes(FederationFile.createLocal(settings, regionSizes, 3, 3)),
            directory.resolve("federation")));
  }
}
