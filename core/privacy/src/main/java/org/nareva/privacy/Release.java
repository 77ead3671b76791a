package org.nareva.privacy;

import java.util.Arrays;
import org.nareva.masking.Keystream;
import org.nareva.masking.Ring;
import org.nareva.masking.Vectors;

/**
 * Turns an update into the only form in which it may be masked: an integer vector of norm at most
 * B, plus noise, quantized. The norm is checked in integers, so floating-point error cannot weaken
 * privacy.
 */
public final class Release {
  private static final int CHUNK_LENGTH = 1024;

  private Release() {}

  /**
   * Clips {@code update} to {@code clipNorm}, scales it by {@code weight}, rounds it at random to
   * units of {@code clipNorm / grid}, pads it to whole blocks, adds noise to every coordinate and
   * quantizes the result to units of {@code clipNorm * calibration.getUnit()}.
   *
   * @param weight the site's roster weight, in (0, 1]
   * @param random a secret stream
   * @throws IllegalArgumentException for a wrong length, NaN, infinity or an argument out of range;
   *     the message holds nothing of the update's values
   */
  public static int[] create(
      float[] update, double clipNorm, double weight, Calibration calibration, Keystream random) {
    if (update.length != calibration.dimension()) {
      throw new IllegalArgumentException(
          "update length must be " + calibration.dimension() + ", got " + update.length);
    }
    int[] release = new int[getLength(update.length)];
    roundUpdate(release, update, clipNorm, weight, random);
    addNoise(release, calibration, random);
    return release;
  }

  /** Returns the length of a release: the update, the failure coordinate, and padding. */
  public static int getLength(int dimension) {
    return Ring.getPaddedLength(dimension + 1);
  }

  /** Returns the noised number of failed trainings in {@code aggregate}, a sum of releases. */
  public static double estimateFailureCount(int[] aggregate, Calibration calibration) {
    return aggregate[calibration.dimension()] * calibration.getUnit();
  }

  /**
   * The second step of {@link #create}: adds noise to {@code rounded} and quantizes it, in place.
   * No branch or address depends on its values.
   */
  public static void addNoise(int[] rounded, Calibration calibration, Keystream random) {
    new NoiseStream(calibration, random).addTo(rounded, rounded.length);
  }

  /**
   * The first step of {@link #create}: overwrites all of {@code rounded} with the clipped and
   * rounded update. Its running time depends on {@code update}.
   */
  public static void roundUpdate(
      int[] rounded, float[] update, double clipNorm, double weight, Keystream random) {
    int dimension = update.length;
    double scale = computeScale(dimension, computeSquaredNorm(update, dimension), clipNorm, weight);
    int paddedLength = getLength(dimension);
    if (rounded.length != paddedLength) {
      throw new IllegalArgumentException(
          "release length must be " + paddedLength + ", got " + rounded.length);
    }
    Arrays.fill(rounded, dimension, paddedLength, 0);
    do {
      new RandomRounding(random).roundValues(update, dimension, scale, rounded);
    } while (!isWithinBound(dimension, Vectors.computeSquaredNorm(rounded, dimension)));
  }

  /** Returns the factor from an update of {@code squaredNorm} to its clipped values on the grid. */
  public static double computeScale(
      int dimension, double squaredNorm, double clipNorm, double weight) {
    Accountant.checkPositive("clipNorm", clipNorm);
    checkWeight(weight);
    // No sum of squared floats overflows a double, so only NaN or infinity fails this check.
    double norm = Math.sqrt(squaredNorm);
    if (!Double.isFinite(norm)) {
      throw new IllegalArgumentException("update contains NaN or infinity");
    }
    return norm == 0 ? 0 : weight * Calibration.computeGrid(dimension) / Math.max(norm, clipNorm);
  }

  /**
   * Returns whether a rounded update with the exact {@code squaredNorm} may be released. Otherwise
   * it must be rounded again, which has probability at most 1/2.
   */
  public static boolean isWithinBound(int dimension, long squaredNorm) {
    return squaredNorm <= Calibration.computeMaxSquaredNorm(dimension);
  }

  static void checkWeight(double weight) {
    if (!(weight > 0 && weight <= 1)) {
      throw new IllegalArgumentException("weight must be in (0, 1], got " + weight);
    }
  }

  /** Returns the squared norm of {@code update[0, count)}. */
  public static double computeSquaredNorm(float[] update, int count) {
    // Independent partial sums let C2 vectorize; it may not reorder a single sum of doubles.
    double[] sums = new double[CHUNK_LENGTH];
    for (int start = 0; start < count; start += CHUNK_LENGTH) {
      addSquares(update, start, Math.min(CHUNK_LENGTH, count - start), sums);
    }
    double total = 0;
    for (double sum : sums) {
      total += sum;
    }
    return total;
  }

  private static void addSquares(float[] update, int start, int count, double[] sums) {
    for (int i = 0; i < count; i++) {
      double value = update[start + i];
      sums[i] += value * value;
    }
  }
}
