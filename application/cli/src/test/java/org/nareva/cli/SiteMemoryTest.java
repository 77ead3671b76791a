package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.cli.node.NodeCommand;

class SiteMemoryTest {
  private static final int CODES_PER_ROW = 50;

  @TempDir Path directory;

  /** 3,250,000 codes hash to 960,000 of 1,000,000 weights, and to 2,200,000 of 4,000,000. */
  @ParameterizedTest
  @CsvSource({
    "1000000, 65000 valid rows, started in region",
    "4000000, limit of 1000000 distinct, limit of 1000000 distinct"
  })
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void siteWithItsRealHeapAcceptsWhatDoctorAccepts(
      int dimension, String expectedDiagnosis, String expectedLogLine) throws Exception {
    writeRecords(3_250_000);
    String text =
        """
        name = "test"
        privacy.unit = "hospital"
        privacy.planned_rounds = 2160
        model.dimension = %d
        records = { label = "readmitted", code_lists = ["codes"] }
        regions = [{ id = "north", sites = [{ csv = "records.csv" }, {}, {}, {}, {}, {}, {}, {}] }]
        """
            .formatted(dimension);
    runCommand(
        "init", Files.writeString(directory.resolve("f.toml"), text), directory.resolve("f"));
    String site = directory.resolve("f/nodes/north-site-0").toString();
    Process process =
        new ProcessBuilder(
                JvmCommand.createCommand(
                    JvmCommand.findOptions("site", site),
                    Main.class,
                    List.of("site", NodeCommand.EXIT_WITH_PARENT, site)))
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(runCommand("doctor", site, "--timeout=1").out()).contains(expectedDiagnosis);
      assertThat(
              process
                  .inputReader()
                  .lines()
                  .filter(line -> line.matches(".*(started in|nareva: |OutOfMemory).*"))
                  .findFirst())
          .hasValueSatisfying(line -> assertThat(line).contains(expectedLogLine));
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private void writeRecords(int codeCount) throws IOException {
    try (Writer writer = Files.newBufferedWriter(directory.resolve("records.csv"))) {
      writer.write("readmitted,codes");
      for (int code = 0; code < codeCount; code++) {
        writer.write(code % CODES_PER_ROW == 0 ? "\n" + code / CODES_PER_ROW % 2 + ",C" : " C");
        writer.write(Integer.toString(code));
      }
    }
  }
}
