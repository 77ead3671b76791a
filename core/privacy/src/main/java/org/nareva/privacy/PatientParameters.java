package org.nareva.privacy;

/**
 * The sensitivity of the patient unit, which docs/design/patient-unit-proof.md derives, and the
 * ranges of its stored rounds. {@link RotatedRange} has those of new rounds.
 */
final class PatientParameters {
  /** Rounding adds under 1 part in this many to the sensitivity. */
  private static final int GRID_RATIO = 128;

  /** Floating-point error adds under 1 part in this many. */
  private static final int ERROR_RATIO = 1024;

  /** The next modulus is the largest of 16 bits. */
  private static final long MIN_GRADIENT_RANGE = 61_440;

  /** The next modulus is the largest of 20 bits. */
  private static final long MIN_WIDE_GRADIENT_RANGE = 1_032_192;

  /** For an average site. */
  private static final long MIN_GRADIENT_LIMIT = 18;

  static final long MAX_RANGE = (1L << 31) - (1 << 20);

  /** At the largest grid, the smallest sigma gives a norm limit of about a quarter of this. */
  private static final long MIN_STATISTICS_NORM = 1 << 16;

  private static final double GRADIENT_NORM_FRACTION = 0.1;

  private PatientParameters() {}

  /**
   * Returns G, the clip norm in grid units. A grid below the largest raises the norm limit and the
   * noise, both in clip norms. B, and so the cost, remain those of the largest.
   */
  static int computeGrid(Calibration calibration) {
    if (calibration.sumRange() == SumRange.ROTATED) {
      return calibration.createRotatedRange().computeGrid(calibration.modulus());
    }
    int maxGrid = computeMaxGrid(calibration.dimension());
    int minNorm = calibration.sumRange().getMinStatisticsNorm();
    if (calibration.query() != Query.PATIENT_STATISTICS || minNorm == 0) {
      return maxGrid;
    }
    long normLimit = calibration.quantizationStep() * (long) computeNormLimit(calibration);
    return Math.clamp(normLimit / minNorm, 1, maxGrid);
  }

  static int computeMaxGrid(int dimension) {
    return GRID_RATIO * computeRootLength(dimension);
  }

  /** Returns B, the most by which one patient changes a rounded sum, in grid units. */
  static int computeSensitivity(int dimension) {
    int grid = computeMaxGrid(dimension);
    return grid + Math.ceilDiv(grid, ERROR_RATIO) + computeRootLength(dimension);
  }

  /**
   * The quantization step is about sigma / 8.5, and a smaller one would not hold the statistics.
   */
  static long computeMinSigma(Query query, int dimension, int rosterSize) {
    return query == Query.PATIENT_STATISTICS
        ? 9L * computeMaxGrid(dimension) * rosterSize / MIN_STATISTICS_NORM
        : 0;
  }

  /** Returns the value that the modulus must exceed. */
  static long computeSumRange(Query query, SumRange sumRange, int rosterSize, double noiseBound) {
    int factor = sumRange.getGradientFactor();
    long gradientRange = factor == 1 ? MIN_GRADIENT_RANGE : MIN_WIDE_GRADIENT_RANGE;
    return Math.max(
        query == Query.PATIENT_STATISTICS ? MAX_RANGE : gradientRange,
        2 * (rosterSize * MIN_GRADIENT_LIMIT * factor + (long) Math.ceil(noiseBound)));
  }

  /** Returns the largest L2 norm of the signal in a total, in units of a release. */
  static double computeSignalNorm(Calibration calibration, int siteCount, double rootLength) {
    double roundingNorm = rootLength / 2 / calibration.quantizationStep();
    return calibration.sumRange() == SumRange.ROTATED
        ? calibration.createRotatedRange().countPatients(calibration.modulus())
                / calibration.getUnit()
            + siteCount * (roundingNorm + 1)
        : siteCount * (computeNormLimit(calibration) + roundingNorm);
  }

  /** Returns the L2 norm to which a stored round's sums were projected, in units of a release. */
  private static double computeNormLimit(Calibration calibration) {
    int valueLimit = calibration.getValueLimit();
    return calibration.query() == Query.PATIENT_STATISTICS
        ? valueLimit - 1
        : GRADIENT_NORM_FRACTION * valueLimit * computeRootLength(calibration.dimension());
  }

  static int computeRootLength(int dimension) {
    return (int) Math.ceil(Math.sqrt(Release.getLength(dimension)));
  }
}
