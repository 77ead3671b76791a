package org.nareva.masking;

/**
 * Switches residues mod q to codes mod {@code p = 2^bitWidth - 1}, and lifts codes back. Both
 * moduli are odd, so neither rounding has a tie, and the error of a uniform residue is symmetric
 * about zero. docs/design/quantization.md derives its distribution. Needs no Vector API.
 * Thread-safe.
 */
public final class ModulusSwitch {
  public static final int MIN_BIT_WIDTH = 2;

  private final int modulus;
  private final int codeCount;

  /** Throws IllegalArgumentException unless {@code bitWidth} is below that of {@code modulus}. */
  public ModulusSwitch(Modulus modulus, int bitWidth) {
    if (bitWidth < MIN_BIT_WIDTH || bitWidth >= modulus.getBitWidth()) {
      throw new IllegalArgumentException(
          "bitWidth must be in [%d, %d) for modulus %s, got %d"
              .formatted(MIN_BIT_WIDTH, modulus.getBitWidth(), modulus, bitWidth));
    }
    this.modulus = modulus.getValue();
    codeCount = (1 << bitWidth) - 1;
  }

  /** Returns m, the largest magnitude of a rounding error. */
  public int getMaxError() {
    return (modulus / 2 + codeCount / 2) / codeCount;
  }

  /** Returns the variance of the rounding error of a uniform residue. */
  public double getErrorVariance() {
    double maxError = getMaxError();
    // Each error of a magnitude below maxError occurs for exactly codeCount residues.
    double interiorProbability = (2 * maxError - 1) * codeCount / modulus;
    return interiorProbability * maxError * (maxError - 1) / 3
        + (1 - interiorProbability) * maxError * maxError;
  }

  /** Replaces the block of residues at {@code values[offset]} by their codes. */
  void switchBlock(int[] values, int offset) {
    rescaleBlock(values, offset, codeCount, modulus);
    int codeCount = this.codeCount;
    for (int i = offset; i < offset + Ring.DEGREE; i++) {
      values[i] &= (values[i] - codeCount) >> 31;
    }
  }

  /** Replaces a block of codes by residues. The invalid code {@code p} becomes q. */
  void liftBlock(int[] values, int offset) {
    rescaleBlock(values, offset, modulus, codeCount);
  }

  /**
   * Multiplies by {@code numerator / denominator} and rounds to the nearest integer, exactly. The
   * truncated estimate is the result or one less, and its remainder, which fits an int although the
   * products overflow, selects between them.
   */
  private static void rescaleBlock(int[] values, int offset, int numerator, int denominator) {
    int shift = Integer.numberOfLeadingZeros(numerator);
    int half = denominator / 2;
    if (denominator < 1 << (shift - 1)) {
      // A 32-bit fixed-point ratio errs by under denominator / 2^shift, which is under 1/2.
      int ratio = (int) (((long) numerator << shift) / denominator);
      for (int i = offset; i < offset + Ring.DEGREE; i++) {
        int estimate = (values[i] * ratio) >>> shift;
        values[i] = estimate + ((half - values[i] * numerator + estimate * denominator) >>> 31);
      }
    } else {
      double ratio = (double) numerator / denominator;
      for (int i = offset; i < offset + Ring.DEGREE; i++) {
        int estimate = (int) (values[i] * ratio);
        values[i] = estimate + ((half - values[i] * numerator + estimate * denominator) >>> 31);
      }
    }
  }
}
