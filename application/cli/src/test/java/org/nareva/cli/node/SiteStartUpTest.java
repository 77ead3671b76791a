package org.nareva.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.config.FederationFile;
import org.nareva.config.FreePorts;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;

class SiteStartUpTest {
  /** The systemd unit restarts a site after status 1, but not after status 2. */
  @ParameterizedTest
  @CsvSource({
    "mount/records.csv, false, false, 1",
    "mount, true, false, 1",
    "mount/records.csv, false, true, 2",
    "invalid.csv, false, false, 2"
  })
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void onlyAbsentRecordsAreAFailureThatMayBeRetried(
      String records,
      boolean hasOwnTrainer,
      boolean isStartedByUp,
      int expectedStatus,
      @TempDir Path directory)
      throws Exception {
    Files.createDirectory(directory.resolve("mount"));
    Files.writeString(directory.resolve("invalid.csv"), "ward\nA\n");
    String trainer = "trainer = { command = ['false'], directory = '.', sandbox = 'none' }";
    Path federationFile =
        Files.writeString(
            directory.resolve("f.toml"),
            """
            name = "test"
            privacy.unit = "hospital"
            privacy.planned_rounds = 2160
            model = { dimension = 1000, optimizer = "averaging" }
            records = { label = "readmitted", categorical = ["ward"] }
            regions = [{ id = "north", sites = [{ csv = "%s" }, {}, {}, {}, {}, {}, {}, {}] }]
            %s
            """
                .formatted(records, hasOwnTrainer ? trainer : ""));
    String site =
        Provisioner.create(FederationFile.load(federationFile), directory.resolve("f"))
            .getNodeFile("north-site-0")
            .toString();
    List<String> arguments =
        List.of(
            "site",
            NodeCommand.EXIT_WITH_PARENT,
            SiteCommand.SHARED_CORES + "=" + isStartedByUp,
            site);

    Process process =
        new ProcessBuilder(JvmCommand.create(Role.SITE, 1000, 1, Main.class, arguments))
            .redirectErrorStream(true)
            .start();

    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isEqualTo(expectedStatus);
    assertThat(output.contains("is missing or empty")).as(output).isEqualTo(expectedStatus == 1);
  }

  /** Its trainer would delay the other site's release by a time that depends on its records. */
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void siteWithRecordsSharesNoProcess(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("records.csv"), "readmitted,ward\n1,A\n0,B\n");
    Path federationFile =
        Files.writeString(
            directory.resolve("f.toml"),
            """
            name = "test"
            privacy.unit = "hospital"
            privacy.planned_rounds = 2160
            model.dimension = 1000
            records = { label = "readmitted", categorical = ["ward"] }
            regions = [{ id = "north", sites = [{}, { csv = "records.csv" }, {}, {}, {}, {}, {}, {}] }]
            """);
    var federation =
        Provisioner.create(FederationFile.load(federationFile), directory.resolve("f"));
    List<String> arguments =
        List.of(
            "site",
            NodeCommand.EXIT_WITH_PARENT,
            federation.getNodeFile("north-site-0").toString(),
            federation.getNodeFile("north-site-1").toString());

    Process process =
        new ProcessBuilder(JvmCommand.create(Role.SITE, 1000, 2, Main.class, arguments))
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().readAllAsString())
        .contains("north-site-1 has its own records or trainer, and cannot share a process");
    assertThat(process.waitFor()).isEqualTo(2);
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void siteWithTwoRecordsStartsNoEarlierThanALargeOne(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("records.csv"), "readmitted,ward\n1,A\n0,B\n");
    Path federationFile =
        Files.writeString(
            directory.resolve("f.toml"),
            """
            name = "test"
            privacy.unit = "hospital"
            privacy.planned_rounds = 2160
            model.dimension = 1000
            records = { label = "readmitted", categorical = ["ward"] }
            [[regions]]
            id = "north"
            replicas = [{ port = %d }]
            sites = [{ csv = "records.csv" }, {}, {}, {}, {}, {}, {}, {}]
            """
                .formatted(FreePorts.allocateAddress().port()));
    assertThat(runCommand("init", federationFile, directory.resolve("f")).status()).isZero();
    String site = directory.resolve("f/nodes/north-site-0").toString();
    List<String> arguments = List.of("site", NodeCommand.EXIT_WITH_PARENT, site);
    List<String> command =
        JvmCommand.createCommand(JvmCommand.findOptions("site", site), Main.class, arguments);

    long startNanos = System.nanoTime();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      assertThat(process.inputReader().lines().anyMatch(line -> line.contains("started in")))
          .isTrue();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(8));
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
