package org.nareva.model.hospital;

import java.util.Map;
import org.nareva.model.ServerOptimizer;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;

/**
 * The scalars that turn the hospital unit's running sum into weights. The rate multiplies the whole
 * sum and falls as the sum grows (dual averaging), so every version has weights of a useful size
 * with about the same noise.
 *
 * @param roundCount rounds, each counted by the share of the squared clip norm that features had
 * @param pathLength the largest norm that the sum could have without noise
 * @param noiseVariance of each coordinate of the sum
 */
record FeatureProgress(double roundCount, double pathLength, double noiseVariance, double rate) {
  static final FeatureProgress INITIAL = new FeatureProgress(0, 0, 0, 0);

  /** Of each weight, in log-odds. More makes the Brier score worse than a constant's. */
  private static final double MAX_WEIGHT_NOISE = 0.1;

  /** Above this relative noise, the weights shrink in inverse proportion to it. */
  private static final double SHRINKAGE_NOISE = 0.13;

  /** Of the intercept, for each unit of log(1 + the weights' path length). */
  private static final double DRIFT_VARIANCE = 0.1 * 0.1;

  private static final String ROUND_COUNT = "feature_rounds";
  private static final String PATH_LENGTH = "path_length";
  private static final String NOISE_VARIANCE = "noise_variance";
  private static final String RATE = "rate";

  static FeatureProgress readFrom(FloatTensors state) throws InvalidTensorFileException {
    return new FeatureProgress(
        MetadataNumbers.parseNonNegative(state, ROUND_COUNT),
        MetadataNumbers.parseNonNegative(state, PATH_LENGTH),
        MetadataNumbers.parseNonNegative(state, NOISE_VARIANCE),
        MetadataNumbers.parseNonNegative(state, RATE));
  }

  Map<String, String> toMetadata() {
    return Map.of(
        ROUND_COUNT, Double.toString(roundCount),
        PATH_LENGTH, Double.toString(pathLength),
        NOISE_VARIANCE, Double.toString(noiseVariance),
        RATE, Double.toString(rate));
  }

  /**
   * Accounts for a mean update that joins the sum with a factor of {@code sqrt(featureShare)}.
   *
   * @param updateNorm the largest norm of the mean update
   * @param noiseDeviation of each of its coordinates, as a fraction of {@code updateNorm}
   */
  FeatureProgress addRound(
      double featureShare,
      double updateNorm,
      double noiseDeviation,
      double serverRate,
      long plannedRounds) {
    double noise = updateNorm * noiseDeviation;
    double nextCount = roundCount + featureShare;
    double nextLength = pathLength + featureShare * updateNorm;
    double nextVariance = noiseVariance + featureShare * noise * noise;
    double scheduledRate =
        Math.min(
            Math.max(ServerOptimizer.MAX_DEFAULT_RATE, serverRate),
            serverRate * Math.sqrt(plannedRounds / nextCount));
    double maxRate =
        MAX_WEIGHT_NOISE
            * Math.min(1 / Math.sqrt(nextVariance), SHRINKAGE_NOISE * nextLength / nextVariance);
    return new FeatureProgress(
        nextCount, nextLength, nextVariance, Math.min(scheduledRate, maxRate));
  }

  /** Returns the noise in each coordinate of the sum, as a fraction of {@link #pathLength}. */
  double computeRelativeNoise() {
    return pathLength == 0 ? Double.POSITIVE_INFINITY : Math.sqrt(noiseVariance) / pathLength;
  }

  /** Returns the largest norm that the weights could have without noise. */
  double computeWeightLength() {
    return rate * pathLength;
  }

  /** The non-negative garrote: zero within one noise deviation, and little bias far from it. */
  float computeWeight(double sum) {
    double threshold = noiseVariance + Float.MIN_NORMAL;
    return (float) (rate * (sum - sum * (threshold / Math.max(sum * sum, threshold))));
  }

  /**
   * Returns the variance of the change in the mean log-odds from this state to {@code next}.
   *
   * @param squaredMeanNorm the sum of the features' squared means, where they are unknown
   */
  double computeShiftVariance(FeatureProgress next, double squaredMeanNorm) {
    double weightVariance =
        next.rate * next.rate * (next.noiseVariance - noiseVariance)
            + (next.rate - rate) * (next.rate - rate) * noiseVariance;
    double lengthChange =
        Math.max(
            next.rate * (next.pathLength - pathLength), Math.abs(next.rate - rate) * pathLength);
    return squaredMeanNorm * weightVariance
        + DRIFT_VARIANCE * lengthChange / (1 + next.rate * next.pathLength);
  }
}
