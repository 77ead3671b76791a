package org.nareva.masking;

import java.util.Arrays;

/**
 * Shamir sharing of a vector over {@code Z_q}, one polynomial for each coordinate. Shares at the
 * same point add up to a share of the sum. Points are distinct and in {@code [1, q)}.
 *
 * <p>To share a new uniform secret, draw {@code threshold} uniform shares. They determine the
 * secret and the other shares, and any {@code threshold} of all these values are independent.
 */
public final class Shamir {
  private final Modulus modulus;
  private final int threshold;

  public Shamir(Modulus modulus, int threshold) {
    if (threshold < 1) {
      throw new IllegalArgumentException("threshold must be at least 1, got " + threshold);
    }
    this.modulus = modulus;
    this.threshold = threshold;
  }

  /**
   * Returns the value at zero of the polynomial through all the given shares, of which there must
   * be at least {@code threshold}. A wrong share gives a wrong result, not an error.
   */
  public int[] interpolate(int[] points, int[][] shares) {
    return evaluateAt(0, points, shares);
  }

  /** As {@link #interpolate}, at {@code target}: the share of the holder at that point. */
  public int[] evaluateAt(int target, int[] points, int[][] shares) {
    checkPoints(points);
    if (shares.length != points.length) {
      throw new IllegalArgumentException(
          "expected " + points.length + " shares, got " + shares.length);
    }
    long[] sums = new long[shares[0].length];
    // A division costs far more than a product, so the sums are reduced only before they overflow.
    long maxTermCount = Long.MAX_VALUE / ((long) modulus.getValue() * modulus.getValue());
    for (int holder = 0; holder < points.length; holder++) {
      int[] share = shares[holder];
      if (share.length != sums.length) {
        throw new IllegalArgumentException(
            "share lengths differ: " + sums.length + " and " + share.length);
      }
      modulus.checkResidues(share, 0, share.length);
      long coefficient = computeLagrangeCoefficient(target, points, points[holder]);
      for (int i = 0; i < sums.length; i++) {
        sums[i] += coefficient * share[i];
      }
      if ((holder + 1) % maxTermCount == 0) {
        Arrays.setAll(sums, index -> modulus.reduce(sums[index]));
      }
    }
    int[] result = new int[sums.length];
    for (int i = 0; i < result.length; i++) {
      result[i] = modulus.reduce(sums[i]);
    }
    Arrays.fill(sums, 0);
    return result;
  }

  private int computeLagrangeCoefficient(int target, int[] points, int point) {
    int numerator = 1;
    int denominator = 1;
    for (int other : points) {
      if (other != point) {
        numerator = modulus.multiply(numerator, other - target);
        denominator = modulus.multiply(denominator, other - point);
      }
    }
    return modulus.multiply(numerator, modulus.computePower(denominator, -1));
  }

  private void checkPoints(int[] points) {
    long validCount =
        Arrays.stream(points).filter(x -> x > 0 && x < modulus.getValue()).distinct().count();
    if (validCount != points.length || validCount < threshold) {
      throw new IllegalArgumentException(
          "points must be at least %d distinct values in [1, %s), got %s"
              .formatted(threshold, modulus, Arrays.toString(points)));
    }
  }
}
