package org.nareva.privacy;

import java.math.BigInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nareva.masking.Keystream;

/**
 * Samples integers with probability proportional to {@code exp(-x^2 / (2 sigma^2))}, within 2^-120
 * in total variation, using integer arithmetic only. docs/privacy.md has the proof.
 *
 * <p>Magnitudes are split into at most 4096 buckets of equal width. An alias table selects a bucket
 * by the density at its start, the offset in it is uniform, and an exact Bernoulli trial rejects
 * the excess. The table's size does not depend on sigma. Immutable.
 */
final class DiscreteGaussian {
  /** Keeps an offset within 18 bits, and the products in the Bernoulli trial within 63. */
  static final int MAX_SIGMA = 1 << 26;

  static final int FRACTION_BITS = 256;

  private static final int TAIL_DEVIATIONS = 13;
  private static final int TRIAL_BITS = 10;
  private static final int TRIAL_SHIFT = 20;
  private static final int CHUNK_LENGTH = 1024;

  /** All releases of a round share one sigma, so one cache entry is enough. */
  private static final AtomicReference<@Nullable DiscreteGaussian> CACHE = new AtomicReference<>();

  private final int sigma;
  private final long twiceVariance;
  private final int offsetBits;
  private final AliasTable buckets;

  private DiscreteGaussian(int sigma) {
    this.sigma = sigma;
    twiceVariance = 2L * sigma * sigma;
    int cutoff = TAIL_DEVIATIONS * sigma;
    offsetBits = Integer.SIZE - Integer.numberOfLeadingZeros((cutoff - 1) / AliasTable.SIZE);
    int width = 1 << offsetBits;
    buckets = new AliasTable(computeWeights(sigma, width, Math.ceilDiv(cutoff, width)));
  }

  /** {@code sigma} is in the range that {@link Calibration} enforces. */
  static DiscreteGaussian of(int sigma) {
    DiscreteGaussian sampler = CACHE.get();
    if (sampler == null || sampler.sigma != sigma) {
      sampler = new DiscreteGaussian(sigma);
      CACHE.set(sampler);
    }
    return sampler;
  }

  /** Adds an independent sample to each of {@code values}. */
  void addNoise(int[] values, Keystream random) {
    int[] words = new int[2 * CHUNK_LENGTH];
    for (int index = 0; index < values.length; ) {
      int proposalCount = Math.min(CHUNK_LENGTH, values.length - index);
      random.fillInts(words, 0, 2 * proposalCount);
      index = addAcceptedProposals(words, proposalCount, values, index, random);
    }
  }

  /**
   * Returns the index after the last value that received noise. Of a proposal's two words, the
   * first selects the bucket; the second holds the sign (bit 31), the trial prefix (bits 20 to 29)
   * and the offset (low bits). Each first word is overwritten by its bucket.
   */
  int addAcceptedProposals(
      int[] words, int proposalCount, int[] values, int startIndex, RandomGenerator random) {
    for (int i = 0; i < proposalCount; i++) {
      words[2 * i] = buckets.sampleOutcome(words[2 * i], random);
    }
    int index = startIndex;
    int offsetMask = (1 << offsetBits) - 1;
    for (int i = 0; i < proposalCount; i++) {
      int start = words[2 * i] << offsetBits;
      int word = words[2 * i + 1];
      int offset = word & offsetMask;
      int magnitude = start + offset;
      int signMask = word >> 31;
      long numerator = (long) offset * (start + magnitude);
      long trialPrefix = ((word >>> TRIAL_SHIFT) & ((1 << TRIAL_BITS) - 1)) * twiceVariance;
      boolean isAccepted =
          trialPrefix >= numerator << TRIAL_BITS || completeTrial(numerator, trialPrefix, random);
      // The sum is -1 only for negative zero, which would double the probability of zero.
      if (isAccepted && magnitude + signMask >= 0) {
        values[index++] += (magnitude ^ signMask) - signMask;
      }
    }
    return index;
  }

  /**
   * Completes a Bernoulli trial of probability {@code exp(-gamma)}, for {@code gamma = numerator /
   * twiceVariance} below 1: the first failure among trials of probability {@code gamma / k}, for k
   * = 1, 2, ..., has an odd k with that probability. {@code trialPrefix} starts the first trial.
   */
  private boolean completeTrial(long numerator, long trialPrefix, RandomGenerator random) {
    if (trialPrefix + random.nextLong(twiceVariance) >= numerator << TRIAL_BITS) {
      return true;
    }
    long k = 2;
    while (random.nextLong(k) == 0 && random.nextLong(twiceVariance) < numerator) {
      k++;
    }
    return k % 2 == 1;
  }

  /** Returns {@code exp(-(b width)^2 / (2 sigma^2))} in fixed point for each bucket b. */
  static BigInteger[] computeWeights(int sigma, int width, int bucketCount) {
    BigInteger ratio = computeNegativeExp((long) width * width, 2L * sigma * sigma);
    BigInteger ratioStep = multiplyFixedPoint(ratio, ratio);
    BigInteger[] weights = new BigInteger[bucketCount];
    weights[0] = BigInteger.ONE.shiftLeft(FRACTION_BITS);
    for (int bucket = 1; bucket < bucketCount; bucket++) {
      weights[bucket] = multiplyFixedPoint(weights[bucket - 1], ratio);
      ratio = multiplyFixedPoint(ratio, ratioStep);
    }
    return weights;
  }

  /** The Taylor series of {@code exp(-numerator / denominator)}, for a ratio of at most 2^-7. */
  private static BigInteger computeNegativeExp(long numerator, long denominator) {
    BigInteger sum = BigInteger.ZERO;
    BigInteger term = BigInteger.ONE.shiftLeft(FRACTION_BITS);
    for (long k = 1; term.signum() != 0; k++) {
      sum = sum.add(term);
      term =
          term.multiply(BigInteger.valueOf(-numerator))
              .divide(BigInteger.valueOf(Math.multiplyExact(denominator, k)));
    }
    return sum;
  }

  private static BigInteger multiplyFixedPoint(BigInteger left, BigInteger right) {
    return left.multiply(right).shiftRight(FRACTION_BITS);
  }
}
