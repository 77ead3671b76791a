package org.nareva.model.heldout;

import static org.nareva.model.heldout.ScoreBasis.LENGTH;
import static org.nareva.model.heldout.ScoreBasis.sumBins;

import java.util.Optional;
import org.nareva.model.patient.EvaluationQuery;

/**
 * Fits the logistic regression of the label on the score to noised histograms. A bin's weight falls
 * to 0 far outside the central range, since an empty bin has as much noise as any other. That is
 * consistent if the true log-odds are linear in the score.
 */
final class SlopeFit {
  private static final int MAX_ITERATION_COUNT = 100;
  private static final double TOLERANCE = 1e-6;

  /** In log-odds, at an end of the central range. */
  private static final double MAX_STEP = 1;

  private static final double TAIL_FRACTION = 0.025;
  private static final double MIN_BIN_COUNT = 5.5;

  /** The range also has this central part of each label's records. */
  private static final double LABEL_TAIL_FRACTION = 0.25;

  /** In half-widths of the central range. The weights fall from half of this distance on. */
  private static final double MAX_POSITION = 3;

  private SlopeFit() {}

  /** Returns nothing if the scores are nearly constant, or the fit does not converge. */
  static Optional<Linearization> fitSlope(double[] negatives, double[] positives) {
    double[] all = NoisedBlock.addMultiple(negatives, 1, positives);
    double lower = findQuantile(all, TAIL_FRACTION);
    double upper = findQuantile(all, 1 - TAIL_FRACTION);
    for (double[] histogram : new double[][] {negatives, positives}) {
      lower = Math.min(lower, findQuantile(histogram, LABEL_TAIL_FRACTION));
      upper = Math.max(upper, findQuantile(histogram, 1 - LABEL_TAIL_FRACTION));
    }
    double halfWidth = (upper - lower) / 2;
    double binCount = ScoreBasis.locateLogit(upper) - ScoreBasis.locateLogit(lower);
    if (binCount < MIN_BIN_COUNT) {
      return Optional.empty();
    }
    double[] positions = new double[LENGTH];
    for (int bin = 0; bin < LENGTH; bin++) {
      double position = (ScoreBasis.getLogit(bin) - lower) / halfWidth - 1;
      positions[bin] = Math.clamp(position, -MAX_POSITION, MAX_POSITION);
    }
    // Dividing each record between two bins adds 1/6 to the scores' variance, which flattens the
    // slope. The central range has about 4 deviations.
    double relativeBias = 16 / (6 * binCount * binCount);
    return solveEquations(all, positives, positions, halfWidth, relativeBias);
  }

  private static Optional<Linearization> solveEquations(
      double[] all, double[] positives, double[] positions, double halfWidth, double relativeBias) {
    double offset = StrictMath.log(sumBins(positives) / (sumBins(all) - sumBins(positives)));
    double gain = 0;
    double[] risks = new double[LENGTH];
    for (int iteration = 0; iteration < MAX_ITERATION_COUNT; iteration++) {
      // For each of the two equations: its residual, and its derivatives by offset and by gain.
      double[][] rows = new double[2][3];
      for (int bin = 0; bin < LENGTH; bin++) {
        risks[bin] = EvaluationQuery.computeProbability(offset + gain * positions[bin]);
        double curvature = all[bin] * risks[bin] * (1 - risks[bin]);
        double[] terms = {
          positives[bin] - all[bin] * risks[bin], curvature, curvature * positions[bin]
        };
        double weight = computeWeight(positions[bin]);
        rows[0] = NoisedBlock.addMultiple(rows[0], weight, terms);
        rows[1] =
            NoisedBlock.addMultiple(rows[1], weight * Math.clamp(positions[bin], -1, 1), terms);
      }
      double determinant = rows[0][1] * rows[1][2] - rows[0][2] * rows[1][1];
      if (!(determinant > 0)) {
        break;
      }
      double offsetStep = (rows[1][2] * rows[0][0] - rows[0][2] * rows[1][0]) / determinant;
      double gainStep = (rows[0][1] * rows[1][0] - rows[1][1] * rows[0][0]) / determinant;
      double step = Math.abs(offsetStep) + Math.abs(gainStep);
      if (step < TOLERANCE) {
        double[][] influences = new double[2][LENGTH];
        for (int bin = 0; bin < LENGTH; bin++) {
          double leverage =
              computeWeight(positions[bin])
                  * (rows[0][1] * Math.clamp(positions[bin], -1, 1) - rows[1][1])
                  / (determinant * halfWidth);
          influences[0][bin] = -risks[bin] * leverage;
          influences[1][bin] = (1 - risks[bin]) * leverage;
        }
        return Optional.of(
            new Linearization(gain / halfWidth, influences, relativeBias * gain / halfWidth));
      }
      offset += offsetStep * Math.min(1, MAX_STEP / step);
      gain += gainStep * Math.min(1, MAX_STEP / step);
    }
    return Optional.empty();
  }

  private static double computeWeight(double position) {
    return Math.min(1, 2 - 2 * Math.abs(position) / MAX_POSITION);
  }

  /** Counts the bins below the quantile, since noise makes the cumulative sums non-monotonic. */
  private static double findQuantile(double[] histogram, double fraction) {
    double threshold = fraction * sumBins(histogram);
    double sum = 0;
    int lowerCount = 0;
    for (double count : histogram) {
      sum += count;
      lowerCount += sum < threshold ? 1 : 0;
    }
    return ScoreBasis.getLogit(Math.min(lowerCount, LENGTH - 1));
  }
}
