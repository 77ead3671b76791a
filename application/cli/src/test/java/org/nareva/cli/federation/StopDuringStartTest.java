package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.config.Role;
import org.nareva.replication.consensus.StaleMarker;

class StopDuringStartTest {
  private static final String NODE_ID = "national-2";

  @Test
  void sigtermDuringStartLeavesRestartToken(@TempDir Path directory) throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 3, 1)) {
      federation.startNodes();
      Path data = federation.getStartedConfig(NODE_ID).getDataDirectory();
      waitUntil(() -> Files.notExists(data.resolve(StaleMarker.FILE_NAME)));
      federation.stopNode(NODE_ID);
      Path token = data.resolve("restart-token");
      assertThat(token).exists();
      List<String> arguments =
          List.of("aggregator", federation.directory.getNodeFile(NODE_ID).toString());

      Process replica =
          new ProcessBuilder(JvmCommand.create(Role.NATIONAL, 10, 1, Main.class, arguments))
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("replica.log").toFile())
              .start();
      try {
        waitUntil(() -> Files.notExists(token));
        replica.destroy();

        assertThat(replica.waitFor(2, TimeUnit.MINUTES)).isTrue();
        assertThat(token).exists();
      } finally {
        replica.destroyForcibly().waitFor();
      }
    }
  }
}
