package org.nareva.model.patient;

import java.util.Arrays;

/**
 * The Newton system of the block's features, estimated from the noised Hessian. Each eigendirection
 * counts by its gain: the share of its gradient's variance that is not noise.
 */
final class HessianBlock {
  /** In noise deviations. */
  private static final double ENTRY_THRESHOLD = 4;

  /** In norms of the noise's spectrum. */
  private static final double DIRECTION_THRESHOLD = 1.05;

  private static final double DAMPING = 0.1;
  private static final double MIN_RELATIVE_EIGENVALUE = 1e-3;

  private final int size;
  private final double[][] vectors;
  private final double[] gains;
  private final double[] dampedValues;
  private final double[][] information;
  private final double[][] system;

  /**
   * @param triangle as {@link org.nareva.privacy.CurvatureSum} arranges it
   * @param diagonal replaces that of {@code triangle}
   * @param deviation of each value of {@code triangle}
   */
  HessianBlock(double[] triangle, double[] diagonal, double deviation, double gradientVariance) {
    size = diagonal.length;
    double entryNoise = deviation / Math.sqrt(2);
    double spectralNoise = 2 * entryNoise * Math.sqrt(size);
    double[][] strong = new double[size][size];
    double[][] weak = new double[size][size];
    for (int row = 0, index = 0; row < size; row++) {
      index++;
      for (int column = row + 1; column < size; column++) {
        double entry = triangle[index++] / Math.sqrt(2);
        double[][] target = Math.abs(entry) > ENTRY_THRESHOLD * entryNoise ? strong : weak;
        target[row][column] = entry;
        target[column][row] = entry;
      }
    }
    // Many weak entries can form one strong direction.
    SymmetricMatrix.Spectrum weakSpectrum = SymmetricMatrix.decompose(weak);
    double[][] hessian =
        weakSpectrum.createMatrix(
            Arrays.stream(weakSpectrum.values())
                .map(value -> value > DIRECTION_THRESHOLD * spectralNoise ? value : 0)
                .toArray());
    double trace = 0;
    for (int row = 0; row < size; row++) {
      for (int column = 0; column < size; column++) {
        hessian[row][column] += strong[row][column];
      }
      hessian[row][row] = diagonal[row];
      trace += diagonal[row];
    }
    SymmetricMatrix.Spectrum spectrum = SymmetricMatrix.decompose(hessian);
    vectors = spectrum.vectors();
    gains = new double[size];
    dampedValues = new double[size];
    double[] informationValues = new double[size];
    double[] systemValues = new double[size];
    for (int k = 0; k < size; k++) {
      double value = Math.max(spectrum.values()[k], MIN_RELATIVE_EIGENVALUE * trace / size);
      gains[k] = value / (value + gradientVariance);
      dampedValues[k] = value + DAMPING * spectralNoise;
      informationValues[k] = gains[k] * value;
      systemValues[k] = gains[k] * dampedValues[k];
    }
    information = spectrum.createMatrix(informationValues);
    system = spectrum.createMatrix(systemValues);
  }

  /** Returns {@code gradient} with each eigendirection multiplied by its gain. */
  double[] shrinkGradient(double[] gradient) {
    return SymmetricMatrix.applyRows(vectors, gains, gradient);
  }

  /**
   * Returns the damped Newton step for {@code slope}, under a prior of precisions {@code ridge}.
   */
  double[] solveStep(double[] slope, double[] ridge) {
    double[] ones = new double[size];
    Arrays.fill(ones, 1);
    return SymmetricMatrix.applyRows(SymmetricMatrix.invertFactor(system, ridge), ones, slope);
  }

  double[] computePosteriorVariances(double[] ridge) {
    double[] variances = new double[size];
    for (double[] row : SymmetricMatrix.invertFactor(information, ridge)) {
      for (int index = 0; index < size; index++) {
        variances[index] += row[index] * row[index];
      }
    }
    return variances;
  }

  /** Returns the curvature along {@code change}. */
  double computeQuadraticForm(double[] change) {
    return SymmetricMatrix.computeDotProduct(
        change, SymmetricMatrix.applyRows(vectors, dampedValues, change), size);
  }
}
