package org.nareva.model.patient;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.model.ModelFile;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.model.evaluation.PrivateEvaluation.Estimate;
import org.nareva.privacy.Release;
import org.nareva.records.CodeSystem;
import org.nareva.records.CsvRecords;
import org.nareva.records.EncodedRecord;
import org.nareva.records.EncodedRecords;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.RecordSchema;

class EvaluationQueryTest {
  private static final int DIMENSION = 1000;
  private static final int TRIAL_COUNT = 400;
  private static final EvaluationSettings SETTINGS = new EvaluationSettings(0.5, Map.of());

  /**
   * The logits are unit Gaussians whose means differ by 1, so the AUC is 0.7602. A fifth is
   * positive.
   */
  @ParameterizedTest
  @ValueSource(doubles = {0.01, 1, 3})
  void intervalsCoverThePopulationsValues(double noise) throws IOException {
    var random = new Random(1);
    Evaluation.Report population =
        Evaluation.summarizeLogits(
            DoubleStream.generate(() -> drawLogit(random, true)).limit(50_000).sorted().toArray(),
            DoubleStream.generate(() -> drawLogit(random, false))
                .limit(200_000)
                .sorted()
                .toArray());
    double[] expected = {0.7602, population.brierScore(), 0.2, 0.2};
    int[] coverageCounts = new int[expected.length];
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      PrivateEvaluation.Group group = evaluateSample(random, noise, 1);
      Estimate[] estimates = {
        group.auc(), group.brierScore(), group.meanPrediction(), group.observedRate()
      };
      for (int i = 0; i < expected.length; i++) {
        coverageCounts[i] +=
            Math.abs(estimates[i].value() - expected[i]) <= estimates[i].margin() ? 1 : 0;
      }
    }

    assertThat(Arrays.stream(coverageCounts)).allMatch(count -> count >= 0.92 * TRIAL_COUNT);
    assertThat(coverageCounts[0]).isLessThan(TRIAL_COUNT);
  }

  @ParameterizedTest
  @ValueSource(doubles = {-10, -1, 0.3, 2, 4, 10, 100})
  void aucIntervalCoversAtAnyCalibrationSlope(double slope) throws IOException {
    var random = new Random(1);
    double expected = slope > 0 ? 0.7602 : 1 - 0.7602;
    int missCount = 0;
    for (int trial = 0; trial < 100; trial++) {
      Estimate auc = evaluateSample(random, 0.3, slope).auc();
      assertThat(auc != null || Math.abs(slope) > 2).isTrue();
      missCount += auc != null && Math.abs(auc.value() - expected) > auc.margin() ? 1 : 0;
    }

    assertThat(missCount).isLessThanOrEqualTo(5);
  }

  /**
   * One patient in 20 has 12 records, a risk of 50% and a prediction of 27%. The others have one
   * record, a risk of 10% and a prediction of 12%.
   */
  @ParameterizedTest
  @CsvSource({"1, 0", "5.26, 10"})
  void intervalsCoverTheRatesOfPatientsWithManyRecords(
      double publicPatientSize, int maxPredictionMissCount) throws IOException {
    var random = new Random(1);
    var query = new EvaluationQuery(SETTINGS).withPatientSize(publicPatientSize);
    var record = new EncodedRecord(1);
    record.setEvaluationGroups(1);
    double expectedRate = (19 * 0.1 + 12 * 0.5) / 31;
    int predictionMissCount = 0;
    double expectedPrediction = (19 * 0.1192 + 12 * 0.2689) / 31;
    int missCount = 0;
    for (int trial = 0; trial < 100; trial++) {
      var sum = new HeldOutSum(query, 0);
      for (int patient = 0; patient < 20_000; patient++) {
        boolean isFrequent = random.nextInt(20) == 0;
        record.setPositive(random.nextDouble() < (isFrequent ? 0.5 : 0.1));
        for (int row = 0; row < (isFrequent ? 12 : 1); row++) {
          sum.addRecord(record, isFrequent ? -1 : -2);
        }
        sum.commitPatient();
      }
      PrivateEvaluation.Group group = estimateWithNoise(query, sum, random, 3, (19 + 144) / 31.0);
      Estimate rate = group.observedRate();
      missCount += Math.abs(rate.value() - expectedRate) > rate.margin() ? 1 : 0;
      assertThat(rate.margin()).isLessThan(0.02f);
      Estimate prediction = group.meanPrediction();
      predictionMissCount +=
          Math.abs(prediction.value() - expectedPrediction) >= prediction.margin() ? 1 : 0;
    }

    assertThat(predictionMissCount).isLessThanOrEqualTo(maxPredictionMissCount);
    assertThat(missCount).isLessThanOrEqualTo(10);
  }

  /** The score separates the labels only among patients of 12 records, who have half of them. */
  @Test
  void aucGivesFullWeightToPatientsWithManyRecords() throws IOException {
    var query = new EvaluationQuery(SETTINGS).withPatientSize(6.5);
    var sum = new HeldOutSum(query, 0);
    var record = new EncodedRecord(1);
    record.setEvaluationGroups(1);
    var random = new Random(1);
    for (int patient = 0; patient < 130_000; patient++) {
      boolean isFrequent = patient % 13 == 0;
      record.setPositive(random.nextBoolean());
      double logit = random.nextGaussian() + (isFrequent && record.isPositive() ? 1 : 0) - 2.5;
      for (int row = 0; row < (isFrequent ? 12 : 1); row++) {
        sum.addRecord(record, logit);
      }
      sum.commitPatient();
    }

    Estimate auc = estimateWithNoise(query, sum, random, 0.01, 6.5).auc();

    assertThat(Math.abs(auc.value() - (0.5 + 0.7602) / 2)).isLessThan(auc.margin());
  }

  /** Each digit of {@code expected} has the bits of a cell's subgroups. */
  @ParameterizedTest
  @CsvSource({
    "text, F M N, F m N no, 1240",
    "'', F M N, F m N no, 1244",
    "'', F M, f N 0, 100",
    "'', T F, true 0 t, 121",
    "'', yes no 470, Y f 470.0, 124",
    "'', 250 250.0, 250 250.0 250.00, 120",
    "icd10, E11.9, E119 E11.9 E11, 110",
    "ndc, 0002-8215-01, 00002821501 0002821501, 10"
  })
  void subgroupHasOnlyItsOwnValue(
      String system, String values, String cells, String expected, @TempDir Path directory)
      throws IOException {
    var settings = new EvaluationSettings(0.5, Map.of("x", List.of(values.split(" ", -1))));
    Map<String, CodeSystem> systems =
        system.isEmpty() ? Map.of() : Map.of("x", CodeSystem.parseName(system));
    var schema =
        RecordSchema.fromJson(
            "y", null, null, List.of("a"), null, null, systems, 3, "id", settings);
    int id = IntStream.range(0, 20).filter(i -> settings.isHeldOut("" + i)).min().orElseThrow();
    String text = "id,y,a,x" + (" " + cells).replace(" ", "\n" + id + ",1,b,");
    var groups = new StringBuilder();

    new CsvRecords(Files.writeString(directory.resolve("a.csv"), text), schema, DIMENSION)
        .readPatientRows((record, _) -> groups.append(record.getEvaluationGroups() >> 1));

    assertThat(groups).hasToString(expected);
  }

  @Test
  void tooMuchNoiseGivesNoEstimateAndIsPredicted() throws IOException {
    var query = new EvaluationQuery(SETTINGS);

    assertThat(evaluateSample(new Random(1), 20, 1).auc()).isNull();
    assertThat(query.isInformative(5000, 0.2, 20)).isFalse();
    assertThat(query.isInformative(5000, 0.2, 3)).isTrue();
  }

  @Test
  void heldOutPatientsEnterOnlyTheEvaluation(@TempDir Path directory) throws IOException {
    var schema =
        RecordSchema.fromJson("y", null, null, List.of("x"), null, null, null, 3, "id", SETTINGS);
    String rows =
        IntStream.range(0, 20)
            .mapToObj(Integer::toString)
            .filter(SETTINGS::isHeldOut)
            .map(id -> id + ",a,1\n")
            .collect(Collectors.joining());
    var source =
        new CsvRecords(
            Files.writeString(directory.resolve("a.csv"), "id,x,y\n" + rows), schema, DIMENSION);
    double[] total = new double[Release.getLength(DIMENSION)];

    try (var records = EncodedRecords.encodeFile(source, directory, /* groupedByPatient= */ true)) {
      new PatientTrainer(records, schema)
          .computeSum(ModelFile.createTensors(new float[DIMENSION]))
          .addTo(total);
    }

    var layout = new RoundLayout(DIMENSION, schema);
    assertThat(IntStream.range(0, total.length).filter(index -> total[index] != 0))
        .hasSize(3)
        .allMatch(index -> index >= layout.evaluationStart && index < layout.positiveCountIndex);
  }

  private static double drawLogit(Random random, boolean positive) {
    return random.nextGaussian() + (positive ? 0.5 : -0.5) - Math.log(4);
  }

  /** The scores have the calibration slope {@code slope}. */
  private static PrivateEvaluation.Group evaluateSample(Random random, double noise, double slope)
      throws IOException {
    var query = new EvaluationQuery(SETTINGS);
    var sum = new HeldOutSum(query, 0);
    var record = new EncodedRecord(1);
    record.setEvaluationGroups(1);
    for (int patient = 0; patient < 5000; patient++) {
      record.setPositive(random.nextInt(5) == 0);
      double centeredLogit = drawLogit(random, record.isPositive()) + Math.log(4);
      sum.addRecord(record, centeredLogit / slope - Math.log(4));
      sum.commitPatient();
    }
    return estimateWithNoise(query, sum, random, noise, 1);
  }

  private static PrivateEvaluation.Group estimateWithNoise(
      EvaluationQuery query, HeldOutSum sum, Random random, double noise, double patientSize)
      throws IOException {
    double[] total = new double[query.getLength()];
    sum.computeTotal().addTo(total);
    Arrays.setAll(total, index -> total[index] + noise * random.nextGaussian());
    return query.estimateQuality(total, noise, patientSize).groups().getFirst();
  }
}
