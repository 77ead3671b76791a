package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;

/** Records that pass a trial, although a running site would decline or waste every round. */
class DoctorRecordsTest {
  @TempDir Path directory;

  @Test
  void failsAfterAChangeInPlaceUntilTheImport() throws IOException {
    Path file = Files.writeString(directory.resolve("records"), "readmitted,stay\n1,12\n0,34\n");
    Path nodeFile = createSite();
    assertThat(runCommand("records", "import", nodeFile).out())
        .contains("Imported 2 records", "min 12 (1 rows), mean 23, max 34", "1 positive");

    Files.writeString(file, "0,56\n", StandardOpenOption.APPEND);
    assertThat(runCommand("doctor", nodeFile).out())
        .containsPattern("FAIL  records: .* was changed in place");

    runCommand("records", "import", nodeFile);
    assertThat(runCommand("doctor", nodeFile).out()).contains("OK    records: 3 valid rows");
  }

  @Test
  void trainerDoesNotChangeTheSource() throws IOException {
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

    assertThat(runCommand("doctor", nodeFile).out()).contains("OK    trainer:");
    assertThat(directory.resolve("records")).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          3,1,5     | 1     | OK    records: 3 valid rows
          Total,1,5 | 1     | WARN  records: 2 valid rows; skipped
          Total,1,5 | 50    | records: 50 of 52 rows cannot be read
          3,1,5     | 20000 | WARN  records: 20002 valid rows; omitted the last rows
          """)
  void levelUnderThePatientUnitFollowsTheFindings(String row, int rowCount, String expected)
      throws IOException {
    Files.writeString(
        directory.resolve("records"),
        "mrn,readmitted,stay\n1,1,12\n2,0,34\n" + (row + "\n").repeat(rowCount));
    Path nodeFile = createSite("privacy.unit = 'patient'\nrecords.patient_id = 'mrn'");

    assertThat(runCommand("doctor", nodeFile, "--timeout=1").out()).contains(expected);
  }

  private Path createSite() throws IOException {
    return createSite("");
  }

  private Path createSite(String extraSettings) throws IOException {
    String text =
        """
        name = "test"
        privacy.planned_rounds = 2160
        model.dimension = 1000
        records.label = "readmitted"
        records.numeric = ["stay"]
        %s
        regions = [{ id = "north", sites = [{ csv = "records" }, {}, {}, {}, {}, {}, {}, {}] }]
        """
            .formatted(
                extraSettings.contains("unit")
                    ? extraSettings
                    : extraSettings + "\nprivacy.unit = 'hospital'");
    var file = FederationFile.load(Files.writeString(directory.resolve("f.toml"), text));
    return Provisioner.create(file, directory.resolve("nodes")).getNodeFile("north-site-0");
  }
}
