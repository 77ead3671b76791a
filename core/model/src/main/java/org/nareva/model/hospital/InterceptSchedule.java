package org.nareva.model.hospital;

/**
 * Divides the next round's clip norm between the intercept and the features.
 *
 * <p>Where noise is low, a small share keeps every version calibrated. Where it is high, the
 * intercept cannot follow the features' changes at any affordable share. The last rounds then have
 * share 1, which fixes the features while the intercept converges.
 *
 * @param variance of the intercept now
 * @param featureVariance what a round at share 0 adds to {@code variance}
 * @param noiseDeviation of each coordinate of a round's mean update, in clip norms
 */
record InterceptSchedule(double variance, double featureVariance, double noiseDeviation) {
  static final InterceptQuery FIRST_QUERY = new InterceptQuery(0.8, 1);

  private static final double TRACKING_VARIANCE = 0.06 * 0.06;
  private static final double FINAL_VARIANCE = 0.11 * 0.11;
  private static final double SITE_VARIANCE = 0.25 * 0.25;

  /** In noise variances, for each unit of log-variance. Linearization gives pi / 2, too little. */
  private static final double SEARCH_COST = 3;

  private static final double MIN_SCALE = 0.1;
  private static final double MIN_SHARE = 0.02;
  private static final double MAX_TRACKING_SHARE = 0.8;
  private static final double SHARE_INCREMENT = 1.0 / 64;

  /** The fraction of the planned rounds that tracking may use ahead of time. */
  private static final double TRACKING_BUDGET = 0.05;

  /** The largest fraction of a run that is used to calibrate its last version. */
  private static final double FINAL_PHASE_FRACTION = 0.5;

  /**
   * Returns the next query.
   *
   * @param spentShare the sum of the shares of the {@code stepCount} earlier rounds
   * @param remainingRounds including the next. At 0, each further version may be the last.
   */
  InterceptQuery chooseQuery(
      double spentShare, long stepCount, long remainingRounds, long plannedRounds) {
    // Under high noise the sign of a site's error is the most informative response.
    double scale =
        Math.max(MIN_SCALE, 0.8 * Math.sqrt(variance) / (1 + 4 * noiseDeviation * noiseDeviation));
    double precision = computePrecision(new InterceptQuery(1, scale));
    double targetVariance =
        Math.max(
            TRACKING_VARIANCE - featureVariance, Math.max(TRACKING_VARIANCE, featureVariance) / 2);
    double maxTrackingShare =
        Math.clamp(
            TRACKING_BUDGET * plannedRounds - spentShare, TRACKING_BUDGET, MAX_TRACKING_SHARE);
    double share =
        Math.clamp((1 / targetVariance - 1 / variance) / precision, MIN_SHARE, maxTrackingShare);

    long laterRounds = Math.max(0, remainingRounds - 1);
    if (laterRounds < FINAL_PHASE_FRACTION * (stepCount + remainingRounds)) {
      while (share < 1
          && countFinalRounds(predictVariance(new InterceptQuery(share, scale))) > laterRounds) {
        share = Math.min(1, share + SHARE_INCREMENT);
      }
    }
    return new InterceptQuery(share, scale);
  }

  /** Returns the variance that is expected after a round with {@code query}. */
  double predictVariance(InterceptQuery query) {
    return 1 / (1 / variance + computePrecision(query)) + query.getFeatureShare() * featureVariance;
  }

  /** Returns the precision of the responses, linearized over the intercept's distribution. */
  private double computePrecision(InterceptQuery query) {
    double deviation = query.addVariance(SITE_VARIANCE + variance).scale() * noiseDeviation;
    return query.share() / (deviation * deviation);
  }

  /** Integrates {@link #predictVariance} at share 1, from {@code startVariance} to the target. */
  private double countFinalRounds(double startVariance) {
    double squaredScale = MIN_SCALE * MIN_SCALE + Math.PI / 2 * SITE_VARIANCE;
    return noiseDeviation
        * noiseDeviation
        * (squaredScale * (1 / FINAL_VARIANCE - 1 / startVariance)
            + SEARCH_COST * StrictMath.log(startVariance / FINAL_VARIANCE));
  }
}
