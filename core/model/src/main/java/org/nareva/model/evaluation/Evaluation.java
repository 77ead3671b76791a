package org.nareva.model.evaluation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.nareva.model.fitting.LogisticObjective;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.records.RecordSource;
import org.nareva.tensors.Dimensions;
import org.nareva.tensors.FloatTensors;

/** Scores records with a model. */
public final class Evaluation {
  /** Of a two-sided 95% interval. */
  public static final double NORMAL_QUANTILE = 1.96;

  /** Below this count of either outcome, the intervals of AUC and slope are far too narrow. */
  private static final int MIN_OUTCOME_COUNT = 10;

  private static final int BIN_COUNT = 10;

  /** The records whose predicted probability is in [lowerBound, upperBound). */
  public record CalibrationBin(
      double lowerBound,
      double upperBound,
      int recordCount,
      double meanPrediction,
      double positiveRate) {}

  /**
   * The quality of a model on labelled records.
   *
   * @param auc area under the ROC curve, ties counting half; NaN unless both labels occur
   * @param aucMargin half the width of DeLong's 95% interval; null with fewer than 10 records of
   *     either outcome. All margins take the records as independent.
   * @param logLoss mean negative log-likelihood; NaN without records
   * @param brierScore mean squared error of the predictions
   * @param constantBrierScore that of predicting the observed rate for every record
   * @param calibrationLine null if the predictions are constant or separate the outcomes
   * @param calibration the non-empty bins, of ten with equal widths
   */
  public record Report(
      int recordCount,
      int positiveCount,
      double auc,
      @Nullable Double aucMargin,
      double logLoss,
      double meanPrediction,
      double brierScore,
      double brierScoreMargin,
      double constantBrierScore,
      @Nullable CalibrationLine calibrationLine,
      List<CalibrationBin> calibration) {}

  private final float[] weights;
  private final DoubleStream.Builder positiveLogits = DoubleStream.builder();
  private final DoubleStream.Builder negativeLogits = DoubleStream.builder();
  private double @Nullable [][] sortedLogits;

  public Evaluation(float[] weights) {
    this.weights = weights;
  }

  public void addRecord(EncodedRecord record) {
    addLogit(record.isPositive(), record.computeLogit(weights));
  }

  /** Adds a record that another program has scored. */
  public void addLogit(boolean isPositive, double logit) {
    (isPositive ? positiveLogits : negativeLogits).add(logit);
  }

  /** Returns {@link Report#auc}. */
  public static double computeAuc(float[] weights, RecordSource records) throws IOException {
    return createReport(weights, records).auc();
  }

  /** Summarizes the added records. No record may be added afterwards. */
  public Report createReport() {
    return summarizeLogits(getLogits()[0], getLogits()[1]);
  }

  /** As {@link #createReport}, but fits only the intercept of the calibration line. */
  public CalibrationLine fitIntercept() {
    return CalibrationLine.fitIntercept(getLogits()[0], getLogits()[1]);
  }

  private double[][] getLogits() {
    if (sortedLogits == null) {
      sortedLogits =
          new double[][] {
            positiveLogits.build().sorted().toArray(), negativeLogits.build().sorted().toArray()
          };
    }
    return sortedLogits;
  }

  /** Evaluates {@code weights} in one pass, keeping one score for each record in memory. */
  public static Report createReport(float[] weights, RecordSource records) throws IOException {
    Dimensions.requireMatch(weights, records.getDimension());
    var evaluation = new Evaluation(weights);
    records.forEach(evaluation::addRecord);
    return evaluation.createReport();
  }

  /**
   * Returns the AUC of {@code model} on {@linkplain FeatureMap#createRaw raw} or synthetic records.
   */
  public static double computeAuc(
      FloatTensors model, @Nullable RecordSchema schema, RecordSource raw) throws IOException {
    return computeAuc(model.values(), FeatureMap.fromModel(model, schema).convertSource(raw));
  }

  /** Summarizes the logits of the positive and negative records, each in ascending order. */
  public static Report summarizeLogits(double[] positives, double[] negatives) {
    int recordCount = positives.length + negatives.length;
    double lossSum =
        Arrays.stream(positives).map(logit -> LogisticObjective.computeLoss(logit, true)).sum()
            + Arrays.stream(negatives)
                .map(logit -> LogisticObjective.computeLoss(logit, false))
                .sum();
    double predictionSum =
        DoubleStream.concat(Arrays.stream(positives), Arrays.stream(negatives))
            .map(EncodedRecord::computeProbability)
            .sum();
    double[] squaredErrors =
        DoubleStream.concat(Arrays.stream(positives).map(logit -> -logit), Arrays.stream(negatives))
            .map(EncodedRecord::computeProbability)
            .map(error -> error * error)
            .toArray();
    double[] positiveRanks = computeRanks(positives, negatives);
    double aucVariance =
        computeVarianceOfMean(positiveRanks) / negatives.length / negatives.length
            + computeVarianceOfMean(computeRanks(negatives, positives))
                / positives.length
                / positives.length;
    return new Report(
        recordCount,
        positives.length,
        Arrays.stream(positiveRanks).sum() / ((double) positives.length * negatives.length),
        Math.min(positives.length, negatives.length) < MIN_OUTCOME_COUNT
            ? null
            : NORMAL_QUANTILE * Math.sqrt(aucVariance),
        lossSum / recordCount,
        predictionSum / recordCount,
        Arrays.stream(squaredErrors).sum() / recordCount,
        NORMAL_QUANTILE * Math.sqrt(computeVarianceOfMean(squaredErrors)),
        (double) positives.length * negatives.length / recordCount / recordCount,
        CalibrationLine.fitLine(positives, negatives).orElse(null),
        createBins(positives, negatives));
  }

  /** Returns how many of {@code others} are below each of {@code logits}, ties counting half. */
  private static double[] computeRanks(double[] logits, double[] others) {
    double[] ranks = new double[logits.length];
    int belowCount = 0;
    int belowOrEqualCount = 0;
    for (int i = 0; i < logits.length; i++) {
      while (belowCount < others.length && others[belowCount] < logits[i]) {
        belowCount++;
      }
      while (belowOrEqualCount < others.length && others[belowOrEqualCount] <= logits[i]) {
        belowOrEqualCount++;
      }
      ranks[i] = ((double) belowCount + belowOrEqualCount) / 2;
    }
    return ranks;
  }

  public static double computeVarianceOfMean(double[] values) {
    double mean = Arrays.stream(values).sum() / values.length;
    return Arrays.stream(values).map(value -> (value - mean) * (value - mean)).sum()
        / Math.max(1, values.length - 1)
        / values.length;
  }

  private static List<CalibrationBin> createBins(double[] positives, double[] negatives) {
    double[] predictionSums = new double[BIN_COUNT];
    int[] positiveCounts = countByBin(positives, predictionSums);
    int[] negativeCounts = countByBin(negatives, predictionSums);
    List<CalibrationBin> bins = new ArrayList<>();
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      int count = positiveCounts[bin] + negativeCounts[bin];
      if (count > 0) {
        bins.add(
            new CalibrationBin(
                (double) bin / BIN_COUNT,
                (bin + 1.0) / BIN_COUNT,
                count,
                predictionSums[bin] / count,
                (double) positiveCounts[bin] / count));
      }
    }
    return List.copyOf(bins);
  }

  /** Returns each bin's record count, and adds its predictions to {@code predictionSums}. */
  private static int[] countByBin(double[] logits, double[] predictionSums) {
    int[] counts = new int[BIN_COUNT];
    for (double logit : logits) {
      double probability = EncodedRecord.computeProbability(logit);
      int bin = Math.min(BIN_COUNT - 1, (int) (probability * BIN_COUNT));
      counts[bin]++;
      predictionSums[bin] += probability;
    }
    return counts;
  }
}
