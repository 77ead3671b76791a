package org.nareva.experiments.twobyte;

import java.util.Arrays;
import org.nareva.masking.Keystream;

/**
 * An orthogonal map that spreads each coordinate over a segment: public random signs, then a
 * normalized Walsh-Hadamard transform of each segment. A segment length of 1 is the identity.
 *
 * @param segmentLength a power of two
 */
public record HadamardRotation(int segmentLength, long seed) {
  public HadamardRotation {
    if (Integer.bitCount(segmentLength) != 1 || segmentLength < 1) {
      throw new IllegalArgumentException(
          "segmentLength must be a power of two, got " + segmentLength);
    }
  }

  /** Rounds {@code dimension} up to whole segments. */
  public static int getRotatedLength(int dimension, int segmentLength) {
    return Math.ceilDiv(dimension, segmentLength) * segmentLength;
  }

  /** Returns the rotation of {@code values}, padded with zeros to whole segments. */
  public float[] rotate(float[] values) {
    if (segmentLength == 1) {
      return values;
    }
    float[] rotated = Arrays.copyOf(values, getRotatedLength(values.length, segmentLength));
    applySigns(rotated);
    transformSegments(rotated);
    return rotated;
  }

  /** Inverts {@link #rotate} in place. */
  public void rotateBack(float[] values) {
    if (segmentLength > 1) {
      transformSegments(values);
      applySigns(values);
    }
  }

  /** Also applies the normalization, which commutes with the transform. */
  private void applySigns(float[] values) {
    Keystream signs = Keystream.fromSeed(new byte[0], "nareva/rotation/" + seed);
    float scale = (float) (1 / Math.sqrt(segmentLength));
    for (int start = 0; start < values.length; start += Integer.SIZE) {
      int bits = signs.nextInt();
      for (int i = start; i < Math.min(start + Integer.SIZE, values.length); i++) {
        values[i] *= scale * (((bits >>> (i - start)) & 1) * 2 - 1);
      }
    }
  }

  private void transformSegments(float[] values) {
    for (int start = 0; start < values.length; start += segmentLength) {
      for (int distance = 1; distance < segmentLength; distance *= 2) {
        applyLevel(values, start, distance);
      }
    }
  }

  private void applyLevel(float[] values, int start, int distance) {
    for (int n = 0; n < segmentLength / 2; n++) {
      int index = start + n + (n & -distance);
      float low = values[index];
      float high = values[index + distance];
      values[index] = low + high;
      values[index + distance] = low - high;
    }
  }
}
