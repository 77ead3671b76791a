package org.nareva.model.hospital;

/**
 * Divides the next round's clip norm between the intercept, the slope and the features.
 *
 * <p>A response carries at most one bit, so small shares in all rounds give more bits than the same
 * budget in a few. Under high noise the filters still lag behind the features, and the last rounds
 * fix the features while the filters converge.
 *
 * @param noiseDeviation of each coordinate of a round's mean update, in clip norms
 */
record QuerySchedule(double interceptVariance, double gainVariance, double noiseDeviation) {
  record Queries(InterceptQuery intercept, InterceptQuery slope) {
    /** A new gain moves the mean risk too, so the last round may correct only the intercept. */
    boolean fixesGain() {
      return intercept.share() >= 1 - MIN_SHARE;
    }

    /** Returns the typical fraction of the squared clip norm that remains for the features. */
    double getFeatureShare() {
      return intercept.share() + slope.share() >= 1
          ? 0
          : intercept.getFeatureShare() + slope.getFeatureShare() - 1;
    }
  }

  private static final double MIN_SHARE = 1.0 / 64;

  /** Version 0 has no slope. */
  static final Queries FIRST_QUERIES =
      new Queries(new InterceptQuery(0.5, 1), new InterceptQuery(MIN_SHARE, 1));

  private static final double TRACKING_VARIANCE = 0.06 * 0.06;
  private static final double SUFFICIENT_GAIN_VARIANCE = 0.15 * 0.15;
  private static final double SITE_VARIANCE = 0.25 * 0.25;
  private static final double MIN_SCALE = 0.1;

  /** Under high noise the features move faster than any share can follow, so the limit falls. */
  private static final double TRACKING_SHARE_BY_PRECISION = 0.005;

  private static final double MAX_TRACKING_SHARE = 0.2;

  /** A long plan can afford more in its first rounds, in which the features change most. */
  private static final double EARLY_FRACTION = 0.04;

  private static final double EARLY_SHARE = 0.5;

  /** The slope's share relative to the intercept's, whose errors cost more. */
  private static final double SLOPE_WEIGHT = 2.0 / 3;

  /** At any noise, a plan has a round with fixed features for each this many, up to two. */
  private static final long PLAN_PER_FINAL_ROUND = 5;

  /** The scale halves at a noise variance of 1 over this. */
  private static final double SCALE_REDUCTION = 20;

  /** The number of rounds with fixed features, for each unit of the noise's variance. */
  private static final double FINAL_SIGNAL_ENERGY = 45;

  private static final double MAX_FINAL_FRACTION = 0.4;

  /**
   * The part of the rounds with fixed features in which the intercept has more than a small share.
   */
  private static final double INTERCEPT_ROUND_FRACTION = 0.6;

  /**
   * @param remainingRounds including the next. At 0, each further version may be the last.
   */
  Queries chooseQueries(long stepCount, long remainingRounds) {
    double noiseVariance = noiseDeviation * noiseDeviation;
    long roundCount = stepCount + remainingRounds;
    double finalRounds =
        Math.min(FINAL_SIGNAL_ENERGY * noiseVariance + 0.5, MAX_FINAL_FRACTION * roundCount);
    if (remainingRounds == 1 && gainVariance < SUFFICIENT_GAIN_VARIANCE) {
      return new Queries(
          new InterceptQuery(1 - MIN_SHARE, chooseScale(interceptVariance)),
          new InterceptQuery(MIN_SHARE, 1));
    }
    boolean isFinal =
        remainingRounds >= 1 && remainingRounds <= Math.min(2, roundCount / PLAN_PER_FINAL_ROUND);
    if (!isFinal && Math.max(1, remainingRounds) > finalRounds) {
      double maxShare =
          stepCount < EARLY_FRACTION * roundCount
              ? EARLY_SHARE
              : Math.clamp(
                  TRACKING_SHARE_BY_PRECISION / noiseVariance, 2 * MIN_SHARE, MAX_TRACKING_SHARE);
      return new Queries(
          chooseQuery(interceptVariance, maxShare),
          chooseQuery(gainVariance, SLOPE_WEIGHT * maxShare));
    }
    // The gain comes first, since each change of it moves the intercept.
    double fraction =
        remainingRounds > Math.max(2, INTERCEPT_ROUND_FRACTION * finalRounds)
            ? 0
            : interceptVariance / (interceptVariance + SLOPE_WEIGHT * gainVariance);
    // A multiple of a power of 2, so that the two shares add up to exactly 1.
    double share = MIN_SHARE * Math.rint(Math.clamp(fraction, 0.125, 0.875) / MIN_SHARE);
    return new Queries(
        new InterceptQuery(share, chooseScale(interceptVariance)),
        new InterceptQuery(1 - share, chooseScale(gainVariance)));
  }

  private InterceptQuery chooseQuery(double variance, double maxShare) {
    double scale = chooseScale(variance);
    double deviation =
        new InterceptQuery(1, scale).addVariance(SITE_VARIANCE + variance).scale() * noiseDeviation;
    double share = (1 / TRACKING_VARIANCE - 1 / variance) * deviation * deviation;
    return new InterceptQuery(Math.clamp(share, MIN_SHARE, maxShare), scale);
  }

  /** Under high noise the sign of a site's error is the most informative response. */
  private double chooseScale(double variance) {
    return Math.max(
        MIN_SCALE,
        0.8 * Math.sqrt(variance) / (1 + SCALE_REDUCTION * noiseDeviation * noiseDeviation));
  }
}
