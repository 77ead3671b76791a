package org.nareva.masking;

/** Sizes in {@code Z_q[X]/(X^2048 + 1)}. A block is the coefficient vector of one ring element. */
public final class Ring {
  public static final int DEGREE = 2048;
  public static final int MAX_DIMENSION = 1 << 30;

  private Ring() {}

  /** Rounds {@code dimension} up to a whole number of blocks. */
  public static int getPaddedLength(int dimension) {
    if (dimension < 1 || dimension > MAX_DIMENSION) {
      throw new IllegalArgumentException(
          "dimension must be in [1, " + MAX_DIMENSION + "], got " + dimension);
    }
    return Math.ceilDiv(dimension, DEGREE) * DEGREE;
  }

  /** Throws IllegalArgumentException unless {@code valueCount} is a whole number of blocks. */
  static int countBlocks(int valueCount) {
    if (valueCount < 0 || valueCount % DEGREE != 0) {
      throw new IllegalArgumentException(
          "valueCount must be a non-negative multiple of " + DEGREE + ", got " + valueCount);
    }
    return valueCount / DEGREE;
  }
}
