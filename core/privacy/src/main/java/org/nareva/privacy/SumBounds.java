package org.nareva.privacy;

/**
 * Brings a site's {@linkplain Rotation rotated} sum over patients into its share of the modulus. It
 * projects the sum onto a ball and then onto a cube, and neither increases the distance between two
 * sums. Thread-safe.
 */
public final class SumBounds {
  private static final int MAX_SEQUENTIAL_TERM_COUNT = 64;

  private final double step;
  private final int maxPatientCount;
  private final boolean isProjected;
  private final double scale;
  private final double limit;

  /**
   * @param declaredPatientCount the site's {@code max_patients} in the roster, or 0
   * @param unit the number of clip norms that a value of 1 stands for
   * @param squaredNorm of the finite sum, from {@link #sumSquares} and {@link #addPairwise}
   */
  public SumBounds(
      Calibration calibration, int declaredPatientCount, double unit, double squaredNorm) {
    if (calibration.sumRange() != SumRange.ROTATED) {
      throw new IllegalArgumentException(
          "a sum over patients needs the range ROTATED, got " + calibration.sumRange());
    }
    RotatedRange range = calibration.createRotatedRange();
    maxPatientCount =
        declaredPatientCount > 0
            ? declaredPatientCount
            : range.computeDefaultPatientCount(calibration.modulus());
    double maxUnit = maxPatientCount / Math.sqrt(squaredNorm);
    isProjected = maxUnit < unit;
    scale = calibration.getGrid() * Math.min(unit, maxUnit);
    step = calibration.quantizationStep();
    limit = step * range.computeValueLimit(calibration.modulus(), maxPatientCount);
  }

  public int getMaxPatientCount() {
    return maxPatientCount;
  }

  /** Returns whether the sum is scaled down, which takes over {@link #getMaxPatientCount}. */
  public boolean isProjected() {
    return isProjected;
  }

  /** Returns a value of the rotated sum as an integer in grid units. */
  public double roundValue(double rotated) {
    return Math.rint(Math.max(-limit, Math.min(limit, scale * rotated)));
  }

  /**
   * Rounds {@code count} values from {@code rotated[offset]} on, and divides them by the
   * quantization step, since they can exceed 32 bits. The remainders then get noise like a rounded
   * update. No branch or address depends on the values.
   */
  public void splitValues(
      double[] rotated, int offset, int count, int[] remainders, int[] quotients) {
    double reciprocal = 1 / step;
    for (int i = 0; i < count; i++) {
      // Each term is an integer below 2^53, so the remainder is exact.
      double rounded = roundValue(rotated[offset + i]);
      double quotient = Math.rint(rounded * reciprocal);
      quotients[i] = (int) quotient;
      remainders[i] = (int) (rounded - quotient * step);
    }
  }

  /** Completes a release from the noised, quantized remainders, since Q(w + K g) = Q(w) + g. */
  public static void addQuotients(int[] release, int[] quotients, int count) {
    for (int i = 0; i < count; i++) {
      release[i] += quotients[i];
    }
  }

  /** Sums pairwise, so the relative error is under 2^-46 for any length. */
  public static double sumSquares(double[] values, int start, int end) {
    if (end - start > MAX_SEQUENTIAL_TERM_COUNT) {
      int middle = (start + end) >>> 1;
      return sumSquares(values, start, middle) + sumSquares(values, middle, end);
    }
    double sum = 0;
    for (int i = start; i < end; i++) {
      sum += values[i] * values[i];
    }
    return sum;
  }

  /** Adds results of {@link #sumSquares} with the same accuracy. */
  public static double addPairwise(double[] terms) {
    return terms.length == 0 ? 0 : addPairwise(terms, 0, terms.length);
  }

  private static double addPairwise(double[] terms, int start, int end) {
    int middle = (start + end) >>> 1;
    return end - start == 1
        ? terms[start]
        : addPairwise(terms, start, middle) + addPairwise(terms, middle, end);
  }
}
