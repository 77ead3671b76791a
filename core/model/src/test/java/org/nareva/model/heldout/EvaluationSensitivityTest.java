package org.nareva.model.heldout;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nareva.model.ModelFile;
import org.nareva.records.Declaration;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.HeldOutTable;
import org.nareva.records.ReadMode;
import org.nareva.records.RecordSchema;
import org.nareva.records.RecordsInput;
import org.nareva.records.TableImport;
import org.nareva.tensors.FloatSource;

/** Adds one patient's lines to an export, and measures the change in the site's sum. */
class EvaluationSensitivityTest {
  private static final RecordSchema SCHEMA =
      RecordSchema.fromJson(
          "died",
          null,
          null,
          List.of("ward"),
          null,
          null,
          null,
          RecordSchema.LATEST_ENCODING,
          "id",
          new EvaluationSettings(1, Map.of("ward", List.of("a", "b"), "sex", List.of("F", "M"))));

  /** An own model returns each row's column "score". */
  private static final List<String> SCORES =
      List.of("-2", "-2.01", "0.5", "-30", "1e308", "-Infinity", "NaN", "4.9e-324");

  private static final List<String> INVALID_LINES =
      List.of("X7,a,F,0,maybe", "X7,\"a,F,0,1", "X7", "3,X7,a,F,0,1", ",a,F,0,1");

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void patientWithAnyRowsChangesTheSumByAtMostTheClipNorm(int seed) throws IOException {
    var random = new Random(seed);
    List<String> lines =
        Stream.generate(() -> createLine(random, "" + random.nextInt(1, 30), SCORES.size()))
            .limit(random.nextInt(3) * 60L)
            .toList();
    List<String> neighbor = new ArrayList<>(lines);
    int variety = random.nextInt(1, SCORES.size() + 1);
    for (int remaining = 1 << (seed % 13); remaining > 0; remaining--) {
      neighbor.add(
          random.nextInt(neighbor.size() + 1),
          random.nextInt(10) == 0
              ? INVALID_LINES.get(random.nextInt(INVALID_LINES.size()))
              : createLine(random, random.nextBoolean() ? "X7" : " x7 ", variety));
    }
    var layout =
        new ScoreLayout(
            5,
            2,
            /* isPaired= */ seed % 2 == 0,
            random.nextDouble(1, 20),
            random.nextDouble(0.001, 0.999));

    assertThat(measureChange(layout, lines, neighbor)).isLessThanOrEqualTo(1);
  }

  @Test
  void boundIsTightAndTwoPatientsExceedIt() throws IOException {
    var layout = new ScoreLayout(5, 2, /* isPaired= */ true, 3, 0.1);
    List<String> onePatient = Collections.nCopies(50, "X7,a,F,0,1");
    List<String> twoPatients =
        Stream.concat(onePatient.stream(), onePatient.stream().map(line -> "Y" + line)).toList();

    assertThat(measureChange(layout, List.of(), onePatient)).isBetween(0.999, 1.0);
    assertThat(measureChange(layout, List.of(), twoPatients)).isGreaterThan(1.99);
  }

  private static String createLine(Random random, String id, int variety) {
    return String.join(
        ",",
        id,
        List.of("a", "b", "c").get(random.nextInt(variety) % 3),
        random.nextInt(variety) % 2 == 0 ? "F" : "M",
        SCORES.get(random.nextInt(variety)),
        random.nextInt(variety) % 2 == 0 ? "1" : "0");
  }

  private double measureChange(ScoreLayout layout, List<String> lines, List<String> neighbor)
      throws IOException {
    double[] change =
        NoisedBlock.addMultiple(sumLines(layout, neighbor), -1, sumLines(layout, lines));
    return Math.sqrt(ScoreBasis.computeDot(change, change));
  }

  /** The candidate is an own model, and the baseline a built-in one. */
  private double[] sumLines(ScoreLayout layout, List<String> lines) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("export.csv"), "id,ward,sex,score,died\n" + String.join("\n", lines));
    var table =
        new HeldOutTable(
            TableImport.importTable(
                    new RecordsInput.File(file),
                    Declaration.NONE,
                    new TableImport.Target.Evaluation(SCHEMA, "id"),
                    ReadMode.UNATTENDED,
                    Files.createTempDirectory(directory, "snapshot"),
                    _ -> {})
                .snapshot(),
            SCHEMA);
    List<String> unlabelled = Files.readAllLines(table.readUnlabelled().getRecordsPath());
    assertThat(unlabelled)
        .hasSize(1 + table.getRowCount())
        .startsWith("nareva_patient,id,ward,sex,score");
    double[] ownScores =
        unlabelled.stream()
            .skip(1)
            .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(',') + 1)))
            .toArray();
    float[] weights = new float[50];
    for (int index = 0; index < weights.length; index++) {
      weights[index] = index % 7 - 3;
    }
    double[] builtInScores =
        BuiltInScorer.scoreRows(
            table,
            SCHEMA,
            new ModelBundle.Member(ModelFile.createTensors(weights), FloatSource.wrap(weights)));
    var sum = new ScoreSum(layout);
    sum.addTable(table, List.of(ownScores, builtInScores).subList(0, layout.isPaired() ? 2 : 1));
    double[] total = new double[layout.getLength()];
    sum.computeTotal().addTo(total);
    return total;
  }
}
