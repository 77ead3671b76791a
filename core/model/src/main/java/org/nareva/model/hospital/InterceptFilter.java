package org.nareva.model.hospital;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;

/**
 * A Gaussian assumed-density filter for the intercept, in log-odds, at which the model's mean
 * prediction is the observed rate. Not thread-safe.
 *
 * <p>Entry 0 of the state is that intercept. Each other entry is the mean of a numeric column's
 * logarithm. Those features are not centred, so a change in their weights moves the intercept most,
 * and the filter learns their means from that effect. All inputs are public or noised.
 */
final class InterceptFilter {
  /** With the deviation below, 95% of the prior is at rates from 1.3% to 59%. */
  private static final double PRIOR_INTERCEPT = -2;

  private static final double PRIOR_VARIANCE = 1.2 * 1.2;
  private static final double NUMERIC_PRIOR_VARIANCE = 1.5 * 1.5;

  private static final double NUMERIC_PRIOR_MEAN = 1;

  // Beyond these estimates the prior dominates for too long, and the variance is too small.
  private static final double MIN_TYPICAL_INTERCEPT = -2.8;
  private static final double MAX_TYPICAL_NUMERIC_MEAN = 2;

  /** Equally probable standard deviations, in log-odds, of the sites' errors. */
  private static final double[] SITE_DEVIATIONS = {0.125, 0.25, 0.4};

  /** Of the mean response at share 1, because the sites' errors are not exactly normal. */
  private static final double RESPONSE_VARIANCE = 0.003;

  private static final int QUADRATURE_POINTS_PER_DEVIATION = 64;
  private static final int QUADRATURE_DEVIATIONS = 6;
  private static final double MIN_VARIANCE_RATIO = 1e-3;

  private static final String MEAN = "filter_mean";
  private static final String COVARIANCE = "filter_covariance";

  private final int[] indices;
  private final double[] mean;
  private final double[] covariance;

  /** Creates the prior, for the weights at the distinct, positive {@code numericIndices}. */
  InterceptFilter(List<Integer> numericIndices) {
    indices =
        IntStream.concat(IntStream.of(0), numericIndices.stream().mapToInt(Integer::intValue))
            .toArray();
    mean = new double[indices.length];
    covariance = new double[indices.length * indices.length];
    for (int entry = 0; entry < indices.length; entry++) {
      mean[entry] = entry == 0 ? PRIOR_INTERCEPT : NUMERIC_PRIOR_MEAN;
      covariance[getOffset(entry, entry)] = entry == 0 ? PRIOR_VARIANCE : NUMERIC_PRIOR_VARIANCE;
    }
  }

  /** Reads the filter that an earlier step with the same {@code numericIndices} stored. */
  static InterceptFilter readFrom(FloatTensors state, List<Integer> numericIndices)
      throws InvalidTensorFileException {
    var filter = new InterceptFilter(numericIndices);
    MetadataNumbers.parseInto(filter.mean, state, MEAN);
    MetadataNumbers.parseInto(filter.covariance, state, COVARIANCE);
    return filter;
  }

  Map<String, String> toMetadata() {
    return Map.of(
        MEAN, MetadataNumbers.formatArray(mean),
        COVARIANCE, MetadataNumbers.formatArray(covariance));
  }

  double getIntercept() {
    return mean[0];
  }

  double getVariance() {
    return covariance[0];
  }

  /** Returns false if the estimates indicate a rare outcome or a column of large numbers. */
  boolean hasTypicalEstimates() {
    return getIntercept() >= MIN_TYPICAL_INTERCEPT
        && Arrays.stream(mean, 1, mean.length).allMatch(value -> value <= MAX_TYPICAL_NUMERIC_MEAN);
  }

  /** Returns the sum of the variances of the numeric features' means. */
  double sumNumericVariances() {
    double sum = 0;
    for (int entry = 1; entry < mean.length; entry++) {
      sum += covariance[getOffset(entry, entry)];
    }
    return sum;
  }

  /** Conditions on the sites' mean response to {@code query}. Both numbers are in clip norms. */
  void observeResponse(InterceptQuery query, double response, double noiseDeviation) {
    int halfCount = QUADRATURE_DEVIATIONS * QUADRATURE_POINTS_PER_DEVIATION;
    double variance = getVariance();
    double noiseVariance = noiseDeviation * noiseDeviation + query.share() * RESPONSE_VARIANCE;
    double mass = 0;
    double firstMoment = 0;
    double secondMoment = 0;
    for (double siteDeviation : SITE_DEVIATIONS) {
      InterceptQuery meanQuery = query.addVariance(siteDeviation * siteDeviation);
      for (int point = -halfCount; point <= halfCount; point++) {
        double score = (double) point / QUADRATURE_POINTS_PER_DEVIATION;
        double residual = response - meanQuery.computeResponse(score * Math.sqrt(variance));
        double density = StrictMath.exp(-(score * score + residual * residual / noiseVariance) / 2);
        mass += density;
        firstMoment += density * score;
        secondMoment += density * score * score;
      }
    }
    if (mass < Double.MIN_NORMAL) {
      return; // No error explains the response, which is far outside the range of honest sites.
    }
    double meanScore = firstMoment / mass;
    double varianceRatio =
        Math.max(MIN_VARIANCE_RATIO, secondMoment / mass - meanScore * meanScore);
    double[] firstRow = Arrays.copyOf(covariance, mean.length);
    for (int row = 0; row < mean.length; row++) {
      mean[row] += firstRow[row] * meanScore / Math.sqrt(variance);
      for (int column = 0; column < mean.length; column++) {
        covariance[getOffset(row, column)] +=
            firstRow[row] * firstRow[column] * (varianceRatio - 1) / variance;
      }
    }
  }

  /**
   * Moves the intercept against a change in the weights.
   *
   * @param addedVariance of the effect of all weights that the filter does not track
   */
  void applyWeightChange(IntToDoubleFunction changeByIndex, double addedVariance) {
    for (int entry = 1; entry < mean.length; entry++) {
      double change = changeByIndex.applyAsDouble(indices[entry]);
      mean[0] -= change * mean[entry];
      covariance[0] +=
          change * (change * covariance[getOffset(entry, entry)] - 2 * covariance[entry]);
      for (int other = 1; other < mean.length; other++) {
        covariance[other] -= change * covariance[getOffset(entry, other)];
        covariance[getOffset(other, 0)] = covariance[other];
      }
    }
    covariance[0] += addedVariance;
  }

  private int getOffset(int row, int column) {
    return row * mean.length + column;
  }
}
