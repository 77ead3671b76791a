package org.nareva.privacy;

import org.nareva.masking.Ring;

/**
 * The steps of {@link SiteSum} for the dense result of a trainer that is trusted to have clipped
 * each patient's term. Two passes over its chunks need no whole vector. Thread-safe.
 */
public final class TrustedSum {
  private final Calibration calibration;
  private final double scale;
  private final double limit;

  /** {@code weight} is the site's, in (0, 1]. */
  public TrustedSum(Calibration calibration, double clipNorm, double weight) {
    Release.checkWeight(weight);
    this.calibration = calibration;
    limit = SiteSum.computeLimit(calibration);
    scale = calibration.getGrid() * weight / clipNorm;
  }

  /** The first pass: returns the squared norm of the finite {@code sum[0, count)}, clamped. */
  public double computeSquaredNorm(float[] sum, int count) {
    double[] blockNorms = new double[Math.ceilDiv(count, Ring.DEGREE)];
    double[] clamped = new double[Ring.DEGREE];
    for (int block = 0; block < blockNorms.length; block++) {
      int length = Math.min(Ring.DEGREE, count - block * Ring.DEGREE);
      clampRange(sum, block * Ring.DEGREE, clamped, length);
      blockNorms[block] = SiteSum.sumSquares(clamped, 0, length);
    }
    return addPairwise(blockNorms);
  }

  /** Adds results of {@link #computeSquaredNorm} with the accuracy that the proof assumes. */
  public static double addPairwise(double[] terms) {
    return terms.length == 0 ? 0 : addPairwise(terms, 0, terms.length);
  }

  private static double addPairwise(double[] terms, int start, int end) {
    int middle = (start + end) >>> 1;
    return end - start == 1
        ? terms[start]
        : addPairwise(terms, start, middle) + addPairwise(terms, middle, end);
  }

  /**
   * The second pass: as {@link SiteSum#splitValues}, for {@code sum[0, count)}. No branch or
   * address depends on the values.
   *
   * @param squaredNorm the first pass's total over the whole sum
   */
  public void splitChunk(
      float[] sum, int count, double squaredNorm, int[] remainders, int[] quotients) {
    double factor = SiteSum.computeFactor(calibration, squaredNorm);
    double step = calibration.quantizationStep();
    double reciprocal = 1 / step;
    double scale = this.scale;
    double limit = this.limit;
    for (int i = 0; i < count; i++) {
      // Each term is an integer below 2^53, so the remainder is exact.
      double rounded = Math.rint(factor * Math.max(-limit, Math.min(limit, scale * sum[i])));
      double quotient = Math.rint(rounded * reciprocal);
      quotients[i] = (int) quotient;
      remainders[i] = (int) (rounded - quotient * step);
    }
  }

  private void clampRange(float[] sum, int offset, double[] clamped, int count) {
    double scale = this.scale;
    double limit = this.limit;
    for (int i = 0; i < count; i++) {
      clamped[i] = Math.max(-limit, Math.min(limit, scale * sum[offset + i]));
    }
  }
}
