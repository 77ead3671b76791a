package org.nareva.privacy;

import java.util.Arrays;
import org.nareva.masking.Keystream;
import org.nareva.masking.Ring;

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

  /**
   * Replaces the first step of {@link #create} after a failed training: overwrites {@code rounded}
   * with a zero update, and the whole clip norm in the failure coordinate. That norm is below B, so
   * the release costs the same as any other.
   */
  public static void encodeFailure(int[] rounded, Calibration calibration) {
    Arrays.fill(rounded, 0);
    rounded[calibration.dimension()] = calibration.getGrid();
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
    new NoiseVector(calibration.sigma(), new int[rounded.length], random)
        .addTo(rounded, calibration);
  }

  /**
   * The first step of {@link #create}: overwrites all of {@code rounded} with the clipped and
   * rounded update. Its running time depends on {@code update}.
   */
  public static void roundUpdate(
      int[] rounded, float[] update, double clipNorm, double weight, Keystream random) {
    Accountant.checkPositive("clipNorm", clipNorm);
    if (!(weight > 0 && weight <= 1)) {
      throw new IllegalArgumentException("weight must be in (0, 1], got " + weight);
    }
    // No sum of squared floats overflows a double, so only NaN or infinity fails this check.
    double norm = Math.sqrt(computeSquaredNorm(update));
    if (!Double.isFinite(norm)) {
      throw new IllegalArgumentException("update contains NaN or infinity");
    }
    double scale =
        norm == 0 ? 0 : weight * Calibration.computeGrid(update.length) / Math.max(norm, clipNorm);
    int paddedLength = getLength(update.length);
    if (rounded.length != paddedLength) {
      throw new IllegalArgumentException(
          "release length must be " + paddedLength + ", got " + rounded.length);
    }
    Arrays.fill(rounded, update.length, paddedLength, 0);
    long maxSquaredNorm = Calibration.computeMaxSquaredNorm(update.length);
    long squaredNorm;
    // An attempt fails with probability at most exp(-1/2), and usually almost never.
    do {
      squaredNorm = roundRandomly(update, scale, rounded, random);
    } while (squaredNorm > maxSquaredNorm);
  }

  /** Independent partial sums let C2 vectorize; it may not reorder a single sum of doubles. */
  private static double computeSquaredNorm(float[] update) {
    double[] sums = new double[CHUNK_LENGTH];
    for (int start = 0; start < update.length; start += CHUNK_LENGTH) {
      addSquares(update, start, Math.min(CHUNK_LENGTH, update.length - start), sums);
    }
    return Arrays.stream(sums).sum();
  }

  private static void addSquares(float[] update, int start, int count, double[] sums) {
    for (int i = 0; i < count; i++) {
      double value = update[start + i];
      sums[i] += value * value;
    }
  }

  /** Returns the exact squared norm of {@code rounded}. */
  private static long roundRandomly(float[] update, double scale, int[] rounded, Keystream random) {
    long squaredNorm = 0;
    for (int start = 0; start < update.length; start += CHUNK_LENGTH) {
      int end = Math.min(start + CHUNK_LENGTH, update.length);
      random.fillInts(rounded, start, end - start);
      roundChunk(update, scale, rounded, start, end);
      squaredNorm += sumSquares(rounded, start, end);
    }
    return squaredNorm;
  }

  /** Replaces each random word by its value, rounded with that word as dither in (-1/2, 1/2). */
  private static void roundChunk(float[] update, double scale, int[] words, int start, int end) {
    for (int i = start; i < end; i++) {
      words[i] = (int) Math.rint(update[i] * scale + (words[i] | 1) * 0x1p-32);
    }
  }

  private static long sumSquares(int[] values, int start, int end) {
    long sum = 0;
    for (int i = start; i < end; i++) {
      sum += (long) values[i] * values[i];
    }
    return sum;
  }
}
