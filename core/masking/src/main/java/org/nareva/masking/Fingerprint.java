package org.nareva.masking;

import static jdk.incubator.vector.VectorOperators.ADD;
import static org.nareva.masking.Lanes.DOUBLES;

import java.util.Arrays;
import java.util.Objects;
import jdk.incubator.vector.DoubleVector;

/**
 * Public random linear forms of a vector mod {@code q}. Fingerprints add as vectors do. Each form
 * weights a value by a coefficient for its block times one for its index in the block, so it misses
 * a fixed error with probability under {@code 2/q}, and all five with probability under 2^-62. That
 * detects accidents, not a forger, who can read the coefficients. Thread-safe.
 */
public final class Fingerprint {
  public static final int LENGTH = 5;

  private static final int MAX_BLOCK_COUNT = Ring.MAX_DIMENSION / Ring.DEGREE;

  /** A block's 2^11 products of this many bits add up exactly in a double. */
  private static final int PRODUCT_BITS = Double.PRECISION - 11;

  private final Modulus modulus;
  private final Keystream blockStream;

  private final int limbBits;

  /** Each limb's coefficients, from the most significant, in SIMD order. */
  private final double[][] indexLimbs;

  /**
   * The residues of {@code blockStream} so far, {@code LENGTH} entries a block; guarded by this.
   */
  private int[] blockCoefficients = new int[0];

  public Fingerprint(Modulus modulus, byte[] specHash) {
    this.modulus = modulus;
    blockStream = Keystream.fromSeed(specHash, "nareva/fingerprint/block/v1");
    Keystream stream = Keystream.fromSeed(specHash, "nareva/fingerprint/index/v1");
    limbBits = PRODUCT_BITS - modulus.getBitWidth();
    indexLimbs = new double[Math.ceilDiv(modulus.getBitWidth(), limbBits)][LENGTH * Ring.DEGREE];
    for (int form = 0; form < LENGTH; form++) {
      int[] coefficients = stream.sampleResidues(modulus, Ring.DEGREE);
      for (int limb = indexLimbs.length - 1; limb >= 0; limb--) {
        for (int i = 0; i < Ring.DEGREE; i++) {
          int lane = i % DOUBLES.length();
          indexLimbs[limb][(i - lane) * LENGTH + form * DOUBLES.length() + lane] =
              coefficients[i] & ((1 << limbBits) - 1);
          coefficients[i] >>>= limbBits;
        }
      }
    }
  }

  /** Returns the fingerprint of a whole padded vector. Values may be any integers. */
  public int[] compute(int[] values) {
    return compute(values, 0, values.length, 0);
  }

  /**
   * Returns the fingerprint of the vector that holds the given whole blocks from block {@code
   * firstBlock} on, and zeros elsewhere. The results for a vector's pieces add up to its own.
   */
  public int[] compute(int[] values, int offset, int count, int firstBlock) {
    Objects.checkFromIndexSize(offset, count, values.length);
    int blockCount = Ring.countBlocks(count);
    Objects.checkFromIndexSize(firstBlock, blockCount, MAX_BLOCK_COUNT);
    int[] coefficients = getBlockCoefficients(firstBlock + blockCount);
    int[] result = new int[LENGTH];
    long[] products = new long[2 * LENGTH];
    for (int block = 0; block < blockCount; block += 2) {
      int pairLength = Math.min(2, blockCount - block);
      int start = offset + block * Ring.DEGREE;
      multiplyBlocks(values, start, start + (pairLength - 1) * Ring.DEGREE, products);
      for (int i = 0; i < pairLength * LENGTH; i++) {
        long coefficient = coefficients[(firstBlock + block) * LENGTH + i];
        result[i % LENGTH] =
            modulus.reduce(result[i % LENGTH] + modulus.reduce(products[i]) * coefficient);
      }
    }
    return result;
  }

  /**
   * Adds to {@code sum} the fingerprint of {@code values[0, count)} at block {@code firstBlock}.
   */
  public void accumulate(int[] sum, int[] values, int count, int firstBlock) {
    int[] partial = compute(values, 0, count, firstBlock);
    System.arraycopy(add(sum, partial), 0, sum, 0, LENGTH);
  }

  /** Returns the sum. Throws IllegalArgumentException unless both are {@code LENGTH} residues. */
  public int[] add(int[] left, int[] right) {
    checkFingerprint(left);
    checkFingerprint(right);
    int[] sum = left.clone();
    Vectors.add(modulus, sum, 0, right, 0, LENGTH);
    return sum;
  }

  private void checkFingerprint(int[] fingerprint) {
    if (fingerprint.length != LENGTH) {
      throw new IllegalArgumentException(
          "fingerprint length must be " + LENGTH + ", got " + fingerprint.length);
    }
    modulus.checkResidues(fingerprint, 0, LENGTH);
  }

  /**
   * Overwrites {@code products} with each form's sum, congruent mod q, over the block at {@code
   * first} and then over that at {@code second}. A pair shares its loads of the coefficients.
   */
  private void multiplyBlocks(int[] values, int first, int second, long[] products) {
    if (!isBlockWithinWidth(values, first) || !isBlockWithinWidth(values, second)) {
      int[] residues = new int[second + Ring.DEGREE - first];
      Arrays.setAll(residues, i -> modulus.reduce(values[first + i]));
      multiplyBlocks(residues, 0, second - first, products);
      return;
    }
    Arrays.fill(products, 0);
    for (int limb = 0; limb < indexLimbs.length; limb++) {
      for (int i = 0; limb > 0 && i < products.length; i++) {
        products[i] = (long) modulus.reduce(products[i]) << limbBits;
      }
      addBlockProducts(values, first, second, indexLimbs[limb], products);
    }
  }

  /** Returns whether no magnitude exceeds {@code 2^bitWidth}. */
  private boolean isBlockWithinWidth(int[] values, int offset) {
    // A plain loop: without type profiles, C2 boxes a vector that is its own next receiver.
    int bits = 0;
    for (int i = offset; i < offset + Ring.DEGREE; i++) {
      bits |= values[i] ^ (values[i] >> 31);
    }
    return bits >>> modulus.getBitWidth() == 0;
  }

  /** Doubles, because a SIMD multiplication of 64-bit integers is several times slower. */
  private static void addBlockProducts(
      int[] values, int first, int second, double[] limb, long[] products) {
    int laneCount = DOUBLES.length();
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    DoubleVector xSum0 = zero;
    DoubleVector xSum1 = zero;
    DoubleVector xSum2 = zero;
    DoubleVector xSum3 = zero;
    DoubleVector xSum4 = zero;
    DoubleVector ySum0 = zero;
    DoubleVector ySum1 = zero;
    DoubleVector ySum2 = zero;
    DoubleVector ySum3 = zero;
    DoubleVector ySum4 = zero;
    for (int i = 0; i < Ring.DEGREE; i += laneCount) {
      DoubleVector x = Lanes.loadAsDoubles(values, first + i);
      DoubleVector y = Lanes.loadAsDoubles(values, second + i);
      DoubleVector factors = DoubleVector.fromArray(DOUBLES, limb, i * LENGTH);
      xSum0 = x.fma(factors, xSum0);
      ySum0 = y.fma(factors, ySum0);
      factors = DoubleVector.fromArray(DOUBLES, limb, i * LENGTH + laneCount);
      xSum1 = x.fma(factors, xSum1);
      ySum1 = y.fma(factors, ySum1);
      factors = DoubleVector.fromArray(DOUBLES, limb, i * LENGTH + 2 * laneCount);
      xSum2 = x.fma(factors, xSum2);
      ySum2 = y.fma(factors, ySum2);
      factors = DoubleVector.fromArray(DOUBLES, limb, i * LENGTH + 3 * laneCount);
      xSum3 = x.fma(factors, xSum3);
      ySum3 = y.fma(factors, ySum3);
      factors = DoubleVector.fromArray(DOUBLES, limb, i * LENGTH + 4 * laneCount);
      xSum4 = x.fma(factors, xSum4);
      ySum4 = y.fma(factors, ySum4);
    }
    products[0] += (long) xSum0.reduceLanes(ADD);
    products[1] += (long) xSum1.reduceLanes(ADD);
    products[2] += (long) xSum2.reduceLanes(ADD);
    products[3] += (long) xSum3.reduceLanes(ADD);
    products[4] += (long) xSum4.reduceLanes(ADD);
    products[5] += (long) ySum0.reduceLanes(ADD);
    products[6] += (long) ySum1.reduceLanes(ADD);
    products[7] += (long) ySum2.reduceLanes(ADD);
    products[8] += (long) ySum3.reduceLanes(ADD);
    products[9] += (long) ySum4.reduceLanes(ADD);
  }

  private synchronized int[] getBlockCoefficients(int blockCount) {
    if (blockCoefficients.length < blockCount * LENGTH) {
      int capacity = Math.min(2 * blockCount, MAX_BLOCK_COUNT);
      int length = blockCoefficients.length;
      blockCoefficients = Arrays.copyOf(blockCoefficients, capacity * LENGTH);
      blockStream.fillResidues(modulus, blockCoefficients, length, capacity * LENGTH - length);
    }
    return blockCoefficients;
  }
}
