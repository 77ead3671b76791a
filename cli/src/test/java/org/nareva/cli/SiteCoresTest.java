package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SiteCoresTest {
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void refusesRealRecordsOnASharedCore(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("records.csv"), "readmitted,codes\n0,A\n1,B\n");
    String text =
        """
        name = "test"
        model.dimension = 4000
        records = { label = "readmitted", code_lists = ["codes"] }
        regions = [{ id = "north", sites = [{ csv = "records.csv" }, {}, {}, {}, {}, {}, {}, {}] }]
        """;
    runCommand(
        "init", Files.writeString(directory.resolve("f.toml"), text), directory.resolve("f"));
    String prefix = directory.resolve("f/nodes/north-site-").toString();
    List<String> command =
        JvmCommand.createCommand(
            List.of("-XX:ActiveProcessorCount=1"),
            Main.class,
            List.of("site", NodeCommand.EXIT_WITH_PARENT, prefix + 0, prefix + 1));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      assertThat(
              process
                  .inputReader()
                  .lines()
                  .filter(line -> line.matches(".*(started in|nareva: ).*"))
                  .findFirst()
                  .orElseThrow())
          .contains("2 sites would share 1 cores");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
