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
}
