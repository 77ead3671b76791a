package org.nareva.model.patient;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.model.evaluation.PrivateEvaluation.Estimate;
import org.nareva.records.EncodedRecord;
import org.nareva.records.EvaluationSettings;

/**
 * The coordinates that held-out patients fill in each round. They add nothing else, so the
 * evaluation needs no budget of its own. Each group has a histogram of scores for each label, the
 * sum of its predictions, and the sum of their squared errors. Each group's totals of the
 * {@linkplain HeldOutSum excess} follow those histograms.
 */
public final class EvaluationQuery {
  /** In log-odds. They are fixed, because a supplied model comes without a base rate. */
  private static final double[] BIN_BOUNDS = {
    -7, -6, -5, -4.5, -4, -3.5, -3, -2.7, -2.4, -2.1, -1.8, -1.5, -1, -0.5, 0, 1, 2
  };

  private static final int BIN_COUNT = BIN_BOUNDS.length + 1;
  private static final int PREDICTION_SUM = 2 * BIN_COUNT;
  private static final int SQUARED_ERROR_SUM = PREDICTION_SUM + 1;
  private static final int GROUP_LENGTH = SQUARED_ERROR_SUM + 1;

  // A group's totals: the records of each label, the predictions and the squared errors.
  private static final int NEGATIVES = 0;
  private static final int POSITIVES = 1;
  private static final int PREDICTIONS = 2;
  private static final int SQUARED_ERRORS = 3;
  private static final int TOTAL_COUNT = 4;

  /** The unit of the excess, in the histograms' units. It holds about 6 times the record limit. */
  private static final double EXCESS_SCALE = 8;

  /** Below this patient size too few patients are clipped to outweigh the noise of the excess. */
  private static final double MIN_EXCESS_PATIENT_SIZE = 1.5;

  /** The record limit until the patient size is measured, and in mechanisms 3 to 5. */
  public static final int MIN_RECORD_LIMIT = 4;

  /**
   * A limit of k times the patient size omits at most 1 / (4 k) of the records, whatever the
   * distribution of the patients' record counts.
   */
  private static final double RECORD_LIMIT_FACTOR = 2;

  /** In noise deviations. Below it, a ratio is too far from Gaussian for its interval. */
  private static final double MIN_DENOMINATOR = 5;

  private static final double MAX_MARGIN = 0.1;

  /** Keeps residuals far from subnormal numbers, with which a model could slow a site down. */
  private static final double MAX_LOGIT = 30;

  private final EvaluationSettings settings;
  private final List<String> groupNames;

  /** Clipping limits a patient who matches each subgroup column to this count in one bin. */
  private final int recordLimit;

  private final double clipNorm;

  public EvaluationQuery(EvaluationSettings settings) {
    this(settings, MIN_RECORD_LIMIT);
  }

  private EvaluationQuery(EvaluationSettings settings, int recordLimit) {
    this.settings = settings;
    this.recordLimit = recordLimit;
    groupNames = settings.listGroupNames();
    clipNorm = recordLimit * Math.sqrt(1.0 + settings.subgroups().size());
  }

  /** Returns the query of a round whose model has the public {@code patientSize}. */
  EvaluationQuery withPatientSize(double patientSize) {
    return new EvaluationQuery(
        settings, Math.max(MIN_RECORD_LIMIT, (int) Math.ceil(RECORD_LIMIT_FACTOR * patientSize)));
  }

  /** Gives the same bits on every JVM, as the proof of sensitivity and audits require. */
  public static double computeProbability(double logit) {
    return 1 / (1 + StrictMath.exp(-Math.clamp(logit, -MAX_LOGIT, MAX_LOGIT)));
  }

  int getLength() {
    return groupNames.size() * (GROUP_LENGTH + TOTAL_COUNT);
  }

  /** Returns the length without the excess, which mechanisms 3 to 5 did not have. */
  public int getHistogramLength() {
    return groupNames.size() * GROUP_LENGTH;
  }

  /** Adds a held-out record to a patient's {@code histograms}. */
  void addRecord(EncodedRecord record, double logit, double[] histograms) {
    int position = Arrays.binarySearch(BIN_BOUNDS, logit);
    int bin = position < 0 ? ~position : position + 1;
    double probability = computeProbability(logit);
    double error = record.isPositive() ? 1 - probability : probability;
    for (int groups = record.getEvaluationGroups(); groups != 0; groups &= groups - 1) {
      int start = GROUP_LENGTH * Integer.numberOfTrailingZeros(groups);
      histograms[start + (record.isPositive() ? BIN_COUNT : 0) + bin] += 1 / clipNorm;
      histograms[start + PREDICTION_SUM] += probability / clipNorm;
      histograms[start + SQUARED_ERROR_SUM] += error * error / clipNorm;
    }
  }

  /** Returns each group's totals of {@code histograms}, in the unit of the excess. */
  double[] computeExcessTotals(double[] histograms) {
    double[] totals = new double[groupNames.size() * TOTAL_COUNT];
    for (int group = 0; group < groupNames.size(); group++) {
      double[] groupTotals = computeTotals(histograms, group * GROUP_LENGTH);
      for (int offset = 0; offset < TOTAL_COUNT; offset++) {
        totals[group * TOTAL_COUNT + offset] = groupTotals[offset] / EXCESS_SCALE;
      }
    }
    return totals;
  }

  private static double[] computeTotals(double[] histograms, int start) {
    return new double[] {
      sumBins(histograms, start),
      sumBins(histograms, start + BIN_COUNT),
      histograms[start + PREDICTION_SUM],
      histograms[start + SQUARED_ERROR_SUM]
    };
  }

  /** Predicts whether a round with {@code noise}, in clip norms, would give the overall AUC. */
  public boolean isInformative(double trainingRecordCount, double baseRate, double noise) {
    double heldOutFraction = settings.heldOutFraction();
    double recordCount = trainingRecordCount * heldOutFraction / (1 - heldOutFraction);
    double minorityCount = recordCount * Math.min(baseRate, 1 - baseRate);
    return Evaluation.NORMAL_QUANTILE * clipNorm * noise * Math.sqrt(BIN_COUNT / 2.0)
        <= MAX_MARGIN * minorityCount;
  }

  /**
   * As {@link #estimateFromHistograms}, but the means include the excess.
   *
   * @param patientSize the mean, over records, of their patient's record count. It bounds the
   *     factor by which a patient's correlated records raise the sampling variance.
   */
  PrivateEvaluation estimateQuality(double[] sums, double noise, double patientSize) {
    if (patientSize < MIN_EXCESS_PATIENT_SIZE) {
      return new PrivateEvaluation(
          0, estimateFromHistograms(sums, noise, /* isMechanism3= */ false).groups(), recordLimit);
    }
    double variance = clipNorm * clipNorm * noise * noise;
    List<PrivateEvaluation.Group> groups = new ArrayList<>();
    for (String name : groupNames) {
      int start = getHistogramLength() + groups.size() * TOTAL_COUNT;
      double[] excess =
          Arrays.stream(sums, start, start + TOTAL_COUNT)
              .map(sum -> EXCESS_SCALE * clipNorm * sum)
              .toArray();
      groups.add(
          estimateWithExcess(
              name, extractCounts(sums, groups.size()), excess, variance, patientSize));
    }
    return new PrivateEvaluation(0, groups, recordLimit);
  }

  /**
   * This query's total {@code sums} and its deviation {@code noise} are in clip norms. Takes the
   * records as independent, and ignores the excess.
   *
   * @param isMechanism3 reproduces a stored version, whose AUC margin covers only calibration
   *     slopes from 0 to 2
   */
  public PrivateEvaluation estimateFromHistograms(
      double[] sums, double noise, boolean isMechanism3) {
    List<PrivateEvaluation.Group> groups = new ArrayList<>();
    for (String name : groupNames) {
      double[] counts = extractCounts(sums, groups.size());
      groups.add(estimateGroup(name, counts, clipNorm * clipNorm * noise * noise, isMechanism3));
    }
    return new PrivateEvaluation(0, groups);
  }

  private double[] extractCounts(double[] sums, int group) {
    return Arrays.stream(sums, group * GROUP_LENGTH, (group + 1) * GROUP_LENGTH)
        .map(sum -> clipNorm * sum)
        .toArray();
  }

  /** The excess has no scores, so the AUC and the curve are those of the clipped histograms. */
  private static PrivateEvaluation.Group estimateWithExcess(
      String name, double[] counts, double[] excess, double variance, double patientSize) {
    double[] clipped = computeTotals(counts, 0);
    double[] totals = new double[TOTAL_COUNT];
    Arrays.setAll(totals, offset -> clipped[offset] + excess[offset]);
    double count = totals[NEGATIVES] + totals[POSITIVES];
    double excessVariance = EXCESS_SCALE * EXCESS_SCALE * variance;
    double labelVariance = BIN_COUNT * variance + excessVariance;
    double sumVariance = variance + excessVariance;
    // In units of patientSize records, the sampling variance is at most that of independent ones.
    double[] effectiveCounts = Arrays.stream(counts).map(value -> value / patientSize).toArray();
    double squaredSize = patientSize * patientSize;
    PrivateEvaluation.Group binned =
        estimateGroup(name, effectiveCounts, variance / squaredSize, /* isMechanism3= */ false);
    return new PrivateEvaluation.Group(
        name,
        Math.max(0, Math.round(count)),
        binned.auc(),
        estimateRatio(totals[SQUARED_ERRORS], count, sumVariance, 2 * labelVariance, patientSize),
        estimateRatio(totals[PREDICTIONS], count, sumVariance, 2 * labelVariance, patientSize),
        estimateRate(
            totals[POSITIVES] / patientSize,
            totals[NEGATIVES] / patientSize,
            labelVariance / squaredSize),
        binned.calibration());
  }

  /** As {@link #estimateMean}, with separate noise variances and correlated records. */
  private static @Nullable Estimate estimateRatio(
      double sum, double count, double sumVariance, double countVariance, double patientSize) {
    double mean = Math.clamp(sum / count, 0, 1);
    double noiseVariance = sumVariance + countVariance * mean * mean;
    return isMeasurable(count, countVariance)
        ? createEstimate(mean, (patientSize * mean * (1 - mean) + noiseVariance / count) / count, 0)
        : null;
  }

  /** {@code variance} is that of the noise in each of {@code counts}. */
  private static PrivateEvaluation.Group estimateGroup(
      String name, double[] counts, double variance, boolean isMechanism3) {
    double negativeCount = sumBins(counts, 0);
    double positiveCount = sumBins(counts, BIN_COUNT);
    double count = negativeCount + positiveCount;
    List<PrivateEvaluation.Bin> bins = new ArrayList<>();
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      Estimate rate = estimateRate(counts[BIN_COUNT + bin], counts[bin], variance);
      if (rate != null) {
        bins.add(
            new PrivateEvaluation.Bin(
                bin == 0 ? 0 : (float) computeProbability(BIN_BOUNDS[bin - 1]),
                bin == BIN_COUNT - 1 ? 1 : (float) computeProbability(BIN_BOUNDS[bin]),
                rate));
      }
    }
    return new PrivateEvaluation.Group(
        name,
        Math.max(0, Math.round(count)),
        estimateAuc(counts, negativeCount, positiveCount, variance, isMechanism3),
        estimateMean(counts[SQUARED_ERROR_SUM], count, variance),
        estimateMean(counts[PREDICTION_SUM], count, variance),
        estimateRate(positiveCount, negativeCount, BIN_COUNT * variance),
        bins);
  }

  /**
   * Two records in one bin of width w are ordered correctly with probability 1/2 + w/12 at a
   * calibration slope of 1. The margin grows by that correction, which covers slopes from 0 to 2,
   * or by as much as the steepest slope that the counts allow.
   */
  private static @Nullable Estimate estimateAuc(
      double[] counts,
      double negativeCount,
      double positiveCount,
      double variance,
      boolean isMechanism3) {
    // The probability that a pair is ordered correctly, given its negative or its positive's bin.
    double[] conditionalAucs = new double[2 * BIN_COUNT];
    double negativesBelow = 0;
    double positivesBelow = 0;
    double auc = 0;
    double correction = 0;
    double unboundedTies = 0;
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      double negatives = counts[bin] / negativeCount;
      double positives = counts[BIN_COUNT + bin] / positiveCount;
      conditionalAucs[bin] = 1 - positivesBelow - positives / 2;
      conditionalAucs[BIN_COUNT + bin] = negativesBelow + negatives / 2;
      auc += positives * conditionalAucs[BIN_COUNT + bin];
      if (bin == 0 || bin == BIN_COUNT - 1) {
        unboundedTies += positives * negatives;
      } else {
        correction += positives * negatives * (BIN_BOUNDS[bin] - BIN_BOUNDS[bin - 1]) / 12;
      }
      negativesBelow += negatives;
      positivesBelow += positives;
    }
    double aucVariance = 0;
    for (int cell = 0; cell < 2 * BIN_COUNT; cell++) {
      double derivative =
          (conditionalAucs[cell] - auc) / (cell < BIN_COUNT ? negativeCount : positiveCount);
      aucVariance += derivative * derivative * (variance + Math.max(0, counts[cell]));
    }
    double maxBias = Math.abs(correction);
    if (!isMechanism3) {
      for (int sign : new int[] {1, -1}) {
        double excess =
            boundOrderedTies(counts, boundSlope(counts, variance, sign))
                / (negativeCount * positiveCount);
        maxBias = Math.max(maxBias, excess - sign * correction);
      }
    }
    return isMeasurable(Math.min(negativeCount, positiveCount), BIN_COUNT * variance)
        ? createEstimate(auc + correction, aucVariance, maxBias + Math.abs(unboundedTies) / 2)
        : null;
  }

  /**
   * Bounds by how many the correctly ordered pairs within the bounded bins exceed half. They are
   * most if every score is at a bound of its bin.
   */
  private static double boundOrderedTies(double[] counts, double maxSlope) {
    double pairCount = 0;
    for (int bin = 1; bin < BIN_COUNT - 1; bin++) {
      double logOddsRange = maxSlope * (BIN_BOUNDS[bin] - BIN_BOUNDS[bin - 1]);
      pairCount += counts[bin] * counts[BIN_COUNT + bin] * StrictMath.tanh(logOddsRange / 4) / 2;
    }
    return pairCount;
  }

  /**
   * Returns an upper confidence limit, at least 0, of {@code sign} times the calibration slope. It
   * is infinite unless two bins with a gap between them have measurable odds.
   */
  private static double boundSlope(double[] counts, double variance, int sign) {
    double limit = Double.POSITIVE_INFINITY;
    for (int lower = 0; lower < BIN_COUNT; lower++) {
      for (int upper = lower + 2; upper < BIN_COUNT; upper++) {
        double[] cells = {
          counts[BIN_COUNT + upper], counts[lower], counts[BIN_COUNT + lower], counts[upper]
        };
        if (Arrays.stream(cells).allMatch(count -> isMeasurable(count, variance))) {
          double logVariance = 0;
          for (double count : cells) {
            logVariance += (count + variance) / (count * count);
          }
          double maxLogOddsRatio =
              sign * StrictMath.log(cells[0] * cells[1] / (cells[2] * cells[3]))
                  + Evaluation.NORMAL_QUANTILE * Math.sqrt(logVariance);
          limit = Math.min(limit, maxLogOddsRatio / (BIN_BOUNDS[upper - 1] - BIN_BOUNDS[lower]));
        }
      }
    }
    return Math.max(0, limit);
  }

  private static @Nullable Estimate estimateRate(
      double positives, double negatives, double variance) {
    double count = positives + negatives;
    double rate = Math.clamp(positives / count, 0, 1);
    double noiseVariance = variance * (rate * rate + (1 - rate) * (1 - rate));
    return isMeasurable(count, 2 * variance)
        ? createEstimate(rate, (rate * (1 - rate) + noiseVariance / count) / count, 0)
        : null;
  }

  /** The terms of {@code sum} are in [0, 1], which bounds their variance. */
  private static @Nullable Estimate estimateMean(double sum, double count, double variance) {
    double mean = Math.clamp(sum / count, 0, 1);
    double noiseVariance = variance * (1 + BIN_COUNT * mean * mean);
    return isMeasurable(count, BIN_COUNT * variance)
        ? createEstimate(mean, (mean * (1 - mean) + noiseVariance / count) / count, 0)
        : null;
  }

  private static boolean isMeasurable(double count, double variance) {
    return count >= MIN_DENOMINATOR * Math.sqrt(variance + Math.max(0, count));
  }

  private static @Nullable Estimate createEstimate(double value, double variance, double maxBias) {
    double margin = Evaluation.NORMAL_QUANTILE * Math.sqrt(variance) + maxBias;
    return margin <= MAX_MARGIN
        ? new Estimate((float) Math.clamp(value, 0, 1), (float) margin)
        : null;
  }

  /** Unlike a stream's sum, this has a specified order. */
  private static double sumBins(double[] counts, int start) {
    double sum = 0;
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      sum += counts[start + bin];
    }
    return sum;
  }
}
