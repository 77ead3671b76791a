package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Version;

class OwnTrainerTest {
  private static final String SITE_ID = "region-0-site-0";

  @Test
  void ownTrainerGetsThePublishedWeightsInsteadOfTheRoundedCopy(@TempDir Path directory)
      throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("federation.toml"),
            """
            name = "test"
            privacy = { unit = "hospital", planned_rounds = 2 }
            schedule = { period = "0s", start_paused = true }
            model = { dimension = 600000, optimizer = "averaging" }
            regions = [{ id = "north", sites = 8 }]
            """);
    FederationDirectory provisioned =
        Provisioner.create(
            FederationFile.createLocal(FederationFile.load(file).settings(), List.of(8), 1, 1),
            directory.resolve("federation"));
    Files.writeString(
        provisioned.getNodeFile(SITE_ID),
        """
        [trainer]
        command = ["sh", "-c", 'cp "$NAREVA_MODEL" "$NAREVA_OUTPUT"']
        directory = "."
        sandbox = "none"
        """,
        StandardOpenOption.APPEND);
    try (var federation = new InProcessFederation(provisioned)) {
      federation.usesBuiltInTrainer = true; // Selects the trainer that the node file names.
      federation.startNodes();
      federation.resumeTraining();

      assertThat(federation.awaitResult(2).getSiteCount()).isEqualTo(8);

      Version base = federation.getVersion(1);
      assertThat(base.hasTrainingCopy()).isTrue();
      assertThat(federation.getStartedConfig(SITE_ID).getDataDirectory().resolve("models"))
          .isDirectoryContaining("glob:**/" + Hashes.toHex(base.getWeights().getHash()));
    }
  }
}
