package org.nareva.model.patient;

import java.util.Arrays;

/**
 * The eigendecomposition and the Cholesky inverse of small symmetric matrices. An audit must get
 * the same bits in every later release, which no library promises, so these use only IEEE 754
 * operations in a fixed order.
 */
final class SymmetricMatrix {
  private static final int MAX_ITERATION_COUNT = 60;

  /** {@code vectors[k]} is the unit eigenvector of {@code values[k]}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Spectrum(double[] values, double[][] vectors) {
    /** Returns the matrix with these eigenvectors and {@code eigenvalues}. */
    double[][] createMatrix(double[] eigenvalues) {
      double[][] matrix = new double[values.length][values.length];
      for (int k = 0; k < values.length; k++) {
        for (int row = 0; row < values.length && eigenvalues[k] != 0; row++) {
          addScaled(matrix[row], vectors[k], eigenvalues[k] * vectors[k][row]);
        }
      }
      return matrix;
    }
  }

  private SymmetricMatrix() {}

  /** Tridiagonalizes by Householder reflections, and iterates QL with implicit shifts. */
  static Spectrum decompose(double[][] matrix) {
    int size = matrix.length;
    double[][] reduced = Arrays.stream(matrix).map(double[]::clone).toArray(double[][]::new);
    double[][] vectors = new double[size][size];
    for (int index = 0; index < size; index++) {
      vectors[index][index] = 1;
    }
    double[] diagonal = new double[size];
    double[] subdiagonal = new double[size];
    for (int index = 0; index < size; index++) {
      if (index < size - 2) {
        reflectColumn(reduced, vectors, index);
      }
      diagonal[index] = reduced[index][index];
      subdiagonal[index] = index + 1 < size ? reduced[index][index + 1] : 0;
    }
    double tolerance = 0;
    for (int index = 0; index < size; index++) {
      tolerance = Math.max(tolerance, Math.abs(diagonal[index]) + Math.abs(subdiagonal[index]));
    }
    tolerance *= 0x1p-52;
    for (int first = 0; first < size; first++) {
      for (int iteration = 0; iteration < MAX_ITERATION_COUNT; iteration++) {
        int last = first;
        while (last < size - 1 && Math.abs(subdiagonal[last]) > tolerance) {
          last++;
        }
        if (last == first) {
          break;
        }
        applyQlStep(diagonal, subdiagonal, vectors, first, last);
      }
    }
    return new Spectrum(diagonal, vectors);
  }

  /**
   * Returns the inverse W of the lower Cholesky factor of {@code matrix} plus the diagonal {@code
   * ridge}, which must be positive definite. The inverse of that sum is W'W.
   */
  static double[][] invertFactor(double[][] matrix, double[] ridge) {
    int size = matrix.length;
    double[][] factor = new double[size][size];
    double[][] inverse = new double[size][size];
    for (int row = 0; row < size; row++) {
      for (int column = 0; column < row; column++) {
        factor[row][column] =
            (matrix[row][column] - computeDotProduct(factor[row], factor[column], column))
                / factor[column][column];
        addScaled(inverse[row], inverse[column], -factor[row][column]);
      }
      double entry = matrix[row][row] + ridge[row];
      double pivot = entry - computeDotProduct(factor[row], factor[row], row);
      factor[row][row] = Math.sqrt(Math.max(pivot, 1e-14 * entry));
      inverse[row][row] = 1;
      for (int column = 0; column <= row; column++) {
        inverse[row][column] /= factor[row][row];
      }
    }
    return inverse;
  }

  /** Returns the sum of each row times its dot product with {@code vector} and its factor. */
  static double[] applyRows(double[][] rows, double[] factors, double[] vector) {
    double[] result = new double[vector.length];
    for (int k = 0; k < rows.length; k++) {
      addScaled(result, rows[k], factors[k] * computeDotProduct(rows[k], vector, vector.length));
    }
    return result;
  }

  static double computeDotProduct(double[] first, double[] second, int count) {
    double sum = 0;
    for (int index = 0; index < count; index++) {
      sum += first[index] * second[index];
    }
    return sum;
  }

  private static void addScaled(double[] target, double[] source, double factor) {
    for (int index = 0; index < target.length; index++) {
      target[index] += factor * source[index];
    }
  }

  /** Zeroes row {@code index} after its superdiagonal, and reflects {@code basis} alike. */
  private static void reflectColumn(double[][] matrix, double[][] basis, int index) {
    int size = matrix.length;
    double[] normal = matrix[index].clone();
    Arrays.fill(normal, 0, index + 1, 0);
    double norm =
        Math.copySign(Math.sqrt(computeDotProduct(normal, normal, size)), normal[index + 1]);
    if (Math.abs(norm) < 1e-150) {
      return;
    }
    normal[index + 1] += norm;
    double factor = 2 / computeDotProduct(normal, normal, size);
    double[] image = new double[size];
    double[] basisImage = new double[size];
    for (int row = index + 1; row < size; row++) {
      addScaled(image, matrix[row], factor * normal[row]);
      addScaled(basisImage, basis[row], factor * normal[row]);
    }
    addScaled(image, normal, -factor / 2 * computeDotProduct(normal, image, size));
    for (int row = index + 1; row < size; row++) {
      addScaled(matrix[row], image, -normal[row]);
      addScaled(matrix[row], normal, -image[row]);
      addScaled(basis[row], basisImage, -normal[row]);
    }
    matrix[index][index + 1] = -norm;
  }

  /** Chases the bulge of Wilkinson's shift from {@code last} up to {@code first}. */
  private static void applyQlStep(
      double[] diagonal, double[] subdiagonal, double[][] vectors, int first, int last) {
    double ratio = (diagonal[first + 1] - diagonal[first]) / (2 * subdiagonal[first]);
    double shift =
        diagonal[first]
            - subdiagonal[first] / (ratio + Math.copySign(StrictMath.hypot(ratio, 1), ratio));
    double pivot = diagonal[last] - shift;
    double sine = 1;
    double cosine = 1;
    double correction = 0;
    for (int index = last - 1; index >= first; index--) {
      double bulge = sine * subdiagonal[index];
      double coupling = cosine * subdiagonal[index];
      double radius = StrictMath.hypot(bulge, pivot);
      subdiagonal[index + 1] = radius;
      if (radius == 0) {
        diagonal[index + 1] -= correction;
        subdiagonal[last] = 0;
        return;
      }
      sine = bulge / radius;
      cosine = pivot / radius;
      double lower = diagonal[index + 1] - correction;
      double mixed = (diagonal[index] - lower) * sine + 2 * cosine * coupling;
      correction = sine * mixed;
      diagonal[index + 1] = lower + correction;
      pivot = cosine * mixed - coupling;
      rotateRows(vectors[index], vectors[index + 1], cosine, sine);
    }
    diagonal[first] -= correction;
    subdiagonal[first] = pivot;
    subdiagonal[last] = 0;
  }

  private static void rotateRows(double[] upper, double[] lower, double cosine, double sine) {
    for (int index = 0; index < upper.length; index++) {
      double value = lower[index];
      lower[index] = sine * upper[index] + cosine * value;
      upper[index] = cosine * upper[index] - sine * value;
    }
  }
}
