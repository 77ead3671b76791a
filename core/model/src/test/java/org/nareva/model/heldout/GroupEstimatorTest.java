package org.nareva.model.heldout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.model.analysis.NoisedTotal;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.model.heldout.GroupEstimator.Estimate;
import org.nareva.model.heldout.Population.Row;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.RecordSchema;
import org.opentest4j.MultipleFailuresError;

/**
 * Each trial draws 24,000 records, as clusters of patients from a larger pool, and adds noise. The
 * true values are the pool's, from the exact code of {@code model evaluate}. The output has each
 * coverage and margin; {@code -Dnareva.test.scale=10} runs ten times the trials.
 */
class GroupEstimatorTest {
  private static final int SCALE = Integer.getInteger("nareva.test.scale", 1);
  private static final int CLUSTER_SIZE = 120;
  private static final int CLUSTERS_PER_TRIAL = 200;
  private static final int POOL_SIZE = 800 * SCALE;
  private static final int TRIAL_COUNT = 200 * SCALE;

  /** A tenth of the rho of epsilon 3, if all sites take part and two thirds would suffice. */
  private static final double DEVIATION = Math.sqrt(1.5 / (2 * 0.1 * 0.185));

  /** Three binomial deviations below 95%. */
  private static final double MIN_COVERAGE = 0.95 - 3 * Math.sqrt(0.95 * 0.05 / TRIAL_COUNT);

  /** The margins of one statistic, and how many of its intervals contain the true value. */
  private static final class Coverage {
    final DoubleSummaryStatistics margins = new DoubleSummaryStatistics();
    int coveredCount;

    double computeFraction() {
      return (double) coveredCount / margins.getCount();
    }

    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%.3f +/- %.4f", computeFraction(), margins.getAverage());
    }
  }

  private static final class Pool {
    final Population population;
    final RandomGenerator random = new SplittableRandom(1);
    final List<List<List<Row>>> clusters;
    final Evaluation.Report expected;
    final double baselineAuc;

    Pool(Population population) {
      this.population = population;
      clusters =
          Stream.generate(() -> population.drawPatients(random, CLUSTER_SIZE))
              .limit(POOL_SIZE)
              .toList();
      List<List<Row>> patients = clusters.stream().flatMap(List::stream).toList();
      expected = summarizeScores(Population.splitScores(patients, Row::score));
      baselineAuc = summarizeScores(Population.splitScores(patients, Row::baselineScore)).auc();
    }

    Map<String, Coverage> measureCoverage(boolean isPaired, double deviation) {
      var layout = new ScoreLayout(1, 0, isPaired, population.recordLimit, population.expectedRate);
      List<double[]> sums = clusters.stream().map(cluster -> sumPatients(layout, cluster)).toList();
      Map<String, Coverage> coverages = new TreeMap<>();
      for (int trial = 0; trial < TRIAL_COUNT; trial++) {
        double[] total = new double[layout.getLength()];
        Arrays.setAll(total, _ -> random.nextGaussian(0, deviation));
        for (int count = 0; count < CLUSTERS_PER_TRIAL; count++) {
          total = NoisedBlock.addMultiple(total, 1, sums.get(random.nextInt(POOL_SIZE)));
        }
        var group = new GroupEstimator(layout, 0, total, deviation);
        addEstimate(coverages, "auc", group.estimateAuc(0), expected.auc());
        addEstimate(coverages, "mean_risk", group.estimateMeanRisk(0), expected.meanPrediction());
        addEstimate(coverages, "brier_score", group.estimateBrierScore(0), expected.brierScore());
        double rate = (double) expected.positiveCount() / expected.recordCount();
        addEstimate(coverages, "observed_rate", group.estimateObservedRate(), rate);
        double slope = Objects.requireNonNull(expected.calibrationLine()).slope();
        addEstimate(coverages, "slope", group.estimateSlope(0), slope);
        if (isPaired) {
          addEstimate(coverages, "baseline_auc", group.estimateAuc(1), baselineAuc);
          addEstimate(
              coverages, "difference", group.estimateAucDifference(), expected.auc() - baselineAuc);
        }
      }
      System.out.printf(Locale.ROOT, "%s, noise %.2f: %s%n", population, deviation, coverages);
      return coverages;
    }
  }

  @ParameterizedTest
  @EnumSource(names = "VERY_FREQUENT_PATIENTS", mode = EnumSource.Mode.EXCLUDE)
  void intervalsCoverTheTrueValuesWhetherNoiseOrSamplingDominates(Population population) {
    var pool = new Pool(population);
    for (Map<String, Coverage> coverages :
        List.of(
            pool.measureCoverage(/* isPaired= */ false, DEVIATION),
            pool.measureCoverage(/* isPaired= */ true, DEVIATION),
            pool.measureCoverage(/* isPaired= */ true, DEVIATION / 20))) {
      assertThat(coverages).containsKeys("auc", "slope", "mean_risk");
      assertThat(coverages)
          .allSatisfy(
              (name, coverage) -> {
                assertThat(coverage.computeFraction()).as(name).isGreaterThan(MIN_COVERAGE);
                assertThat(coverage.margins.getCount())
                    .as(name)
                    .isGreaterThan(TRIAL_COUNT * 9L / 10);
              });
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TYPICAL", "SKEWED_SCORES", "REPEAT_PATIENTS"})
  void everyAucMarginIsWithinTheTarget(Population population) {
    Coverage auc =
        new Pool(population).measureCoverage(/* isPaired= */ false, DEVIATION).get("auc");

    assertThat(auc.margins.getMax()).isLessThan(0.04);
  }

  @Test
  @ExpectedToFail(
      value = "clipping also bounds a patient's count of omitted records",
      withExceptions = MultipleFailuresError.class)
  void aucIntervalCoversPatientsFarAboveTheRecordLimit() {
    double coveredFraction =
        new Pool(Population.VERY_FREQUENT_PATIENTS)
            .measureCoverage(/* isPaired= */ false, DEVIATION)
            .get("auc")
            .computeFraction();

    assertSoftly(softly -> softly.assertThat(coveredFraction).isGreaterThan(MIN_COVERAGE));
  }

  @ParameterizedTest
  @CsvSource({
    "0.001, -2",
    "0.004, -2",
    "0.02, -2",
    "0.05, 1",
    "0.2, -2",
    "2, -3",
    "15, -22",
    "40, -60",
    "1000, 0",
    "1, 40"
  })
  void aucIntervalCoversWhateverTheScaleOfTheScores(double slope, double intercept) {
    var layout = new ScoreLayout(1, 0, /* isPaired= */ false, 1, 0.1);
    var random = new SplittableRandom(1);
    List<List<Row>> patients =
        Stream.generate(() -> random.nextGaussian())
            .limit(24_000)
            .map(
                value ->
                    List.of(
                        new Row(
                            random.nextDouble() * (1 + Math.exp(3 - 2 * value)) < 1,
                            slope * value + intercept,
                            value)))
            .toList();
    double expected = summarizeScores(Population.splitScores(patients, Row::baselineScore)).auc();
    double[] sum = sumPatients(layout, patients);
    Map<String, Coverage> coverages = new TreeMap<>();

    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      double deviation = trial % 2 == 0 ? DEVIATION : DEVIATION / 20;
      double[] total =
          Arrays.stream(sum).map(value -> random.nextGaussian(value, deviation)).toArray();
      addEstimate(
          coverages,
          "auc",
          new GroupEstimator(layout, 0, total, deviation).estimateAuc(0),
          expected);
    }

    assertThat(coverages.get("auc").computeFraction()).isGreaterThan(MIN_COVERAGE);
  }

  /** The scores are divided between two bins, so half of the pairs tie. */
  @Test
  void requestOfAnEarlierReleaseKeepsItsAucInterval() {
    String text =
        """
        {"models": [{"name": "own", "digest": "0", "value_count": 3, "records": null}],
         "record_limit": 1, "outcome_rate": 0.5, "expected_record_count": 0,
         "includes_training_patients": false""";
    RecordSchema records =
        RecordSchema.fromJson(
            "died",
            null,
            null,
            null,
            null,
            null,
            null,
            RecordSchema.LATEST_ENCODING,
            "id",
            EvaluationSettings.DEFAULT);
    double[] total =
        sumPatients(
            new ScoreLayout(1, 0, /* isPaired= */ false, 1, 0.5),
            IntStream.range(0, 40_000)
                .mapToObj(index -> List.of(new Row(index % 2 == 0, -2, 0)))
                .toList());
    Function<String, Double> estimateUpper =
        suffix ->
            new ModelEvaluation(
                    EvaluationRequest.parse(EvaluationRequest.JSON.readTree(text + suffix + "}")),
                    records)
                .estimateResult(new NoisedTotal(total, 0.01, 8))
                .get("rows")
                .valueStream()
                .filter(row -> row.get("statistic").asString().equals("auc"))
                .findAny()
                .orElseThrow()
                .get("upper")
                .asDouble();

    assertThat(estimateUpper.apply("")).isCloseTo(0.5 + 1.96 / 8, within(0.001));
    assertThat(estimateUpper.apply(", \"estimator\": 2")).isEqualTo(1);
  }

  @Test
  void pairingNarrowsTheIntervalOfTheDifference() {
    Map<String, Coverage> coverages =
        new Pool(Population.REPEAT_PATIENTS).measureCoverage(/* isPaired= */ true, DEVIATION);

    assertThat(coverages.get("difference").margins.getAverage())
        .isLessThan(coverages.get("auc").margins.getAverage());
  }

  @Test
  void groupWithoutRecordsHasNoEstimate() {
    var layout = new ScoreLayout(1, 0, /* isPaired= */ true, 3, 0.1);
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 100; trial++) {
      double[] total = new double[layout.getLength()];
      Arrays.setAll(total, _ -> random.nextGaussian(0, DEVIATION));
      var group = new GroupEstimator(layout, 0, total, DEVIATION);

      assertThat(
              List.of(
                  group.estimateAuc(0),
                  group.estimateSlope(1),
                  group.estimateMeanRisk(0),
                  group.estimateAucDifference()))
          .allMatch(Optional::isEmpty);
    }
  }

  private static void addEstimate(
      Map<String, Coverage> coverages, String name, Optional<Estimate> estimate, double expected) {
    estimate.ifPresent(
        found -> {
          Coverage coverage = coverages.computeIfAbsent(name, _ -> new Coverage());
          coverage.margins.accept(found.margin());
          coverage.coveredCount += Math.abs(found.value() - expected) <= found.margin() ? 1 : 0;
        });
  }

  private static double[] sumPatients(ScoreLayout layout, List<List<Row>> patients) {
    var sum = new ScoreSum(layout);
    for (List<Row> rows : patients) {
      for (Row row : rows) {
        double[] scores = {row.score(), row.baselineScore()};
        sum.addRecord(1, row.isPositive(), Arrays.copyOf(scores, layout.isPaired() ? 2 : 1));
      }
      sum.commitPatient();
    }
    double[] total = new double[layout.getLength()];
    sum.computeTotal().addTo(total);
    return total;
  }

  private static Evaluation.Report summarizeScores(double[][] scores) {
    return Evaluation.summarizeLogits(scores[0], scores[1]);
  }
}
