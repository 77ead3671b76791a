package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.DIMENSION;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.config.Role;
import org.nareva.site.ledger.Ledger;

class SiteRestartTest {
  @Test
  void paidReleaseIsResentWhileTheStartUpTrialRuns(@TempDir Path directory) throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.isMethodBlocked = "Upload"::equals;
      federation.startNodes();
      federation.resumeTraining();
      String siteId = federation.roster.getSites("region-0").getFirst().id();
      Path dataDirectory = federation.getStartedConfig(siteId).getDataDirectory();
      waitUntil(() -> !Ledger.readEntries(dataDirectory).isEmpty());
      federation.stopNode(siteId);
      federation.isMethodBlocked = _ -> false;
      Path nodeFile = federation.directory.getNodeFile(siteId);
      Files.writeString(
          nodeFile,
          """
          [trainer]
          command = ["sleep", "600"]
          directory = "."
          sandbox = "none"
          """,
          StandardOpenOption.APPEND);

      var arguments = List.of("site", "--exit-with-parent", nodeFile.toString());
      Process site =
          new ProcessBuilder(JvmCommand.create(Role.SITE, DIMENSION, 1, Main.class, arguments))
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("site.log").toFile())
              .start();
      try {
        assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
        waitUntil(() -> Ledger.readEntries(dataDirectory).getFirst().receipt() != null);
        assertThat(Ledger.readEntries(dataDirectory)).hasSize(1);
      } finally {
        List<ProcessHandle> trainers = site.descendants().toList();
        site.destroyForcibly().waitFor();
        trainers.forEach(ProcessHandle::destroyForcibly);
      }
    }
  }
}
