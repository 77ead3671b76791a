package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.config.FederationFile;
import org.nareva.protocol.config.Provisioner;

/** Records that pass a trial, although a running site would decline every round for them. */
class DoctorRecordsTest {
  @TempDir Path directory;

  @Test
  void failsWhileAWriterHasTheFileOpen() throws IOException {
    try (var writer = Files.newBufferedWriter(directory.resolve("records"))) {
      writer.append("readmitted,stay\n" + "1,12\n0,34\n".repeat(50)).flush();

      assertThat(runCommand("doctor", createSite()).out())
          .containsPattern("FAIL  records: .* is open for writing");
    }
  }

  @Test
  void failsIfTheTrainerChangesItsRecordsDirectory() throws IOException {
    Files.createDirectory(directory.resolve("records"));
    Path nodeFile = createSite();
    Files.writeString(
        nodeFile,
        """
        [trainer]
        sandbox = "none"
        directory = "."
        command = ["sh", "-c", 'touch "$NAREVA_RECORDS/cache"; cp "$NAREVA_MODEL" "$NAREVA_OUTPUT"']
        """,
        StandardOpenOption.APPEND);

    assertThat(runCommand("doctor", nodeFile).out())
        .containsPattern("FAIL  trainer: .* changed during the trial");
  }

  private Path createSite() throws IOException {
    String text =
        """
        name = "test"
        model.dimension = 1000
        records = { label = "readmitted", numeric = ["stay"] }
        regions = [{ id = "north", sites = [{ csv = "records" }, {}, {}, {}, {}, {}, {}, {}] }]
        """;
    var file = FederationFile.load(Files.writeString(directory.resolve("f.toml"), text));
    return Provisioner.create(file, directory.resolve("nodes")).getNodeFile("north-site-0");
  }
}
