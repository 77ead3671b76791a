package org.nareva.privacy;

/**
 * The formulas of {@link Calibration} under the patient unit. docs/design/patient-unit-proof.md has
 * them.
 */
final class PatientParameters {
  /** Rounding adds under 1 part in this many to the sensitivity. */
  private static final int GRID_RATIO = 128;

  /** Floating-point error adds under 1 part in this many. */
  private static final int ERROR_RATIO = 1024;

  /** The next modulus is the largest of 16 bits. */
  private static final long MIN_GRADIENT_RANGE = 61_440;

  private static final long MIN_GRADIENT_LIMIT = 18;
  private static final long STATISTICS_RANGE = (1L << 31) - (1 << 20);

  /** A site's statistics may have about this many clip norms, which 250,000 records reach. */
  private static final long MIN_STATISTICS_NORM = 1 << 16;

  private static final double GRADIENT_NORM_FRACTION = 0.1;

  private PatientParameters() {}

  /** Returns G, the clip norm in grid units. */
  static int computeGrid(int dimension) {
    return GRID_RATIO * computeRootLength(dimension);
  }

  /** Returns B, the most by which one patient changes a rounded sum, in grid units. */
  static int computeSensitivity(int dimension) {
    int grid = computeGrid(dimension);
    return grid + Math.ceilDiv(grid, ERROR_RATIO) + computeRootLength(dimension);
  }

  /**
   * The quantization step is about sigma / 8.5, and a smaller one would not hold the statistics.
   */
  static long computeMinSigma(Query query, int dimension, int rosterSize) {
    return query == Query.PATIENT_STATISTICS
        ? 9L * computeGrid(dimension) * rosterSize / MIN_STATISTICS_NORM
        : 0;
  }

  /** Returns the value that the modulus must exceed. */
  static long computeSumRange(Query query, int rosterSize, double noiseBound) {
    return Math.max(
        query == Query.PATIENT_STATISTICS ? STATISTICS_RANGE : MIN_GRADIENT_RANGE,
        2 * (rosterSize * MIN_GRADIENT_LIMIT + (long) Math.ceil(noiseBound)));
  }

  /** Returns the L2 norm to which a sum is projected, in units of a release. */
  static double computeNormLimit(Calibration calibration) {
    int valueLimit = calibration.getValueLimit();
    return calibration.query() == Query.PATIENT_STATISTICS
        ? valueLimit - 1
        : GRADIENT_NORM_FRACTION * valueLimit * computeRootLength(calibration.dimension());
  }

  static int computeRootLength(int dimension) {
    return (int) Math.ceil(Math.sqrt(Release.getLength(dimension)));
  }
}
