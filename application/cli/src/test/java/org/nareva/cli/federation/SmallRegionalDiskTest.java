package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;

class SmallRegionalDiskTest {
  private static final String REPLICA_ID = "region-0-replica-0";

  /** The model needs 4 MB, and 8 payloads need over 16 MB. */
  private static final int DIMENSION = 1_000_000;

  private static final int DISK_SIZE = 12_000_000;

  @Test
  void noSitePaysIfItsRegionCannotStoreEightPayloads(@TempDir Path path) throws Exception {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "command -v bwrap").start().waitFor() == 0,
        "bwrap is not on PATH");
    Duration timeout = InProcessFederation.TIMEOUT;
    var schedule =
        new Schedule(Duration.ZERO, Duration.ofSeconds(20), timeout, null, timeout, 1, true);
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, 1), 8, schedule);
    var directory =
        Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), path);
    Process replica = startOnSmallDisk(directory.loadNode(REPLICA_ID));
    try (var federation = new InProcessFederation(directory)) {
      federation.startNodes(REPLICA_ID);
      federation.getLatestVersion();
      federation.awaitLeaderStatus(status -> status.getConnectedChildren() == 1);

      federation.resumeTraining();
      federation.awaitLeaderStatus(
          status -> status.getRecentRoundsCount() > 0 || !federation.releases.isEmpty());

      assertThat(replica.isAlive()).isTrue();
      assertThat(federation.releases.keySet()).isEmpty();
    } finally {
      replica.getOutputStream().close();
      replica.waitFor();
    }
  }

  /** The replica exits when its standard input is closed. */
  private static Process startOnSmallDisk(NodeConfig config) throws Exception {
    String dataDirectory = Files.createDirectories(config.getDataDirectory()).toString();
    var command = new ArrayList<>(List.of("bwrap", "--unshare-user", "--dev-bind", "/", "/"));
    command.addAll(List.of("--size", Integer.toString(DISK_SIZE), "--tmpfs", dataDirectory));
    var arguments = List.of("aggregator", "--exit-with-parent", config.getFile().toString());
    command.addAll(JvmCommand.create(Role.REGION, DIMENSION, 1, Main.class, arguments));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(config.getFile().resolveSibling("replica.log").toFile())
        .start();
  }
}
