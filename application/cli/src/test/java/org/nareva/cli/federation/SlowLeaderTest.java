package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;

class SlowLeaderTest {
  /** For each of 4 bulk connections: 50 Mbit/s in all. */
  private static final int BYTES_PER_SECOND = 1_562_500;

  @TempDir Path directory;

  @Test
  void leaderWithSlowLinkStepsDownOnceItsPeersAreFaster() throws Exception {
    Settings settings = Settings.create(2048, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    FederationFile plan = FederationFile.createLocal(settings, List.of(8), 3, 3);
    List<String> leaderIds = new CopyOnWriteArrayList<>();
    List<String> steppedDownIds = new CopyOnWriteArrayList<>();
    try (var network = new FaultyNetwork();
        var federation =
            new InProcessFederation(
                Provisioner.create(network.routeRaftPorts(plan), directory.resolve("nodes")))) {
      federation.aggregatorListener =
          (id, event) -> {
            if (event instanceof AggregatorEvent.LeadershipChanged change && change.leader()) {
              leaderIds.add(id);
            } else if (event instanceof AggregatorEvent.SteppingDown) {
              steppedDownIds.add(id);
            }
          };
      network.findLinks((_, _) -> true).forEach(link -> link.bytesPerSecond = BYTES_PER_SECOND);
      for (Member replica : federation.roster.getReplicas("region-0")) {
        federation.startNode(replica.id());
      }
      InProcessFederation.waitUntil(() -> !leaderIds.isEmpty());
      String slowId = leaderIds.getLast();

      network
          .findLinks((first, second) -> !first.id().equals(slowId) && !second.id().equals(slowId))
          .forEach(link -> link.bytesPerSecond = 0);

      InProcessFederation.waitUntil(() -> !leaderIds.getLast().equals(slowId));
      assertThat(steppedDownIds).containsExactly(slowId);
    }
  }
}
