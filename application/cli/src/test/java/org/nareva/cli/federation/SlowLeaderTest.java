package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.health.LeaderStep;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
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
    FederationFile plan = FederationFile.createLocal(settings, List.of(8), 3, 1);
    List<String> leaderIds = new CopyOnWriteArrayList<>();
    List<String> steppedDownIds = new CopyOnWriteArrayList<>();
    try (var network = new FaultyNetwork();
        var federation =
            new InProcessFederation(
                Provisioner.create(network.routeRaftPorts(plan), directory.resolve("nodes")))) {
      federation.aggregatorListener =
          (id, event) -> {
            if (id.startsWith("region-0")
                && event instanceof AggregatorEvent.LeadershipChanged change
                && change.leader()) {
              leaderIds.add(id);
            } else if (event instanceof AggregatorEvent.SteppingDown) {
              steppedDownIds.add(id);
            }
          };
      network.findLinks((_, _) -> true).forEach(link -> link.bytesPerSecond = BYTES_PER_SECOND);
      federation.startNodes(
          federation.roster.getSites().stream().map(Member::id).toArray(String[]::new));
      InProcessFederation.waitUntil(() -> !leaderIds.isEmpty());
      String slowId = leaderIds.getLast();

      network
          .findLinks((first, second) -> !first.id().equals(slowId) && !second.id().equals(slowId))
          .forEach(link -> link.bytesPerSecond = 0);

      InProcessFederation.waitUntil(() -> !leaderIds.getLast().equals(slowId));
      assertThat(steppedDownIds).containsExactly(slowId);
    }
  }

  /**
   * The cap follows the leadership, so an election for another cause only delays the result. The
   * national link must carry a handshake and a call well within 2 s, or else every leader steps
   * down for {@link LeaderStep#UPSTREAM} first.
   */
  @ParameterizedTest
  @CsvSource({"SITE, CHILD_LINK, 20000", "NATIONAL, UPLINK, 100000"})
  void leaderWithOneSlowApiLinkStepsDown(Role otherEnd, LeaderStep expectedStep, int bytesPerSecond)
      throws Exception {
    Duration timeout = InProcessFederation.TIMEOUT;
    var schedule = new Schedule(Duration.ZERO, timeout, timeout, timeout, timeout, 100, false);
    // A summary takes about 30 s at the cap.
    Settings settings = Settings.create(10 * bytesPerSecond, new Budget(8, 1e-6, 100), 8, schedule);
    FederationFile plan = FederationFile.createLocal(settings, List.of(8), 3, 3);
    Set<LeaderStep> transferSteps = ConcurrentHashMap.newKeySet();
    try (var network = new FaultyNetwork();
        var federation =
            new InProcessFederation(
                Provisioner.create(network.routeNodes(plan), directory.resolve("nodes")))) {
      federation.aggregatorListener =
          (id, event) -> {
            if (!id.startsWith("region-")) {
              return;
            }
            if (event instanceof AggregatorEvent.LeadershipChanged change) {
              network
                  .findLinks((first, second) -> first.id().equals(id) && second.role() == otherEnd)
                  .forEach(link -> link.bytesPerSecond = change.leader() ? bytesPerSecond : 0);
            } else if (event instanceof AggregatorEvent.SteppingDown transfer) {
              transferSteps.add(transfer.step());
            }
          };
      federation.startNodes();

      InProcessFederation.waitUntil(() -> transferSteps, steps -> steps.contains(expectedStep));
    }
  }
}
