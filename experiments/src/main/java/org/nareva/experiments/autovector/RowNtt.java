package org.nareva.experiments.autovector;

import java.math.BigInteger;
import org.nareva.masking.Modulus;
import org.nareva.masking.Ring;

/**
 * The inverse negacyclic NTT of many ring elements at once: {@code rows[i][lane]} is entry {@code
 * i} of the element in that lane. Each butterfly is a loop over two separate arrays with one index,
 * the form that C2 vectorizes.
 *
 * <p>Integers are held in doubles and all arithmetic is exact. A product is reduced to a magnitude
 * below {@code q}; sums are left unreduced, so after 11 levels a magnitude is below 2^42.
 */
final class RowNtt {
  private static final int LEVEL_COUNT = Integer.numberOfTrailingZeros(Ring.DEGREE);

  private final Modulus modulus;
  private final double q;
  private final double reciprocal;
  private final int inverseDegree;

  /** {@code twiddles[i]} is psi to the power of minus the bit reversal of {@code i}. */
  private final int[] twiddles = new int[Ring.DEGREE];

  RowNtt(Modulus modulus) {
    this.modulus = modulus;
    q = modulus.getValue();
    reciprocal = 1 / q;
    inverseDegree = computePower(modulus, Ring.DEGREE, -1);
    int inverseRoot = computePower(modulus, findRoot(modulus), -1);
    int power = 1;
    for (int exponent = 0; exponent < Ring.DEGREE; exponent++) {
      twiddles[Integer.reverse(exponent) >>> (Integer.SIZE - LEVEL_COUNT)] = power;
      power = modulus.reduce((long) power * inverseRoot);
    }
  }

  /** Loads {@code residues[lane] * factor} into an input row, with the transform's 1/2048. */
  void loadProducts(double[] row, int[] residues, int factor) {
    double scaledFactor = modulus.reduce((long) factor * inverseDegree);
    double q = this.q;
    double reciprocal = this.reciprocal;
    for (int lane = 0; lane < row.length; lane++) {
      row[lane] = multiplyModulo(residues[lane], scaledFactor, q, reciprocal);
    }
  }

  /** Replaces loaded rows by unreduced coefficients. */
  void transformRows(double[][] rows) {
    transformRange(rows, 0, Ring.DEGREE, 1);
  }

  /** Gentleman-Sande, depth first so that the lower levels stay in cache. */
  private void transformRange(double[][] rows, int start, int length, int twiddleIndex) {
    int half = length / 2;
    if (half > 1) {
      transformRange(rows, start, half, 2 * twiddleIndex);
      transformRange(rows, start + half, half, 2 * twiddleIndex + 1);
    }
    for (int i = start; i < start + half; i++) {
      applyButterfly(rows[i], rows[i + half], twiddles[twiddleIndex], q, reciprocal);
    }
  }

  private static void applyButterfly(
      double[] low, double[] high, double twiddle, double q, double reciprocal) {
    for (int lane = 0; lane < low.length; lane++) {
      double x = low[lane];
      double y = high[lane];
      low[lane] = x + y;
      high[lane] = multiplyModulo(x - y, twiddle, q, reciprocal);
    }
  }

  /** One FMA recovers the rounding error of the product; the other subtracts a multiple of q. */
  private static double multiplyModulo(double x, double y, double q, double reciprocal) {
    double product = x * y;
    double roundingError = Math.fma(x, y, -product);
    return Math.fma(Math.rint(product * reciprocal), -q, product) + roundingError;
  }

  private static int computePower(Modulus modulus, int base, int exponent) {
    BigInteger q = BigInteger.valueOf(modulus.getValue());
    return BigInteger.valueOf(base).modPow(BigInteger.valueOf(exponent), q).intValueExact();
  }

  /** Returns psi, the 4096th root of unity derived from the smallest quadratic non-residue. */
  private static int findRoot(Modulus modulus) {
    int groupOrder = modulus.getValue() - 1;
    int base = 2;
    while (computePower(modulus, base, groupOrder / 2) == 1) {
      base++;
    }
    return computePower(modulus, base, groupOrder / (2 * Ring.DEGREE));
  }
}
