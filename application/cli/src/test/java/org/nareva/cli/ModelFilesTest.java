package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.model.ModelFile;

/** Each way to give a model file to a command, without a running federation. */
class ModelFilesTest {
  private static final String FEDERATION =
      """
      name = "test"
      privacy.unit = "hospital"
      privacy.planned_rounds = 2160
      model.dimension = 1000
      regions = [{ id = "north", sites = 8 }]
      [records]
      label = "readmitted"
      categorical = ["ward", "diagnosis"]
      numeric = ["stay"]
      code_systems = { diagnosis = "ICD-10" }
      """;

  @TempDir static Path directory;
  private static Path federation;
  private static Path csv;
  private static Path undescribed;
  private static Path declared;
  private static Path tuned;

  @BeforeAll
  static void createFiles() throws IOException {
    federation = directory.resolve("federation");
    assertThat(runInit(FEDERATION, federation).status()).isZero();
    csv =
        Files.writeString(
            directory.resolve("a.csv"),
            """
            id,ward,diagnosis,stay,readmitted,died
            ,,,days,,
            1,A,E11.9,<1,1,0
            2,B,I10,pending,0,1
            3,B,I10,2,0,1
            4,A,E119,<1,1,0
            """);
    undescribed = directory.resolve("undescribed");
    try (OutputStream output = Files.newOutputStream(undescribed)) {
      ModelFile.write(output, new float[1000]);
    }
    declared = directory.resolve("declared");
    runCommand(
        "model", "declare", federation, undescribed, "--encoding=5", "--public", "-o", declared);
    tuned = directory.resolve("tuned");
    assertThat(
            runCommand("model", "finetune", federation, csv, "--model", declared, "-o", tuned)
                .out())
        .contains("3 records");
  }

  /** The audit of saved versions depends on this text. */
  @Test
  void descriptionHasAFixedText() throws IOException {
    String expected =
        """
        {"federation":"test","privacy":"unnoised","records":{"label":"readmitted",\
        "positive_values":["1"],"negative_values":["0"],"categorical":["ward","diagnosis"],\
        "numeric":["stay"],"code_lists":[],"code_systems":{"diagnosis":"icd10"},"encoding":5}}\
        """;
    assertThat(ModelFile.readFinite(tuned).metadata())
        .isEqualTo(Map.of("nareva.model", expected, "risk_calibration", "uncalibrated"));
  }

  @Test
  void predictScoresEachValidPatientAndNoOtherRow() {
    CommandResult result = runCommand("model", "predict", federation, csv, "--model", tuned);

    assertThat(result.out())
        .matches("line,probability\n2,\n3,(0\\.\\d+)\n4,\n5,(?!\\1)0\\.\\d+\n6,\\1\n");
    assertThat(result.err()).contains("line 2, column \"stay\"", "line 4, column \"stay\"");
    assertThat(result.status()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          readmitted     | died                       | records.label is readmitted, expected died
          code_systems.* | positive_values = ["1", "2"] | records.positive_values is [1], expected [1, 2]
          "ward",        | ''                         | records.categorical is [diagnosis, ward]
          ICD-10         | text                       | records.code_systems is {diagnosis=icd10}
          code_systems.* | encoding = 1               | records.encoding is 5, expected 1
          """)
  void everyCommandRefusesAModelOfOtherRecords(
      String regex, String replacement, String expectedMessage, @TempDir Path parent)
      throws IOException {
    String text = FEDERATION.replaceFirst(regex, replacement);
    Path other = parent.resolve("other");
    assertThat(runInit(text, other).status()).isZero();

    assertRefused(runCommand("model", "predict", other, csv, "--model", tuned), expectedMessage);
    assertRefused(runCommand("model", "evaluate", other, csv, "--model", tuned), expectedMessage);
    assertRefused(
        runCommand(
            "model", "finetune", other, csv, "--model", tuned, "-o", parent.resolve("tuned")),
        expectedMessage);
    assertRefused(runCommand("model", "publish", other, declared, "--timeout=1"), expectedMessage);
    assertRefused(
        runInit(addInitialModel(text, declared), parent.resolve("initial")), expectedMessage);
  }

  @Test
  void orderAndSpellingOfColumnsDoNotMatter() throws IOException {
    Path other = directory.resolve("reordered");
    runInit(FEDERATION.replace("\"ward\", \"diagnosis\"", "\"Diagnosis\", \"ward\""), other);

    assertThat(runCommand("model", "predict", other, csv, "--model", tuned).status()).isZero();
  }

  @Test
  void initialModelSuppliesTheDefaultEncoding(@TempDir Path parent) throws IOException {
    Path earlier = parent.resolve("earlier");
    Path model = parent.resolve("model");
    runInit(FEDERATION + "encoding = 3", earlier);
    runCommand("model", "declare", earlier, undescribed, "--encoding=3", "--public", "-o", model);

    assertThat(runInit(addInitialModel(FEDERATION, model), parent.resolve("new")).status())
        .isZero();
  }

  @Test
  void subgroupsFollowTheColumnsCodeSystem() {
    assertThat(runCommand("model", "evaluate", tuned, csv, "--by=diagnosis").out())
        .containsPattern("diagnosis = e119 +2 ");
  }

  @Test
  void rejectedFileGetsNoScore(@TempDir Path parent) throws IOException {
    Path file =
        Files.writeString(
            parent.resolve("a.csv"), "ward,diagnosis,stay\n250,A,1\n250.0,A,1\n250.01,A,1");

    assertRefused(runCommand("model", "predict", tuned, file), "export one spelling");
  }

  @Test
  void initialModelMustNotBeFinetuned() throws IOException {
    Path output = directory.resolve("initial");

    assertRefused(runInit(addInitialModel(FEDERATION, tuned), output), "must stay at its site");
    assertRefused(runInit(addInitialModel(FEDERATION, undescribed), output), "has no description");
    assertThat(runInit(addInitialModel(FEDERATION, declared), output).status()).isZero();
  }

  @Test
  void undescribedFileNeedsADeclarationThatIsUnnoisedByDefault() throws IOException {
    Path file = Files.copy(undescribed, directory.resolve("copy"));

    assertRefused(
        runCommand("model", "predict", federation, csv, "--model", file, "--timeout=1"),
        "model declare");
    assertRefused(runCommand("model", "declare", federation, file, "-o", file), "--encoding is 1");
    assertRefused(
        runCommand("model", "declare", federation, file, "--encoding=5", "-o", csv), "exists");
    assertThat(
            runCommand("model", "declare", federation, file, "--encoding=5", "-o", file).status())
        .isZero();
    CommandResult prediction = runCommand("model", "predict", federation, csv, "--model", file);
    assertThat(prediction.status()).isZero();
    assertThat(prediction.err()).contains("risk_calibration is uncalibrated");
    assertRefused(
        runCommand("model", "publish", federation, file, "--timeout=1"), "must stay at its site");
    assertRefused(
        runCommand("model", "declare", federation, file, "--encoding=5", "--public", "-o", file),
        "cannot be replaced");
  }

  private static String addInitialModel(String text, Path model) {
    return "model.initial = '" + model + "'\n" + text;
  }

  private static CommandResult runInit(String text, Path output) throws IOException {
    return runCommand("init", Files.writeString(directory.resolve("f.toml"), text), output);
  }

  private static void assertRefused(CommandResult result, String expectedMessage) {
    assertThat(result.err()).contains(expectedMessage);
    assertThat(result.status()).isEqualTo(2);
    assertThat(result.out()).isEmpty();
  }
}
