package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;

class NationalOutageTest {
  private static final String NATIONAL_ID = "national-0";
  private static final String REGIONAL_ID = "region-0-replica-0";
  private static final Duration DEADLINE = Duration.ofSeconds(20);

  @Test
  void paidRoundIsSavedAfterALeadersPauseThatOutlastsItsDeadline(@TempDir Path path)
      throws Exception {
    var directory = provisionFederation(path, 1);
    var arguments =
        List.of("aggregator", "--exit-with-parent", directory.getNodeFile(NATIONAL_ID).toString());
    Process national =
        new ProcessBuilder(JvmCommand.create(Role.NATIONAL, 16, 1, Main.class, arguments))
            .redirectErrorStream(true)
            .redirectOutput(path.resolve("national.log").toFile())
            .start();
    try (var federation = new InProcessFederation(directory)) {
      federation.isMethodBlocked = "Upload"::equals;
      federation.startNodes(NATIONAL_ID);
      startPaidRound(federation);

      sendSignal(national, "STOP");
      Thread.sleep(DEADLINE.plusSeconds(6)); // The fault's duration.
      sendSignal(national, "CONT");
      // Each commit gives the leader's loop the time to act on its overdue deadline.
      for (int index = 0; index < 20; index++) {
        federation.resumeTraining();
      }
      federation.isMethodBlocked = _ -> false;

      assertThat(federation.awaitResult(1).getVersion()).isOne();
    } finally {
      national.destroyForcibly().waitFor();
    }
  }

  @Test
  void paidRoundIsSavedIfTwoLeadersHaveNoRegionAtItsDeadline(@TempDir Path path) throws Exception {
    try (var federation = new InProcessFederation(provisionFederation(path, 3))) {
      federation.isMethodBlocked = "Upload"::equals;
      federation.startNodes();
      startPaidRound(federation);

      federation.stopNode(REGIONAL_ID);
      Thread.sleep(DEADLINE.plusSeconds(1)); // The fault's duration.
      federation.stopNode(federation.awaitLeaderStatus(_ -> true).getNodeId());
      federation.resumeTraining(); // Returns once a successor commits.
      federation.isMethodBlocked = _ -> false;
      federation.startNode(REGIONAL_ID);

      assertThat(federation.awaitResult(1).getVersion()).isOne();
    }
  }

  private static FederationDirectory provisionFederation(Path path, int nationalCount) {
    var schedule = new Schedule(Duration.ZERO, DEADLINE, TIMEOUT, DEADLINE, TIMEOUT, 1, true);
    Settings settings = Settings.create(16, new Budget(8, 1e-6, 1), 8, schedule);
    return Provisioner.create(
        FederationFile.createLocal(settings, List.of(8), 1, nationalCount),
        path.resolve("federation"));
  }

  private static void startPaidRound(InProcessFederation federation) throws Exception {
    federation.getLatestVersion();
    waitUntil(() -> federation.getAggregator(REGIONAL_ID).getStatus().getConnectedChildren() == 8);
    federation.resumeTraining();
    federation.awaitPayments(1, 8);
  }

  private static void sendSignal(Process process, String name) throws Exception {
    String command = "kill -" + name + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }
}
