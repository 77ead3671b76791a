package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.ScriptedLeader;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.config.Identity;
import org.nareva.protocol.v1.ControlRequest;

/** Compares the work of all nodes at 100 and 2,000 versions, by the bytes that they allocate. */
@EnabledIfSystemProperty(named = "nareva.history.measure", matches = "true")
class HistoryAllocationTest {
  private static final int ROUND_COUNT = 10;
  private static final int IDLE_SECONDS = 20;

  private record Work(long bytesPerIdleSecond, long bytesPerRound) {}

  @Test
  @Timeout(900)
  void idleAndRoundWorkDoNotGrow(@TempDir Path directory) throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 100)) {
      federation.startNodes();
      assertThat(federation.getLatestVersion().getNumber()).isZero();
      var _ = measureWork(federation, 1); // Loads the classes.

      Work early = measureWork(federation, 100);
      Work late = measureWork(federation, 2000);

      assertThat(late.bytesPerIdleSecond()).isLessThan(early.bytesPerIdleSecond() * 5 / 4);
      assertThat(late.bytesPerRound()).isLessThan(early.bytesPerRound() * 11 / 10);
    }
  }

  private static Work measureWork(InProcessFederation federation, int versionCount)
      throws Exception {
    var leader = new ScriptedLeader(federation.getAggregator("national-0"));
    Identity operator = federation.directory.loadOperator().getIdentity();
    while (Chains.countVersions(leader.getState()) < versionCount) {
      leader.supplyModel(operator);
    }
    InProcessFederation.waitUntil(
        () -> ServedVersions.isServed(leader.getState(), versionCount - 1));
    Thread.sleep(Duration.ofSeconds(IDLE_SECONDS)); // The region copies the files.

    long startBytes = countAllocatedBytes();
    Thread.sleep(Duration.ofSeconds(IDLE_SECONDS));
    long idleEndBytes = countAllocatedBytes();
    long lastRound = leader.getState().getRound().getNumber() + ROUND_COUNT;
    federation.resumeTraining();
    InProcessFederation.waitUntil(() -> leader.getState().getRound().getNumber() > lastRound);
    var work =
        new Work(
            (idleEndBytes - startBytes) / IDLE_SECONDS,
            (countAllocatedBytes() - idleEndBytes) / ROUND_COUNT);
    federation.control(ControlRequest.newBuilder().setSetPaused(true));
    InProcessFederation.waitUntil(() -> !Rounds.isInProgress(leader.getState().getRound()));

    assertThat(Chains.countVersions(leader.getState())).isGreaterThan(versionCount + ROUND_COUNT);
    System.out.printf(
        "%d versions: %s, %d bytes of state outside pages%n",
        versionCount, work, leader.getState().getSerializedSize());
    return work;
  }

  private static long countAllocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getTotalThreadAllocatedBytes();
  }
}
