package org.nareva.masking;

/** Norms of {@code values[0, count)}, in loops that the JIT vectorizes. */
public final class Norms {
  private Norms() {}

  /** Adds integers, which unlike doubles may be added in any order. */
  public static double computeSquaredNorm(int[] values, int count) {
    long highSum = 0;
    long lowSum = 0;
    for (int index = 0; index < count; index++) {
      long square = (long) values[index] * values[index];
      highSum += square >>> Integer.SIZE;
      lowSum += square & 0xffff_ffffL;
    }
    return 0x1p32 * (double) highSum + (double) lowSum;
  }

  public static long computeMaxMagnitude(int[] values, int count) {
    int min = 0;
    int max = 0;
    for (int index = 0; index < count; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    return Math.max(-(long) min, max);
  }
}
