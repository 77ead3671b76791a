package org.nareva.model.evaluation;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.Optional;
import org.nareva.model.fitting.LogisticObjective;
import org.nareva.records.EncodedRecord;

/**
 * The logistic regression of outcomes on a model's log-odds: {@code intercept + slope * logit}. A
 * calibrated model has intercept 0 and slope 1. A larger slope means that its risks vary too
 * little.
 *
 * @param slopeMargin half the width of the slope's 95% Wald interval, for independent records
 */
public record CalibrationLine(double intercept, double slope, double slopeMargin) {
  private static final int MAX_ITERATION_COUNT = 100;
  private static final double TOLERANCE = 1e-8;

  /**
   * Returns nothing if the logits are constant or separate the outcomes, or an outcome is absent.
   */
  static Optional<CalibrationLine> fitLine(double[] positives, double[] negatives) {
    DoubleSummaryStatistics logits = Arrays.stream(positives).summaryStatistics();
    DoubleSummaryStatistics negativeLogits = Arrays.stream(negatives).summaryStatistics();
    if (!(logits.getMin() < negativeLogits.getMax() && negativeLogits.getMin() < logits.getMax())) {
      return Optional.empty();
    }
    logits.combine(negativeLogits);
    var problem = new Problem(positives, negatives, logits.getAverage());
    Point point = problem.evaluateLine(Math.log((double) positives.length / negatives.length), 0);
    double rate = 1;
    for (int iteration = 0; iteration < MAX_ITERATION_COUNT; iteration++) {
      double slopeVariance =
          1
              / (point.slopeCurvature
                  - point.crossCurvature * point.crossCurvature / point.curvature);
      double slopeStep =
          slopeVariance
              * (point.slopeGradient - point.crossCurvature * point.gradient / point.curvature);
      double offsetStep = (point.gradient - point.crossCurvature * slopeStep) / point.curvature;
      if (offsetStep * point.gradient + slopeStep * point.slopeGradient < TOLERANCE * point.loss) {
        double slope = point.slope - slopeStep;
        return Optional.of(
            new CalibrationLine(
                point.offset - offsetStep - slope * problem.center,
                slope,
                Evaluation.NORMAL_QUANTILE * Math.sqrt(slopeVariance)));
      }
      Point next =
          problem.evaluateLine(point.offset - rate * offsetStep, point.slope - rate * slopeStep);
      boolean isBetter = next.loss < point.loss;
      point = isBetter ? next : point;
      rate = isBetter ? 1 : rate / 2;
    }
    return Optional.empty();
  }

  /** Returns the line of slope 1 under which the mean prediction is the observed rate. */
  static CalibrationLine fitIntercept(double[] positives, double[] negatives) {
    var problem = new Problem(positives, negatives, 0);
    double intercept = 0;
    for (double step = 512; step > TOLERANCE; step /= 2) {
      intercept -= Math.copySign(step, problem.evaluateLine(intercept, 1).gradient);
    }
    return new CalibrationLine(intercept, 1, 0);
  }

  /** Returns the weights whose log-odds are this line's values. */
  public float[] transformWeights(float[] weights) {
    float[] result = new float[weights.length];
    for (int i = 1; i < weights.length; i++) {
      result[i] = (float) (slope * weights[i]);
    }
    result[0] = (float) (slope * weights[0] + intercept / EncodedRecord.INTERCEPT_VALUE);
    return result;
  }

  /** The loss of {@code offset + slope * (logit - center)}, with its gradient and Hessian. */
  private static final class Point {
    double offset;
    double slope;
    double loss;
    double gradient;
    double slopeGradient;
    double curvature;
    double crossCurvature;
    double slopeCurvature;

    void addRecords(double[] logits, double center, boolean positive) {
      for (double logit : logits) {
        double x = logit - center;
        double probability = EncodedRecord.computeProbability(offset + slope * x);
        double residual = positive ? probability - 1 : probability;
        double variance = probability * (1 - probability);
        loss += LogisticObjective.computeLoss(offset + slope * x, positive);
        gradient += residual;
        slopeGradient += residual * x;
        curvature += variance;
        crossCurvature += variance * x;
        slopeCurvature += variance * x * x;
      }
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared; the arrays are not modified.
  private record Problem(double[] positives, double[] negatives, double center) {
    Point evaluateLine(double offset, double slope) {
      var point = new Point();
      point.offset = offset;
      point.slope = slope;
      point.addRecords(positives, center, /* positive= */ true);
      point.addRecords(negatives, center, /* positive= */ false);
      return point;
    }
  }
}
