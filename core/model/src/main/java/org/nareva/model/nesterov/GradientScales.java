package org.nareva.model.nesterov;

import org.nareva.privacy.Calibration;

/**
 * The public factors from a gradient's coordinates to clip norms. Sites multiply by them, and the
 * server step divides. Frequent features get small factors, so that they leave most of the clip
 * norm to rare ones and a site's sum of them stays within the value limit.
 */
final class GradientScales {
  /** The part of a patient's squared norm that the intercept gets. */
  private static final double INTERCEPT_SHARE = 0.05;

  static final double MAX_FEATURE_NORM = Math.sqrt(1 - INTERCEPT_SHARE);

  /** Bounds the sum of one patient's residuals. */
  static final double MAX_RESIDUAL = 4;

  private static final double WHITENING_VARIANCE = 0.02;

  /** Clamping a large site's intercept would bias the mean risk, so it gets more of the range. */
  private static final double INTERCEPT_RANGE_FACTOR = 4;

  private final FeatureStatistics statistics;
  private final double valueLimit;
  private final double typicalNorm;

  /** {@code valueLimit} is the range of an average site's sum, in clip norms. */
  GradientScales(FeatureStatistics statistics, double valueLimit) {
    this.statistics = statistics;
    this.valueLimit = valueLimit;
    double squaredNorm = statistics.rareCount();
    for (float variance : statistics.variances()) {
      squaredNorm += variance / (1 + variance / WHITENING_VARIANCE);
    }
    typicalNorm = Math.sqrt(Math.max(WHITENING_VARIANCE, squaredNorm));
  }

  GradientScales(FeatureStatistics statistics, Calibration calibration) {
    this(
        statistics,
        calibration.getValueLimit()
            * calibration.getUnit()
            / calibration.sumRange().getGradientFactor());
  }

  /** A rare feature has variance 0. */
  double computeFeatureScale(double variance) {
    return Math.min(
        MAX_FEATURE_NORM / typicalNorm / Math.sqrt(1 + variance / WHITENING_VARIANCE),
        valueLimit / computeRange(variance));
  }

  double computeInterceptScale() {
    return Math.min(
        Math.sqrt(INTERCEPT_SHARE) / MAX_RESIDUAL,
        valueLimit / INTERCEPT_RANGE_FACTOR / computeRange(1));
  }

  /** Returns an average site's gradient if the weight is off by 1, plus 4 sampling deviations. */
  private double computeRange(double variance) {
    double curvature = statistics.computeCurvature(variance);
    return Math.max(1, curvature + 4 * Math.sqrt(curvature));
  }
}
