package org.nareva.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.model.PrivateEvaluation.Estimate;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.PatientSum;
import org.nareva.privacy.Query;

class EvaluationQueryTest {
  private static final int DIMENSION = 100;
  private static final int TRIAL_COUNT = 400;
  private static final EvaluationSettings SETTINGS = new EvaluationSettings(0.5, Map.of());
  private static final Calibration CALIBRATION =
      Calibration.compute(Query.PATIENT_STATISTICS, DIMENSION, 8, 8, 1L << 33);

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
      PrivateEvaluation.Group group = evaluateSample(random, noise);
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

  @Test
  void tooMuchNoiseGivesNoEstimateAndIsPredicted() throws IOException {
    var statistics = new FeatureStatistics(625, 1, 0.2f, 1, new int[0], new float[0], new float[0]);
    var query = new EvaluationQuery(SETTINGS);

    assertThat(evaluateSample(new Random(1), 20).auc()).isNull();
    assertThat(query.isInformative(statistics, 8, 20)).isFalse();
    assertThat(query.isInformative(statistics, 8, 3)).isTrue();
  }

  @Test
  void heldOutPatientsEnterNeitherGradientsNorStatistics(@TempDir Path directory)
      throws IOException {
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
    var statistics = new FeatureStatistics(625, 1, 0.2f, 1, new int[0], new float[0], new float[0]);
    var model =
        new FloatTensors(
            ModelFile.createLayout(DIMENSION), new float[DIMENSION], statistics.toMetadata());
    List<Integer> indices = new ArrayList<>();
    try (var records = EncodedRecords.encodeFile(source, directory, /* groupedByPatient= */ true)) {
      for (Query query : List.of(Query.PATIENT_GRADIENT, Query.PATIENT_STATISTICS)) {
        Calibration calibration = Calibration.compute(query, DIMENSION, 8, 8, 1L << 33);
        new PatientTrainer(records, schema)
            .computeSum(model, calibration)
            .roundValues(
                calibration,
                (index, value) -> {
                  if (value != 0) {
                    indices.add(index);
                  }
                });
      }
    }

    assertThat(indices).hasSize(3).allMatch(index -> index >= DIMENSION + 2);
  }

  private static double drawLogit(Random random, boolean positive) {
    return random.nextGaussian() + (positive ? 0.5 : -0.5) - Math.log(4);
  }

  private static PrivateEvaluation.Group evaluateSample(Random random, double noise)
      throws IOException {
    var query = new EvaluationQuery(SETTINGS);
    var sum =
        new PatientSum(IntStream.range(0, query.getLength()).toArray(), new int[0], new double[0]);
    var record = new EncodedRecord(1);
    record.setEvaluationGroups(1);
    for (int patient = 0; patient < 5000; patient++) {
      record.setPositive(random.nextInt(5) == 0);
      query.addRecord(record, drawLogit(random, record.isPositive()), sum, 0);
      sum.commitPatient();
    }
    double[] total = new double[query.getLength()];
    sum.computeTotal()
        .roundValues(
            CALIBRATION,
            (index, value) ->
                total[index] =
                    (double) value / CALIBRATION.getGrid() + noise * random.nextGaussian());
    return query.estimateQuality(total, noise).groups().getFirst();
  }
}
