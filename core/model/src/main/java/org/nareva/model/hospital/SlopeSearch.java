package org.nareva.model.hospital;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;

/**
 * Corrects the calibration slope of a plan's last version. {@link FeatureProgress} limits the
 * weights' noise by shrinking all of them, by a factor that only the records can show. So the last
 * rounds fix the features, bisect for that factor with {@link SlopeQuery}, multiply the weights by
 * it, and estimate the intercept again. journal/hospital-slope.md derives the constants.
 *
 * @param gain multiplies the features' weights; 1 unless the phase is {@link Phase#APPLIED}
 * @param posterior unnormalized, over a grid of the slope's logarithm
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared; the array is not modified.
record SlopeSearch(Phase phase, double gain, double[] posterior) {
  enum Phase {
    /** The features are being trained. */
    IDLE,
    /** The features are fixed, and sites answer a {@link SlopeQuery}. */
    SEARCHING,
    /** The features are fixed, and sites answer an {@link InterceptQuery} of share 1. */
    APPLIED
  }

  static final SlopeSearch IDLE = new SlopeSearch(Phase.IDLE, 1, new double[0]);

  private static final String GAIN = "slope_gain";
  private static final String POSTERIOR = "slope_posterior";

  private static final int GRID_SIZE = 64;
  private static final double MIN_LOG_SLOPE = -0.7;
  private static final double GRID_STEP = 0.05;
  private static final double PRIOR_MEAN = 0.3;
  private static final double PRIOR_SCALE = 0.6;

  /** Equally probable standard deviations of the logarithm of the sites' own slopes. */
  private static final double[] SITE_DEVIATIONS = {0.08, 0.2, 0.5};

  private static final double RESPONSE_VARIANCE = 0.01;

  // Round counts up to BASE_NOISE clip norms. Above it they grow with the noise's variance.
  private static final int SEARCH_ROUND_COUNT = 4;
  private static final int INTERCEPT_ROUND_COUNT = 4;
  private static final double BASE_NOISE = 0.45;

  /** A plan that would spend more of its rounds on the correction omits it. */
  private static final double MAX_PLAN_FRACTION = 0.4;

  static SlopeSearch readFrom(FloatTensors state) throws InvalidTensorFileException {
    if (state.metadata().containsKey(GAIN)) {
      return createApplied(MetadataNumbers.parseNonNegative(state, GAIN));
    }
    if (!state.metadata().containsKey(POSTERIOR)) {
      return IDLE;
    }
    double[] posterior = new double[GRID_SIZE];
    MetadataNumbers.parseInto(posterior, state, POSTERIOR);
    return new SlopeSearch(Phase.SEARCHING, 1, posterior);
  }

  Map<String, String> toMetadata() {
    return switch (phase) {
      case IDLE -> Map.of();
      case SEARCHING -> Map.of(POSTERIOR, MetadataNumbers.formatArray(posterior));
      case APPLIED -> Map.of(GAIN, Double.toString(gain));
    };
  }

  Optional<SlopeQuery> findQuery() {
    return phase == Phase.SEARCHING
        ? Optional.of(new SlopeQuery(StrictMath.exp(findMedian())))
        : Optional.empty();
  }

  /** Conditions on the sites' mean response to {@link #findQuery}, in clip norms. */
  SlopeSearch observeResponse(double response, double noiseDeviation) {
    double logCandidate = findMedian();
    double variance = noiseDeviation * noiseDeviation + RESPONSE_VARIANCE;
    double[] next = new double[GRID_SIZE];
    double mass = 0;
    for (int point = 0; point < GRID_SIZE; point++) {
      for (double deviation : SITE_DEVIATIONS) {
        double expected =
            new InterceptQuery(1, SlopeQuery.SCALE)
                .addVariance(deviation * deviation)
                .computeResponse(getLogSlope(point) - logCandidate);
        double residual = Math.clamp(response, -2, 2) - expected;
        next[point] += posterior[point] * StrictMath.exp(-residual * residual / (2 * variance));
      }
      mass += next[point];
    }
    for (int point = 0; point < GRID_SIZE; point++) {
      next[point] /= mass;
    }
    return new SlopeSearch(phase, gain, next);
  }

  /** Returns the search for the next round, which is the first of {@code remainingRounds}. */
  SlopeSearch advancePhase(long stepCount, long remainingRounds, double noiseDeviation) {
    double factor = Math.max(1, noiseDeviation * noiseDeviation / (BASE_NOISE * BASE_NOISE));
    long interceptRounds = Math.round(INTERCEPT_ROUND_COUNT * factor);
    long totalRounds = interceptRounds + Math.round(SEARCH_ROUND_COUNT * factor);
    if (remainingRounds > 2 * totalRounds) {
      return IDLE; // Also if the plan was extended.
    }
    return switch (phase) {
      case IDLE ->
          remainingRounds <= totalRounds
                  && remainingRounds > interceptRounds + 1
                  && totalRounds <= MAX_PLAN_FRACTION * (stepCount + remainingRounds)
              ? createPrior()
              : this;
      case SEARCHING -> {
        if (remainingRounds > interceptRounds) {
          yield this;
        }
        // After refused rounds, too few may remain to estimate the intercept again.
        yield createApplied(
            2 * remainingRounds > interceptRounds ? StrictMath.exp(findMedian()) : 1);
      }
      case APPLIED -> this;
    };
  }

  private static SlopeSearch createApplied(double gain) {
    return new SlopeSearch(Phase.APPLIED, gain, new double[0]);
  }

  /** A Cauchy distribution, since rare strong features give slopes near 10. */
  private static SlopeSearch createPrior() {
    double[] prior = new double[GRID_SIZE];
    Arrays.setAll(
        prior,
        point -> {
          double score = (getLogSlope(point) - PRIOR_MEAN) / PRIOR_SCALE;
          return 1 / (1 + score * score);
        });
    return new SlopeSearch(Phase.SEARCHING, 1, prior);
  }

  private double findMedian() {
    double remainingMass = 0;
    for (double mass : posterior) {
      remainingMass += mass / 2;
    }
    int point = 0;
    while (point < GRID_SIZE - 1 && (remainingMass -= posterior[point]) > 0) {
      point++;
    }
    return getLogSlope(point);
  }

  private static double getLogSlope(int point) {
    return MIN_LOG_SLOPE + GRID_STEP * point;
  }
}
