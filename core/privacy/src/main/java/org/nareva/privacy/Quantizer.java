package org.nareva.privacy;

/**
 * Divides noised values by {@code step} and rounds them to the nearest integer. That discards bits
 * that hold only noise. docs/design/quantization.md proves that the privacy cost is unchanged.
 *
 * @param step grid units in one unit of a release; odd, so that rounding has no ties
 */
record Quantizer(int step) {
  /** Returns the largest odd step with {@code sigma / step >= 8.5}, or 1 if there is none. */
  static int computeMaxStep(int sigma) {
    return Math.max(0, 2 * sigma / 17 - 1) | 1;
  }

  /** Returns the standard deviation of noise plus rounding error, in units of {@code step}. */
  double computeStandardDeviation(int sigma) {
    return Math.sqrt((double) sigma * sigma + ((double) step * step - 1) / 12) / step;
  }

  /**
   * Quantizes {@code values[start, end)} in place. The result is exact: the product is within
   * {@code 2^-20 / step} of the quotient, which is at least {@code 0.5 / step} from a tie. Unlike
   * an integer division, C2 vectorizes it.
   */
  void quantizeRange(int[] values, int start, int end) {
    double reciprocal = 1.0 / step;
    for (int i = start; i < end; i++) {
      values[i] = (int) Math.rint(values[i] * reciprocal);
    }
  }
}
