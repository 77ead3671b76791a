package org.nareva.masking;

import java.util.Arrays;
import java.util.Objects;

/**
 * Public random linear forms of a vector mod {@code q}. Fingerprints add as vectors do. Each form
 * weights a value by a coefficient for its block times one for its index in the block, so it misses
 * a fixed error with probability under {@code 2/q}, and all five with probability under 2^-62. That
 * detects accidents, not a forger, who can read the coefficients. Thread-safe.
 */
public final class Fingerprint {
  public static final int LENGTH = 5;

  private static final int MAX_BLOCK_COUNT = Ring.MAX_DIMENSION / Ring.DEGREE;

  /** A block's 2^11 products of a 32-bit value and such a limb cannot overflow a long. */
  private static final int LIMB_BITS = 21;

  private final Modulus modulus;
  private final Keystream blockStream;

  /** The coefficients of each limb, form and index, from the most significant limb. */
  private final int[][][] indexLimbs;

  /**
   * The residues of {@code blockStream} so far, {@code LENGTH} entries a block; guarded by this.
   */
  private int[] blockCoefficients = new int[0];

  public Fingerprint(Modulus modulus, byte[] specHash) {
    this.modulus = modulus;
    blockStream = Keystream.fromSeed(specHash, "nareva/fingerprint/block/v1");
    Keystream stream = Keystream.fromSeed(specHash, "nareva/fingerprint/index/v1");
    int limbCount = Math.ceilDiv(modulus.getBitWidth(), LIMB_BITS);
    indexLimbs = new int[limbCount][LENGTH][Ring.DEGREE];
    for (int form = 0; form < LENGTH; form++) {
      int[] coefficients = stream.sampleResidues(modulus, Ring.DEGREE);
      for (int limb = limbCount - 1; limb >= 0; limb--) {
        for (int i = 0; i < Ring.DEGREE; i++) {
          indexLimbs[limb][form][i] = coefficients[i] & ((1 << LIMB_BITS) - 1);
          coefficients[i] >>>= LIMB_BITS;
        }
      }
    }
  }

  /** Returns the fingerprint of a whole padded vector. Values may be residues or signed. */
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
    for (int block = 0; block < blockCount; block++) {
      for (int form = 0; form < LENGTH; form++) {
        long product = 0;
        for (int[][] limb : indexLimbs) {
          long sum = computeDotProduct(values, offset + block * Ring.DEGREE, limb[form]);
          product = modulus.reduce((product << LIMB_BITS) + modulus.reduce(sum));
        }
        int coefficient = coefficients[(firstBlock + block) * LENGTH + form];
        result[form] = modulus.reduce(result[form] + product * coefficient);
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

  private static long computeDotProduct(int[] values, int offset, int[] coefficients) {
    long sum = 0;
    for (int i = 0; i < coefficients.length; i++) {
      sum += (long) values[offset + i] * coefficients[i];
    }
    return sum;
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
