package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeriveCommandTest {
  private static final Path EXAMPLES = Path.of("../../examples/recipes");

  @TempDir Path directory;

  @Test
  void bothFormatsGiveOneFileThatTheExampleFederationImports() throws IOException {
    Path omopFile = directory.resolve("omop.csv");
    Path fhirFile = directory.resolve("fhir.csv");
    assertThat(deriveStays("omop", omopFile, "2024-06-30").out())
        .contains("Wrote 5 stays, of which 2", "Omitted 1 stays that ended in death");
    deriveStays("fhir", fhirFile, "2024-06-30");
    assertThat(fhirFile).hasSameBinaryContentAs(omopFile);

    Path description =
        Files.writeString(
            directory.resolve("federation.toml"),
            """
            name = "recipes"
            [privacy]
            unit = "patient"
            epsilon = 3
            planned_rounds = 20
            [[regions]]
            id = "north"
            sites = [%s]
            """
                    .formatted("{ csv = \"fhir.csv\" },".repeat(8))
                + Files.readString(EXAMPLES.resolve("records-table.toml")));
    Path federation = directory.resolve("federation");
    assertThat(runCommand("init", description, federation)).returns(0, CommandResult::status);
    assertThat(runCommand("records", "import", federation.resolve("nodes/north-site-0")).out())
        .contains("Imported 5 records, and skipped 0 rows");
  }

  @Test
  void failureKeepsThePreviousFile() throws IOException {
    Path file = Files.writeString(directory.resolve("stays.csv"), "previous");
    CommandResult result = deriveStays("fhir", file, "2020-01-01");
    assertThat(result.status()).isNotZero();
    assertThat(result.err()).contains("no inpatient stay ended");
    assertThat(file).hasContent("previous");
    assertThat(directory.toFile().list()).hasSize(1);
  }

  private static CommandResult deriveStays(String format, Path output, String exportDate) {
    return runCommand(
        "records",
        "derive",
        format,
        EXAMPLES.resolve(format),
        "--elective=ELECTIVE",
        "--export-date=" + exportDate,
        "--output=" + output);
  }
}
