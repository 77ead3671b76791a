package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.aggregator.AggregatorOptions;
import org.nareva.aggregator.health.LeaderStep;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;

class SlowCpuTest {
  private static final String[] REPLICA_IDS = {
    "region-0-replica-0", "region-0-replica-1", "region-0-replica-2"
  };
  private static final int SITE_COUNT = 16;

  /** The payloads add up to more than the 64 MiB from which replicas are compared. */
  private static final int DIMENSION = 4_000_000;

  private final List<String> leaderIds = new CopyOnWriteArrayList<>();
  private final List<String> successorIds = new CopyOnWriteArrayList<>();
  private volatile String fastId = "";

  @Test
  void onlyReplicaWithEnoughCpuGetsTheLeadership(@TempDir Path directory) throws Exception {
    Duration timeout = InProcessFederation.TIMEOUT;
    var schedule = new Schedule(Duration.ZERO, timeout, timeout, timeout, timeout, 1, true);
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, 1), SITE_COUNT, schedule);
    var file = FederationFile.createLocal(settings, List.of(SITE_COUNT), 3, 1);
    try (var federation =
            new InProcessFederation(Provisioner.create(file, directory.resolve("federation")));
        var closer = Closer.create()) {
      for (String id : REPLICA_IDS) {
        var options =
            new AggregatorOptions(
                event -> recordEvent(id, event), List.of(), _ -> id.equals(fastId) ? 1e9 : 1e6);
        closer.register(AggregatorNode.start(federation.directory.loadNode(id), options)::close);
      }
      federation.startNodes(REPLICA_IDS);
      InProcessFederation.waitUntil(() -> !leaderIds.isEmpty());
      fastId = REPLICA_IDS[leaderIds.getLast().equals(REPLICA_IDS[0]) ? 1 : 0];
      federation.resumeTraining();

      InProcessFederation.waitUntil(() -> leaderIds.contains(fastId));
      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(SITE_COUNT);
      assertThat(successorIds).allMatch(fastId::equals);
    }
  }

  private void recordEvent(String id, AggregatorEvent event) {
    if (event instanceof AggregatorEvent.LeadershipChanged change && change.leader()) {
      leaderIds.add(id);
    } else if (event instanceof AggregatorEvent.SteppingDown(String peerId, LeaderStep step)
        && step == LeaderStep.COMPUTE) {
      successorIds.add(peerId);
    }
  }
}
