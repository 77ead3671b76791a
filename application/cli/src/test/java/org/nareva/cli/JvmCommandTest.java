package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;

class JvmCommandTest {
  @TempDir static Path directory;

  @BeforeAll
  static void createFederation() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("f.toml"),
            """
            name = "test"
            privacy.unit = "hospital"
            privacy.planned_rounds = 2160
            model.dimension = 9000000
            regions = [{ id = "north", sites = 8 }]
            """);
    assertThat(runCommand("init", file, directory.resolve("federation")).status()).isZero();
  }

  private static String getNodeFile(String id) {
    return new FederationDirectory(directory.resolve("federation")).getNodeFile(id).toString();
  }

  @Test
  void givesLauncherTheOptionsOfUpAndBench() {
    assertThat(
            JvmCommand.findOptions(
                "aggregator", "--exit-with-parent", getNodeFile("north-replica-0")))
        .isEqualTo(JvmCommand.createOptions(Role.REGION, 9_000_000, 1));
    assertThat(
            JvmCommand.findOptions(
                "site", getNodeFile("north-site-0"), getNodeFile("north-site-1")))
        .isEqualTo(JvmCommand.createOptions(Role.SITE, 9_000_000, 2));
  }

  @Test
  void regionalHeapCoversItsSitesAndThoseOfARegionThatItMayAdopt(@TempDir Path large)
      throws Exception {
    Settings settings = Settings.create(4096, Settings.DEFAULT_BUDGET, 8, Schedule.DEFAULT);
    FederationDirectory federation =
        Provisioner.create(
            FederationFile.createLocal(settings, List.of(600, 8), 1, 1), large.resolve("nodes"));
    Roster roster = federation.loadOperator().getRoster();
    for (String regionId : roster.getRegionIds()) {
      Path file = federation.getNodeFile(roster.getReplicas(regionId).getFirst().id());
      assertThat(JvmCommand.findOptions("aggregator", file.toString())).contains("-Xmx120m");
    }
  }

  @Test
  void leavesInvalidArgumentsToTheNodeCommand() {
    assertThat(JvmCommand.findOptions("site", "--help")).isEmpty();
    assertThat(JvmCommand.findOptions("site", directory.toString())).isEmpty();
  }
}
