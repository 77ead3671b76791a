package org.nareva.model.heldout;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.nareva.model.heldout.GroupEstimator.Estimate;
import org.nareva.records.EvaluationSettings;

/** Forecasts an evaluation's margins by estimating from generated totals, with the same noise. */
final class IntervalForecast {
  private static final List<Long> EXAMPLE_RECORD_COUNTS = List.of(5_000L, 25_000L, 100_000L);
  private static final int MIN_SAMPLE_SIZE = 5_000;
  private static final int DRAW_COUNT = 9;

  /** Of each label's log-odds. A calibrated model then has an AUC of 0.69. */
  private static final double SCORE_DEVIATION = 0.7;

  private static final double BASELINE_DEVIATION = 0.3;

  private final ScoreLayout layout;
  private final double deviation;
  private final Random random = new Random(0);

  /** The mean total of one record, which is in the overall group and in the first subgroup. */
  private final double[] recordTotal;

  private IntervalForecast(ScoreLayout layout, double deviation) {
    this.layout = layout;
    this.deviation = deviation;
    recordTotal = new double[layout.getLength()];
    for (boolean isPositive : new boolean[] {false, true}) {
      addLabel(isPositive);
    }
  }

  /** Takes a column's subgroups as equally large. {@code recordCount} is 0 if it is unknown. */
  static List<List<String>> createTable(
      ScoreLayout layout, EvaluationSettings settings, long recordCount, double deviation) {
    var forecast = new IntervalForecast(layout, deviation);
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        new ArrayList<>(List.of("GROUP", "IF RECORDS", "IF RATE", "AUC", "MEAN RISK", "SLOPE")));
    if (layout.isPaired()) {
      rows.getFirst().add("AUC DIFFERENCE");
    }
    for (long count : recordCount == 0 ? EXAMPLE_RECORD_COUNTS : List.of(recordCount)) {
      rows.add(forecast.createRow(EvaluationResult.ALL_GROUP, 0, count));
      settings
          .subgroups()
          .forEach(
              (column, values) -> {
                if (!values.isEmpty()) {
                  rows.add(
                      forecast.createRow("each " + column, 1, count / Math.max(2, values.size())));
                }
              });
    }
    return rows;
  }

  private void addLabel(boolean isPositive) {
    double rate = layout.outcomeRate();
    double meanLogit =
        Math.log(rate / (1 - rate)) + SCORE_DEVIATION * SCORE_DEVIATION * (isPositive ? 0.5 : -0.5);
    double meanSize = 1 + (layout.recordLimit() - 1) / EvaluationRequest.LIMIT_PER_RECORD;
    var sum = new ScoreSum(layout);
    int recordCount = 0;
    while (recordCount < MIN_SAMPLE_SIZE) {
      int size = (int) (meanSize + random.nextDouble());
      for (int record = 0; record < size; record++) {
        double[] logits = new double[layout.isPaired() ? 2 : 1];
        double logit = random.nextGaussian(meanLogit, SCORE_DEVIATION);
        Arrays.setAll(logits, model -> logit + model * random.nextGaussian(0, BASELINE_DEVIATION));
        sum.addRecord(layout.groupCount() == 1 ? 0b1 : 0b11, isPositive, logits);
      }
      sum.commitPatient();
      recordCount += size;
    }
    double[] total = new double[recordTotal.length];
    sum.computeTotal().addTo(total);
    for (int index = 0; index < total.length; index++) {
      recordTotal[index] += total[index] * (isPositive ? rate : 1 - rate) / recordCount;
    }
  }

  private List<String> createRow(String name, int group, long recordCount) {
    List<GroupEstimator> draws =
        IntStream.range(0, DRAW_COUNT)
            .mapToObj(
                _ ->
                    Arrays.stream(recordTotal)
                        .map(value -> random.nextGaussian(recordCount * value, deviation))
                        .toArray())
            .map(total -> new GroupEstimator(layout, group, total, deviation))
            .toList();
    List<String> row =
        new ArrayList<>(
            List.of(
                name,
                Long.toString(recordCount),
                String.format(Locale.ROOT, "%.3f", layout.outcomeRate()),
                formatMedian(draws, draw -> draw.estimateAuc(0)),
                formatMedian(draws, draw -> draw.estimateMeanRisk(0)),
                formatMedian(draws, draw -> draw.estimateSlope(0))));
    if (layout.isPaired()) {
      row.add(formatMedian(draws, GroupEstimator::estimateAucDifference));
    }
    return row;
  }

  private static String formatMedian(
      List<GroupEstimator> draws, Function<GroupEstimator, Optional<Estimate>> estimator) {
    double median =
        draws.stream()
            .map(estimator)
            .mapToDouble(found -> found.map(Estimate::margin).orElse(Double.POSITIVE_INFINITY))
            .sorted()
            .toArray()[DRAW_COUNT / 2];
    return Double.isFinite(median) ? String.format(Locale.ROOT, "+/- %.3f", median) : "too noisy";
  }
}
