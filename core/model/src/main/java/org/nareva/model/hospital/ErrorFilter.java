package org.nareva.model.hospital;

import java.util.Map;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;

/**
 * An assumed-density filter for a parameter whose error sites report through an {@link
 * InterceptQuery}. It also learns the parameter's <em>drift</em> for each unit of a known input.
 * All inputs are public or noised.
 */
record ErrorFilter(
    double estimate, double variance, double drift, double driftVariance, double covariance) {
  /** Equally probable standard deviations of the sites' errors. */
  private static final double[] SITE_DEVIATIONS = {0.06, 0.18, 0.4};

  /** Of the mean response at share 1, because the sites' errors are not exactly normal. */
  private static final double RESPONSE_VARIANCE = 0.003;

  /** The error is a Student variable, so that saturated responses overrule a small variance. */
  private static final double FREEDOM = 9;

  /** How fast the drift itself changes, for each unit of the input. */
  private static final double DRIFT_VARIANCE_RATE = 0.01;

  private static final int QUADRATURE_POINTS_PER_DEVIATION = 32;
  private static final int QUADRATURE_DEVIATIONS = 12;
  private static final double MIN_VARIANCE_RATIO = 1e-3;

  static ErrorFilter readFrom(FloatTensors state, String key) throws InvalidTensorFileException {
    double[] values = new double[5];
    MetadataNumbers.parseInto(values, state, key);
    return new ErrorFilter(values[0], values[1], values[2], values[3], values[4]);
  }

  Map<String, String> toMetadata(String key) {
    double[] values = {estimate, variance, drift, driftVariance, covariance};
    return Map.of(key, MetadataNumbers.formatArray(values));
  }

  /** Conditions on the sites' mean response to {@code query}. Both numbers are in clip norms. */
  ErrorFilter observeResponse(InterceptQuery query, double response, double noiseDeviation) {
    int halfCount = QUADRATURE_DEVIATIONS * QUADRATURE_POINTS_PER_DEVIATION;
    double noiseVariance = noiseDeviation * noiseDeviation + query.share() * RESPONSE_VARIANCE;
    double deviation = Math.sqrt(variance);
    double mass = 0;
    double firstMoment = 0;
    double secondMoment = 0;
    for (int point = -halfCount; point <= halfCount; point++) {
      double score = (double) point / QUADRATURE_POINTS_PER_DEVIATION;
      double prior = StrictMath.pow(1 + score * score / (FREEDOM - 2), -(FREEDOM + 1) / 2);
      for (double siteDeviation : SITE_DEVIATIONS) {
        double residual =
            response
                - query
                    .addVariance(siteDeviation * siteDeviation)
                    .computeResponse(score * deviation);
        double density = prior * StrictMath.exp(-residual * residual / noiseVariance / 2);
        mass += density;
        firstMoment += density * score;
        secondMoment += density * score * score;
      }
    }
    if (mass < Double.MIN_NORMAL) {
      return this; // No error explains the response, which is far outside that of honest sites.
    }
    double meanScore = firstMoment / mass;
    double ratio = Math.max(MIN_VARIANCE_RATIO, secondMoment / mass - meanScore * meanScore);
    return new ErrorFilter(
        estimate + deviation * meanScore,
        variance * ratio,
        drift + covariance * meanScore / deviation,
        driftVariance + covariance * covariance * (ratio - 1) / variance,
        covariance * ratio);
  }

  /** Keeps the fraction {@code retention} of what the responses have added to {@code prior}. */
  ErrorFilter revertTo(ErrorFilter prior, double retention) {
    return new ErrorFilter(
        prior.estimate + retention * (estimate - prior.estimate),
        prior.variance + retention * retention * (variance - prior.variance),
        drift,
        driftVariance,
        retention * covariance);
  }

  ErrorFilter applyDrift(double input) {
    return new ErrorFilter(
        estimate + drift * input,
        variance + input * (2 * covariance + input * driftVariance),
        drift,
        driftVariance + DRIFT_VARIANCE_RATE * Math.abs(input),
        covariance + input * driftVariance);
  }

  /** Adds a known change, and an unknown one of {@code addedVariance}. */
  ErrorFilter shiftEstimate(double shift, double addedVariance) {
    return new ErrorFilter(
        estimate + shift, variance + addedVariance, drift, driftVariance, covariance);
  }
}
