package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.config.FreePorts;

class SiteStartUpTest {
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void siteWithTwoRecordsStartsNoEarlierThanALargeOne(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("records.csv"), "readmitted,ward\n1,A\n0,B\n");
    Path federationFile =
        Files.writeString(
            directory.resolve("f.toml"),
            """
            name = "test"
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
