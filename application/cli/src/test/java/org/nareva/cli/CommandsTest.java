package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.FederationDirectory;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.ModelFile;
import org.nareva.model.hospital.ReadmissionTrainer;
import org.nareva.records.CsvRecords;
import org.nareva.tensors.Safetensors;
import tools.jackson.databind.JsonNode;

/** The commands that need no running federation. */
class CommandsTest {
  @TempDir static Path directory;

  @BeforeAll
  static void createFiles() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("f.toml"),
            """
            name = "test"
            privacy.unit = "hospital"
            privacy.planned_rounds = 2160
            model.dimension = 1000
            records = { label = "readmitted", categorical = ["ward"] }
            regions = [{ id = "north", sites = 8 }]
            """);
    Path federation = directory.resolve("federation");
    assertThat(runCommand("init", file, federation).status()).isZero();
    Path csv =
        Files.writeString(directory.resolve("a.csv"), "ward,readmitted\nA,1\nB,0\nA,1\nB,0\n");
    Files.writeString(directory.resolve("invalid.csv"), "ward,readmitted\nA,1\nB,maybe\n");
    Settings settings =
        new FederationDirectory(federation).loadOperator().getRoster().getSettings();
    writeModel(
        "model",
        new ReadmissionTrainer(
                new CsvRecords(csv, settings.records(), settings.createTrainingMap()),
                settings.records(),
                settings.training(),
                settings::clipNorm)
            .computeUpdate(new float[1000], 1));
    writeModel("small-model", new float[10]);
  }

  private static void writeModel(String name, float[] weights) throws IOException {
    try (OutputStream output = Files.newOutputStream(directory.resolve(name))) {
      Roster roster =
          new FederationDirectory(directory.resolve("federation")).loadOperator().getRoster();
      Safetensors.writeFloats(
          output,
          ModelDescriptions.create(roster, Privacy.NOISED)
              .attachTo(ModelFile.createTensors(weights)));
    }
  }

  /** Splits at spaces. A leading slash marks a path in the test's directory. */
  private static CommandResult runLine(String line) {
    return runCommand(
        Stream.of(line.split(" "))
            .map(word -> word.startsWith("/") ? directory + word : word)
            .toArray());
  }

  @Test
  void helpListsCommandsOfBothJars() {
    assertThat(runCommand("--help").out()).contains("  init ", "  readmit ", "  demo ", "  bench ");
  }

  @Test
  void exampleFileIsValid() {
    CommandResult result =
        runCommand("init", "../../examples/federation.toml", directory.resolve("example"));

    assertThat(result.out()).contains("24 sites in 2 regions");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "0.8, false"})
  void initWarnsIfTrainingLeavesNoShare(String share, boolean expectsWarning) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("share.toml"),
            Files.readString(directory.resolve("f.toml")) + "privacy.share = " + share);

    CommandResult result = runCommand("init", file, directory.resolve("share-" + share));

    assertThat(result.status()).as(result.err()).isZero();
    assertThat(result.out().contains("set privacy.share below 1")).isEqualTo(expectsWarning);
  }

  @Test
  void privacyConvertsInBothDirections() {
    JsonNode forward =
        runLine("privacy --noise-multiplier 10 --rounds 72 --delta 1e-6 --json").parseJson();
    JsonNode inverse =
        runLine("privacy --rounds 72 --json --epsilon " + forward.get("epsilon")).parseJson();

    assertThat(forward.get("rho").doubleValue()).isCloseTo(72 / 200.0, within(1e-12));
    assertThat(inverse.get("noise_multiplier").doubleValue()).isCloseTo(10, within(1e-9));
  }

  @Test
  void evaluateReportsAuc() {
    JsonNode report =
        runLine("model evaluate /federation /a.csv --model /model --json").parseJson();

    assertThat(report.get("record_count").intValue()).isEqualTo(4);
    assertThat(report.get("auc").doubleValue()).isEqualTo(1);
  }

  @Test
  void predictNeedsNoLabelAndNamesLines() throws IOException {
    Files.writeString(directory.resolve("new.csv"), "id,ward\n1,B\n\n2,A\n");

    assertThat(
            runLine("model predict /federation/nodes/north-site-0 /new.csv --model /model").out())
        .matches("line,probability\n2,0\\.[0-4]\\d*\n4,0\\.[5-9]\\d*\n");
  }

  @Test
  void finetuneLowersTheLogLossOnLocalRecords() {
    assertThat(
            runLine("model finetune /federation/nodes/north-site-0 /a.csv --model /model -o /tuned")
                .out())
        .contains("4 records", "no privacy guarantee");

    String evaluation = "model evaluate /federation /a.csv --json --model ";
    assertThat(runLine(evaluation + "/tuned").parseJson().get("log_loss").doubleValue())
        .isLessThan(runLine(evaluation + "/model").parseJson().get("log_loss").doubleValue());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          frobnicate                                              | nareva --help
          model                                                   | Missing required subcommand
          init /absent.toml /out                                  | absent.toml: no such file
          init /f.toml /federation                                | is not empty
          privacy --rounds 5                                      | exactly two of
          privacy --rounds 5 --epsilon 1 --noise-multiplier 1     | exactly two of
          privacy --rounds 0 --epsilon 1                          | rounds must be at least 1
          privacy --rounds 5 --epsilon NaN                        | epsilon must be positive
          privacy --rounds 5 --epsilon 1 --delta 1                | delta must be in (0, 1)
          site /federation/nodes/national-0                       | nareva aggregator
          status /federation/nodes/north-site-0                   | operator
          readmit /federation national-0                          | has no site
          model get /federation -o /absent/model                  | absent: no such file
          model evaluate /federation /absent.csv --model /model   | absent.csv
          model evaluate /federation /invalid.csv --model /model  | invalid.csv
          model evaluate /federation /a.csv --model /a.csv        | a.csv
          model predict /federation /a.csv --model /small-model   | has 10 weights
          model finetune /federation /a.csv --model /model -o /a.csv | would replace the records
          model publish /federation /small-model                  | dimension is 1000
          model publish /federation /a.csv                        | a.csv
          model republish /federation/nodes/north-site-0 1        | operator
          """)
  void badInputGivesOneLineAndStatus2(String line, String expectedMessage) {
    CommandResult result = runLine(line);

    assertThat(result.err()).startsWith("nareva: ").contains(expectedMessage).hasLineCount(1);
    assertThat(result.status()).isEqualTo(2);
    assertThat(result.out()).isEmpty();
  }
}
