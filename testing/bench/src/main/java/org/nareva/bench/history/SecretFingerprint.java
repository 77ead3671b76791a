package org.nareva.bench.history;

import java.util.SplittableRandom;

/**
 * A random linear form over the integers mod 2^64, which the observed system never sees. The
 * fingerprint of a sum is the sum of the fingerprints.
 *
 * <p>A value's coefficient is the product of one for its index in a block and one for its block, so
 * the table stays in the L1 cache.
 */
public final class SecretFingerprint {
  private static final int BLOCK_LENGTH = 2048;

  private final long[] coefficients;
  private final long blockSeed;

  public SecretFingerprint(long seed) {
    var random = new SplittableRandom(seed);
    coefficients = random.longs(BLOCK_LENGTH).toArray();
    blockSeed = random.nextLong();
  }

  public long compute(int[] values) {
    return compute(values, values.length, 0);
  }

  /** Returns the term of {@code values[0, count)} at index {@code start}, a block's first. */
  public long compute(int[] values, int count, int start) {
    long sum = 0;
    for (int offset = 0; offset < count; offset += BLOCK_LENGTH) {
      long coefficient = new SplittableRandom(blockSeed + start + offset).nextLong() | 1;
      sum += coefficient * computeBlock(values, offset, Math.min(BLOCK_LENGTH, count - offset));
    }
    return sum;
  }

  private long computeBlock(int[] values, int offset, int length) {
    long sum = 0;
    for (int index = 0; index < length; index++) {
      sum += coefficients[index] * values[offset + index];
    }
    return sum;
  }
}
