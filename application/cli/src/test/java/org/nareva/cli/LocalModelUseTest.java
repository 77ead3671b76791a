package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.nareva.cli.CommandResult.runCommand;

import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.Safetensors;
import tools.jackson.databind.JsonNode;

/** The commands that a hospital runs on a model file, without a federation. */
class LocalModelUseTest {
  private static final String HEADER = "mrn,ward,stay,codes,readmitted\n";
  private static final int DIMENSION = 100_000;

  @TempDir Path directory;
  private Path model;
  private Path csv;

  @BeforeEach
  void writeFiles() throws IOException {
    model = writeModel("model", 0.3);
    csv =
        Files.writeString(
            directory.resolve("a.csv"),
            HEADER
                + """
        "P,1",North,4,I10 E11.9,1
        =P2,north,-0.3,,0
        P3,,,E11.9,0
        P4,South,0,"{J44,I10}",1
        P5,South,pending,I10,1
        """);
  }

  @Test
  void predictionsCarryIdsAndTheirTermsAddUpWithTheExportedIntercept() throws IOException {
    List<String> lines =
        runCommand("model", "predict", model, csv, "--id=MRN", "--explain=4")
            .out()
            .lines()
            .toList();
    Path table = directory.resolve("table.csv");
    runCommand("model", "export", model, csv, "-o", table);

    assertThat(lines.get(0)).startsWith("line,probability,MRN,feature_1,log_odds_1,");
    assertThat(lines.get(1))
        .contains(
            ",\"P,1\",", "\"stay in [4, 5.656854249492381)\"", "codes has e11.9", "ward = north");
    assertThat(lines.get(2)).contains(",'=P2,");
    assertThat(lines.get(5)).isEqualTo("6,,P5,,,,,,,,");
    String[] cells = lines.get(3).split(",", -1);
    List<String> coefficients = Files.readAllLines(table);
    double logit = Double.parseDouble(coefficients.get(1).split(",", -1)[1]);
    for (int index = 3; index < 9; index += 2) {
      String label = cells[index];
      String row =
          coefficients.stream()
              .filter(line -> line.startsWith(label + ","))
              .findAny()
              .orElseThrow();
      double coefficient = Double.parseDouble(row.split(",", -1)[1]);
      assertThat(Double.parseDouble(cells[index + 1])).isCloseTo(coefficient, within(1e-4));
      logit += coefficient;
    }
    assertThat(Double.parseDouble(cells[1])).isCloseTo(1 / (1 + Math.exp(-logit)), within(1e-6));
  }

  @Test
  void printsNoScoreIfASecondHeaderMovesOnlyTheId() throws IOException {
    Files.writeString(
        csv, "id,ward,stay,codes,bed\n1,North,4,I10,7\nbed,ward,stay,codes,id\n8,North,4,I10,2\n");

    var result = runCommand("model", "predict", model, csv, "--id=id");

    assertThat(result.status()).isEqualTo(2);
    assertThat(result.out()).isEmpty();
  }

  @Test
  void onnxRuntimeGivesTheSameScores() throws Exception {
    Path file = directory.resolve("model.onnx");
    assertThat(runCommand("model", "export", model, csv, "-o", file).status()).isZero();
    List<String> lines = runCommand("model", "predict", model, csv).out().lines().toList();

    OrtEnvironment runtime = OrtEnvironment.getEnvironment();
    try (var session = runtime.createSession(file.toString());
        var wards =
            OnnxTensor.createTensor(
                runtime, new String[][] {{"North"}, {"north"}, {""}, {"South"}});
        var stays =
            OnnxTensor.createTensor(runtime, new double[][] {{4}, {-0.3}, {Double.NaN}, {0}});
        var codes =
            OnnxTensor.createTensor(
                runtime,
                new String[][] {{"I10", "E11.9"}, {"", ""}, {"E11.9", ""}, {"J44", "I10"}});
        var result = session.run(Map.of("ward", wards, "stay", stays, "codes", codes))) {
      float[][] probabilities = (float[][]) result.get(0).getValue();
      for (int row = 0; row < 4; row++) {
        assertThat(probabilities[row][0])
            .isCloseTo(Float.parseFloat(lines.get(row + 1).substring(2)), within(1e-6f));
      }
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void pipeGivesTheResultOfAFile() throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Process writer = new ProcessBuilder("cp", csv.toString(), pipe.toString()).start();

    assertThat(runCommand("model", "predict", model, pipe).out())
        .hasLineCount(6)
        .isEqualTo(runCommand("model", "predict", model, csv).out());
    assertThat(writer.waitFor()).isZero();
  }

  @Test
  void evaluationHasIntervalsAndSubgroups() {
    JsonNode report =
        runCommand("model", "evaluate", model, csv, "--by=ward", "--json").parseJson();

    assertThat(report.get("brier_score_margin").asDouble()).isPositive();
    assertThat(
            report
                .get("subgroups")
                .valueStream()
                .map(group -> group.get("value").asString() + group.get("record_count")))
        .containsExactly("1", "north2", "south1");
    assertThat(report.get("subgroups").get(1).get("auc").isNull()).isTrue();
    assertThat(runCommand("model", "evaluate", model, csv, "--by=ward").out())
        .contains("ward missing", "ward = north");
    assertThat(runCommand("model", "evaluate", model, csv, "--by=sex").err())
        .contains("lacks the columns [sex]");
  }

  /** Each patient has a code of their own, which predicts only their other rows. */
  @Test
  void finetuneChoosesItsStrengthOnHeldOutPatients() throws IOException {
    String rows =
        IntStream.range(0, 200)
            .mapToObj(id -> "%d,A,1,c%d,%d\n".formatted(id, id, id % 2))
            .collect(Collectors.joining());
    Files.writeString(csv, HEADER + rows.repeat(5));
    Path zeros = writeModel("zeros", 0);
    Path output = directory.resolve("tuned");

    assertThat(runCommand("model", "finetune", zeros, csv, "-o", output).out())
        .contains("deviation 0.4.");
    assertThat(runCommand("model", "finetune", zeros, csv, "--patient-id=mrn", "-o", output).out())
        .contains("deviation 0.005.");
    assertThat(runCommand("model", "predict", zeros, csv).err())
        .contains("100.0% of ward, 100.0% of codes");
  }

  /** The model of zeros predicts 0.5, and no feature of these records predicts their outcome. */
  @Test
  void finetuneCorrectsTheMeanRiskUnderTheSmallestDeviation() throws IOException {
    writeRecords(200, 25);
    Path zeros = writeModel("zeros", 0);
    Path selected = directory.resolve("selected");
    Path explicit = directory.resolve("explicit");

    assertThat(runCommand("model", "finetune", zeros, csv, "-o", selected).out())
        .contains("deviation 0.005.");
    runCommand("model", "finetune", zeros, csv, "--prior-deviation=0.005", "-o", explicit);

    JsonNode report = runCommand("model", "evaluate", selected, csv, "--json").parseJson();
    assertThat(report.get("mean_prediction").asDouble()).isCloseTo(0.125, within(0.001));
    assertThat(explicit).hasSameBinaryContentAs(selected);
    assertThat(runCommand("model", "predict", selected, csv).err()).doesNotContain("calibration");
  }

  @Test
  void finetuneOnTooFewOutcomesKeepsTheCalibrationWarning() throws IOException {
    writeRecords(200, 24);
    Path output = directory.resolve("tuned");

    runCommand("model", "finetune", model, csv, "-o", output);

    assertThat(runCommand("model", "predict", output, csv).err())
        .contains("risk_calibration is uncalibrated");
  }

  @Test
  void finetuneKeepsARecordWhosePatientIdIsNotUtf8() throws IOException {
    String rows =
        IntStream.range(0, 100)
            .mapToObj(id -> "%s%d,A,1,c,%d\n".formatted(id == 7 ? "Mü" : "P", id, id % 2))
            .collect(Collectors.joining());
    Files.writeString(csv, HEADER + rows, StandardCharsets.ISO_8859_1);
    Path output = directory.resolve("tuned");

    assertThat(runCommand("model", "finetune", model, csv, "--patient-id=mrn", "-o", output).out())
        .contains("adapted to 100 records");
  }

  private void writeRecords(int recordCount, int positiveCount) throws IOException {
    Files.writeString(
        csv,
        IntStream.range(0, recordCount)
            .mapToObj(id -> "%d,A,1,c,%d\n".formatted(id, id < positiveCount ? 1 : 0))
            .collect(Collectors.joining("", HEADER, "")));
  }

  private Path writeModel(String name, double deviation) throws IOException {
    var random = new Random(1);
    float[] weights = new float[DIMENSION];
    for (int index = 0; index < DIMENSION; index++) {
      weights[index] = (float) (deviation * random.nextGaussian());
    }
    RecordSchema schema =
        RecordSchema.create(
            "readmitted", null, null, List.of("ward"), List.of("stay"), List.of("codes"));
    try (OutputStream output = Files.newOutputStream(directory.resolve(name))) {
      Safetensors.writeFloats(
          output,
          new ModelDescription("test", ModelDescription.Privacy.NOISED, schema)
              .attachTo(ModelFile.createTensors(weights)));
    }
    return directory.resolve(name);
  }
}
