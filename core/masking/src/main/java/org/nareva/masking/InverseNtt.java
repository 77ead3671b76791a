package org.nareva.masking;

import static org.nareva.masking.Lanes.DOUBLES;
import static org.nareva.masking.Lanes.ROUNDING_BIAS;

import jdk.incubator.vector.DoubleVector;

/**
 * The inverse negacyclic NTT of a group of ring elements, one in each SIMD lane: {@code data[8 i +
 * lane]} is entry {@code i} of the element in that lane, so no butterfly crosses lanes.
 *
 * <p>Integers are held in doubles and all arithmetic is exact. A product is reduced to a magnitude
 * below {@code q}; sums are left unreduced, so after 11 levels a magnitude is below 2^42.
 */
final class InverseNtt {
  static final int LANE_COUNT = 8;
  static final int GROUP_LENGTH = LANE_COUNT * Ring.DEGREE;

  /** The values of two adjacent entries. */
  private static final int PAIR_LENGTH = 2 * LANE_COUNT;

  /** The values of a tile, 32 KiB, fit the L1 cache. */
  private static final int TILE_LENGTH = GROUP_LENGTH / 4;

  private static final int LEVEL_COUNT = Integer.numberOfTrailingZeros(Ring.DEGREE);

  private final Modulus modulus;
  private final double q;
  private final double reciprocal;
  private final int inverseDegree;

  /** Whether the product of a residue and a magnitude of at most 2^32 fits a double. */
  private final boolean hasExactProducts;

  /** {@code twiddles[i]} is psi to the power of minus the bit reversal of {@code i}. */
  private final double[] twiddles = new double[Ring.DEGREE];

  InverseNtt(Modulus modulus) {
    this.modulus = modulus;
    q = modulus.getValue();
    reciprocal = 1 / q;
    hasExactProducts = modulus.getBitWidth() <= Double.PRECISION - Integer.SIZE;
    inverseDegree = modulus.computePower(Ring.DEGREE, -1);
    int inverseRoot = modulus.computePower(findRoot(modulus), -1);
    int power = 1;
    for (int exponent = 0; exponent < Ring.DEGREE; exponent++) {
      twiddles[Integer.reverse(exponent) >>> (Integer.SIZE - LEVEL_COUNT)] = power;
      power = modulus.multiply(power, inverseRoot);
    }
  }

  /** Returns the factors that multiply by {@code sign * key}, with the transform's 1/2048. */
  double[] createFactors(int[] key, int sign) {
    double[] factors = new double[Ring.DEGREE];
    for (int i = 0; i < Ring.DEGREE; i++) {
      factors[i] = modulus.multiply(sign * key[i], inverseDegree);
    }
    return factors;
  }

  /**
   * Returns the weight of each NTT entry in the sum of an element's coefficients: {@code 2 / (2048
   * (1 - 1/z))} for the entry's point z.
   */
  int[] computeSumWeights() {
    int inversePoint = modulus.computePower(findRoot(modulus), -1);
    int ratio = modulus.multiply(inversePoint, inversePoint);
    int[] denominators = new int[Ring.DEGREE];
    for (int exponent = 0; exponent < Ring.DEGREE; exponent++) {
      denominators[Integer.reverse(exponent) >>> (Integer.SIZE - LEVEL_COUNT)] = 1 - inversePoint;
      inversePoint = modulus.multiply(inversePoint, ratio);
    }
    // Batch inversion: prefix products, one inverse, and a backward pass.
    int[] weights = new int[Ring.DEGREE];
    int product = 1;
    for (int i = 0; i < Ring.DEGREE; i++) {
      weights[i] = product;
      product = modulus.multiply(product, denominators[i]);
    }
    int factor = modulus.computePower(modulus.multiply(product, Ring.DEGREE / 2), -1);
    for (int i = Ring.DEGREE - 1; i >= 0; i--) {
      weights[i] = modulus.multiply(weights[i], factor);
      factor = modulus.multiply(factor, denominators[i]);
    }
    return weights;
  }

  /**
   * Multiplies entry {@code i} of each lane by {@code factors[i]}, and stores the unreduced
   * coefficients in {@code data}. {@code entries} may be any integers.
   */
  void transformProduct(int[] entries, double[] factors, double[] data) {
    for (int start = 0; start < GROUP_LENGTH; start += TILE_LENGTH) {
      applyFirstLevel(entries, data, start, factors);
      for (int distance = 2 * LANE_COUNT; distance < TILE_LENGTH; distance *= 4) {
        applyTwoLevels(data, distance, start / 4);
      }
    }
    for (int first = 0; first < GROUP_LENGTH / 4; first += TILE_LENGTH / 4) {
      applyTwoLevels(data, TILE_LENGTH, first);
    }
  }

  /**
   * Multiplies a tile by the factors, and applies the Gentleman-Sande level of adjacent entries.
   */
  private void applyFirstLevel(int[] entries, double[] data, int start, double[] factors) {
    double q = this.q;
    double reciprocal = this.reciprocal;
    boolean exact = hasExactProducts;
    double[] twiddles = this.twiddles;
    for (int pair = start / PAIR_LENGTH; pair < (start + TILE_LENGTH) / PAIR_LENGTH; pair++) {
      double xFactor = factors[2 * pair];
      double yFactor = factors[2 * pair + 1];
      double twiddle = twiddles[Ring.DEGREE / 2 + pair];
      for (int lane = 0; lane < LANE_COUNT; lane += DOUBLES.length()) {
        int index = pair * PAIR_LENGTH + lane;
        DoubleVector x =
            multiplyModulo(Lanes.loadAsDoubles(entries, index), xFactor, q, reciprocal, exact);
        DoubleVector y =
            multiplyModulo(
                Lanes.loadAsDoubles(entries, index + LANE_COUNT), yFactor, q, reciprocal, exact);
        x.add(y).intoArray(data, index);
        multiplyModulo(x.sub(y), twiddle, q, reciprocal, exact).intoArray(data, index + LANE_COUNT);
      }
    }
  }

  /**
   * Applies the levels at {@code distance} and twice that to a tile's worth of values: the radix-4
   * butterflies from number {@code first}, counted over all lanes.
   */
  private void applyTwoLevels(double[] data, int distance, int first) {
    double q = this.q;
    double reciprocal = this.reciprocal;
    boolean exact = hasExactProducts;
    int distanceBits = Integer.numberOfTrailingZeros(distance);
    double[] twiddles = this.twiddles;
    for (int n = first; n < first + TILE_LENGTH / 4; n += PAIR_LENGTH) {
      int start = n + 3 * (n & -distance);
      int node = (GROUP_LENGTH / 4 + n) >>> distanceBits;
      double twiddle = twiddles[node];
      double leftTwiddle = twiddles[2 * node];
      double rightTwiddle = twiddles[2 * node + 1];
      // Scalar instructions limit this loop, so two entries share their twiddles and range checks.
      for (int offset = 0; offset < PAIR_LENGTH; offset += DOUBLES.length()) {
        int index = start + offset;
        DoubleVector x0 = load(data, index);
        DoubleVector x1 = load(data, index + distance);
        DoubleVector x2 = load(data, index + 2 * distance);
        DoubleVector x3 = load(data, index + 3 * distance);
        DoubleVector y0 = x0.add(x1);
        DoubleVector y1 = multiplyModulo(x0.sub(x1), leftTwiddle, q, reciprocal, exact);
        DoubleVector y2 = x2.add(x3);
        DoubleVector y3 = multiplyModulo(x2.sub(x3), rightTwiddle, q, reciprocal, exact);
        y0.add(y2).intoArray(data, index);
        y1.add(y3).intoArray(data, index + distance);
        multiplyModulo(y0.sub(y2), twiddle, q, reciprocal, exact)
            .intoArray(data, index + 2 * distance);
        multiplyModulo(y1.sub(y3), twiddle, q, reciprocal, exact)
            .intoArray(data, index + 3 * distance);
      }
    }
  }

  private static DoubleVector load(double[] data, int index) {
    return DoubleVector.fromArray(DOUBLES, data, index);
  }

  /** One FMA subtracts a multiple of q; another recovers the product's rounding error, if any. */
  private static DoubleVector multiplyModulo(
      DoubleVector x, double factor, double q, double reciprocal, boolean exact) {
    DoubleVector product = x.mul(factor);
    DoubleVector quotient = product.fma(reciprocal, ROUNDING_BIAS).sub(ROUNDING_BIAS);
    DoubleVector remainder = quotient.fma(DoubleVector.broadcast(DOUBLES, -q), product);
    return exact
        ? remainder
        : remainder.sub(x.fma(DoubleVector.broadcast(DOUBLES, -factor), product));
  }

  /** Returns psi, the 4096th root of unity derived from the smallest quadratic non-residue. */
  private static int findRoot(Modulus modulus) {
    int groupOrder = modulus.getValue() - 1;
    int base = 2;
    while (modulus.computePower(base, groupOrder / 2) == 1) {
      base++;
    }
    return modulus.computePower(base, groupOrder / (2 * Ring.DEGREE));
  }
}
