package org.nareva.privacy;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.nareva.masking.Lanes.INTS;

import java.math.BigInteger;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.IntVector;
import org.jspecify.annotations.Nullable;
import org.nareva.masking.Keystream;
import org.nareva.masking.Vectors;

/**
 * Samples integers with probability proportional to {@code exp(-x^2 / (2 sigma^2))}, within 2^-120
 * in total variation, using integer arithmetic only. docs/design/privacy.md has the proof.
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
  private static final int SLOPE_BITS = 16;

  /** Stands for a proposal that is rejected or undecided. No sample is this large. */
  static final int NO_SAMPLE = Integer.MAX_VALUE;

  /**
   * All releases of a round share one sigma, so one cache entry is enough. Guarded by the class.
   */
  private static @Nullable DiscreteGaussian cachedSampler;

  private final int sigma;
  private final long twiceVariance;
  private final int offsetBits;
  private final AliasTable buckets;

  /** In bucket b, {@code gamma * 2^(TRIAL_BITS + SLOPE_BITS)} is at most {@code (b + 1) slope}. */
  private final int slope;

  private DiscreteGaussian(int sigma) {
    this.sigma = sigma;
    twiceVariance = 2L * sigma * sigma;
    int cutoff = TAIL_DEVIATIONS * sigma;
    offsetBits = Integer.SIZE - Integer.numberOfLeadingZeros((cutoff - 1) / AliasTable.SIZE);
    int width = 1 << offsetBits;
    buckets = new AliasTable(computeWeights(sigma, width, Math.ceilDiv(cutoff, width)));
    slope =
        Math.toIntExact(
            Math.ceilDiv(
                ((width - 1L) * width) << (TRIAL_BITS + SLOPE_BITS), (long) sigma * sigma));
  }

  /** {@code sigma} is in the range that {@link Calibration} enforces. */
  static synchronized DiscreteGaussian of(int sigma) {
    if (cachedSampler == null || cachedSampler.sigma != sigma) {
      cachedSampler = new DiscreteGaussian(sigma);
    }
    return cachedSampler;
  }

  /**
   * Overwrites each of {@code samples} with an independent sample. The other two arrays have the
   * same length, a multiple of 16, and are scratch space.
   */
  void fillSamples(int[] samples, int[] bucketWords, int[] offsetWords, Keystream random) {
    random.fillInts(bucketWords, 0, samples.length);
    random.fillInts(offsetWords, 0, samples.length);
    screenProposals(bucketWords, offsetWords, samples);
    completeSamples(bucketWords, offsetWords, samples, random);
  }

  /**
   * The fast path of {@link #decideProposal}: stores its result where that is an acceptance which
   * needs no more random bits, with a margin, and {@link #NO_SAMPLE} elsewhere.
   */
  void screenProposals(int[] bucketWords, int[] offsetWords, int[] samples) {
    buckets.fillOutcomes(bucketWords, samples);
    int offsetBits = this.offsetBits;
    int offsetMask = (1 << offsetBits) - 1;
    int slope = this.slope;
    for (int i = 0; i < samples.length; i += INTS.length()) {
      IntVector bucket = IntVector.fromArray(INTS, samples, i);
      IntVector word = IntVector.fromArray(INTS, offsetWords, i);
      IntVector magnitude = bucket.lanewise(LSHL, offsetBits).add(word.and(offsetMask));
      IntVector signMask = word.lanewise(ASHR, 31);
      IntVector margin =
          word.lanewise(LSHR, TRIAL_SHIFT - SLOPE_BITS)
              .and(((1 << TRIAL_BITS) - 1) << SLOPE_BITS)
              .sub(bucket.add(1).mul(slope));
      magnitude
          .lanewise(XOR, signMask)
          .sub(signMask)
          .blend(NO_SAMPLE, bucket.or(margin).or(magnitude.add(signMask)).lt(0))
          .intoArray(samples, i);
    }
  }

  /** Decides each undecided proposal, and replaces a rejected one until one is accepted. */
  private void completeSamples(
      int[] bucketWords, int[] offsetWords, int[] samples, Keystream random) {
    for (int i = Vectors.findAbove(samples, 0, NO_SAMPLE - 1);
        i < samples.length;
        i = Vectors.findAbove(samples, i + 1, NO_SAMPLE - 1)) {
      int sample = decideProposal(bucketWords[i], offsetWords[i], random);
      while (sample == NO_SAMPLE) {
        sample = decideProposal(random.nextInt(), random.nextInt(), random);
      }
      samples[i] = sample;
    }
  }

  /**
   * Returns the proposal's value if it is accepted, and otherwise {@link #NO_SAMPLE}. {@code
   * offsetWord} holds the sign (bit 31), the trial prefix (bits 20 to 29) and the offset (low
   * bits).
   */
  int decideProposal(int bucketWord, int offsetWord, RandomGenerator random) {
    int start = buckets.sampleOutcome(bucketWord, random) << offsetBits;
    int offset = offsetWord & ((1 << offsetBits) - 1);
    int magnitude = start + offset;
    boolean isNegative = offsetWord < 0;
    long numerator = (long) offset * (start + magnitude);
    long trialPrefix = getTrialPrefix(offsetWord) * twiceVariance;
    boolean isAccepted =
        trialPrefix >= numerator << TRIAL_BITS || completeTrial(numerator, trialPrefix, random);
    // Negative zero would double the probability of zero.
    if (!isAccepted || (isNegative && magnitude == 0)) {
      return NO_SAMPLE;
    }
    return isNegative ? -magnitude : magnitude;
  }

  private static int getTrialPrefix(int offsetWord) {
    return (offsetWord >>> TRIAL_SHIFT) & ((1 << TRIAL_BITS) - 1);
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
