package org.nareva.privacy;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * A site's sum of clipped patients' vectors, before noise. Clamping and projection bring it into
 * the modulus's range, and never increase the distance between two sums.
 */
public final class SiteSum {
  private static final int MAX_SEQUENTIAL_TERM_COUNT = 64;

  /** Receives one coordinate of a rounded sum, in grid units. */
  @FunctionalInterface
  public interface ValueConsumer {
    void accept(int index, long value);
  }

  private final int[] indices;
  private final double[] values;

  /** {@code values} are in clip norms, at the distinct coordinates {@code indices}. */
  SiteSum(int[] indices, double[] values) {
    this.indices = indices;
    this.values = values;
  }

  /** Returns the sum of this and {@code other}, which have no coordinate in common. */
  public SiteSum concatenate(SiteSum other) {
    return new SiteSum(
        IntStream.concat(Arrays.stream(indices), Arrays.stream(other.indices)).toArray(),
        DoubleStream.concat(Arrays.stream(values), Arrays.stream(other.values)).toArray());
  }

  /** Adds the unrounded values, in clip norms, to their coordinates of {@code target}. */
  public void addTo(double[] target) {
    for (int position = 0; position < indices.length; position++) {
      target[indices[position]] += values[position];
    }
  }

  /** Clamps, projects and rounds this sum. Coordinates that {@code consumer} does not get are 0. */
  public void roundValues(Calibration calibration, ValueConsumer consumer) {
    double limit = computeLimit(calibration);
    int grid = calibration.getGrid();
    double[] clamped = new double[values.length];
    for (int position = 0; position < values.length; position++) {
      clamped[position] = Math.clamp(grid * values[position], -limit, limit);
    }
    double factor = computeFactor(calibration, sumSquares(clamped, 0, clamped.length));
    for (int position = 0; position < values.length; position++) {
      consumer.accept(indices[position], Math.round(factor * clamped[position]));
    }
  }

  /** Returns the magnitude to which a value is clamped, in grid units. */
  static double computeLimit(Calibration calibration) {
    if (!calibration.query().hasPatientUnit()) {
      throw new IllegalArgumentException(
          "a sum over patients cannot answer " + calibration.query());
    }
    // Statistics are only projected, which keeps their ratios and implies the same limit.
    return calibration.query() == Query.PATIENT_STATISTICS
        ? 0x1p100
        : (double) calibration.quantizationStep() * calibration.getValueLimit();
  }

  /** Returns the factor that projects a clamped sum of {@code squaredNorm}, in grid units. */
  static double computeFactor(Calibration calibration, double squaredNorm) {
    double normLimit =
        calibration.quantizationStep() * PatientParameters.computeNormLimit(calibration);
    return Math.min(1, normLimit / Math.sqrt(squaredNorm));
  }

  /**
   * Divides the rounded sum, which can exceed 32 bits, by the quantization step. Overwrites {@code
   * remainders}, which then get noise like a rounded update, and returns the quotients for {@link
   * #addQuotients}.
   */
  public int[] splitValues(Calibration calibration, int[] remainders) {
    int step = calibration.quantizationStep();
    int[] quotients = new int[remainders.length];
    Arrays.fill(remainders, 0);
    roundValues(
        calibration,
        (index, value) -> {
          quotients[index] = (int) (value / step);
          remainders[index] = (int) (value % step);
        });
    return quotients;
  }

  /** Completes a release from the noised, quantized remainders, since Q(w + K g) = Q(w) + g. */
  public static void addQuotients(int[] release, int[] quotients, int count) {
    for (int i = 0; i < count; i++) {
      release[i] += quotients[i];
    }
  }

  /** Sums pairwise, so the relative error is under 2^-46 for any length. */
  static double sumSquares(double[] values, int start, int end) {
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
}
