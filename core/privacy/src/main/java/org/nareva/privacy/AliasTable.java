package org.nareva.privacy;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static org.nareva.masking.Lanes.INTS;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.IntVector;

/**
 * Walker's alias method over 4096 outcomes, in integers. Each probability is its weight's share
 * rounded down to a multiple of 2^-160; outcome 0 receives the remainder. One 32-bit word decides a
 * sample, except for a tie (probability 2^-20), which 128 more bits resolve. Immutable.
 */
final class AliasTable {
  static final int INDEX_BITS = 12;
  static final int SIZE = 1 << INDEX_BITS;

  private static final int SUFFIX_BITS = 128;
  private static final int THRESHOLD_BITS = Integer.SIZE - INDEX_BITS + SUFFIX_BITS;

  /** For each column, the threshold's high 20 bits above the 12-bit alias. */
  private final int[] entries = new int[SIZE];

  /** For each column, the threshold's low 128 bits. */
  private final BigInteger[] thresholdSuffixes = new BigInteger[SIZE];

  /** {@code weights} are non-negative; outcomes beyond its length have probability zero. */
  AliasTable(BigInteger[] weights) {
    BigInteger capacity = BigInteger.ONE.shiftLeft(THRESHOLD_BITS);
    BigInteger[] masses = normalizeWeights(weights, capacity.shiftLeft(INDEX_BITS));
    Deque<Integer> underfull = new ArrayDeque<>();
    Deque<Integer> overfull = new ArrayDeque<>();
    for (int column = 0; column < SIZE; column++) {
      (masses[column].compareTo(capacity) < 0 ? underfull : overfull).push(column);
    }
    // The unassigned columns average exactly one capacity, so a donor always exists.
    while (!underfull.isEmpty()) {
      int column = underfull.pop();
      int donor = overfull.pop();
      setColumn(column, masses[column], donor);
      masses[donor] = masses[donor].add(masses[column]).subtract(capacity);
      (masses[donor].compareTo(capacity) < 0 ? underfull : overfull).push(donor);
    }
    overfull.forEach(column -> setColumn(column, BigInteger.ZERO, column));
  }

  /** Maps a uniform {@code word} to an outcome; reads {@code random} only for a tie. */
  int sampleOutcome(int word, RandomGenerator random) {
    int column = word & (SIZE - 1);
    int entry = entries[column];
    int prefix = word >>> INDEX_BITS;
    int thresholdPrefix = entry >>> INDEX_BITS;
    boolean isBelowThreshold =
        prefix == thresholdPrefix ? isBelowSuffix(column, random) : prefix < thresholdPrefix;
    return isBelowThreshold ? column : entry & (SIZE - 1);
  }

  /**
   * Stores the outcome of each of {@code words}, a multiple of 16, at the same index of {@code
   * outcomes}. For a tie it stores a negative number.
   */
  void fillOutcomes(int[] words, int[] outcomes) {
    fillEntries(words, outcomes);
    for (int i = 0; i < words.length; i += INTS.length()) {
      IntVector word = IntVector.fromArray(INTS, words, i);
      IntVector entry = IntVector.fromArray(INTS, outcomes, i);
      IntVector difference = word.lanewise(LSHR, INDEX_BITS).sub(entry.lanewise(LSHR, INDEX_BITS));
      entry
          .blend(word, difference.lt(0))
          .and(SIZE - 1)
          .blend(-1, difference.eq(0))
          .intoArray(outcomes, i);
    }
  }

  /** Scalar loads, because a SIMD gather takes longer on AMD processors. */
  private void fillEntries(int[] words, int[] target) {
    int[] entries = this.entries;
    for (int i = 0; i < words.length; i++) {
      target[i] = entries[words[i] & (entries.length - 1)];
    }
  }

  private boolean isBelowSuffix(int column, RandomGenerator random) {
    byte[] suffix = new byte[SUFFIX_BITS / Byte.SIZE];
    random.nextBytes(suffix);
    return new BigInteger(1, suffix).compareTo(thresholdSuffixes[column]) < 0;
  }

  private void setColumn(int column, BigInteger threshold, int alias) {
    BigInteger prefix = threshold.shiftRight(SUFFIX_BITS);
    entries[column] = prefix.intValueExact() << INDEX_BITS | alias;
    thresholdSuffixes[column] = threshold.subtract(prefix.shiftLeft(SUFFIX_BITS));
  }

  private static BigInteger[] normalizeWeights(BigInteger[] weights, BigInteger totalMass) {
    BigInteger totalWeight = Arrays.stream(weights).reduce(BigInteger.ZERO, BigInteger::add);
    BigInteger[] masses = new BigInteger[SIZE];
    Arrays.fill(masses, BigInteger.ZERO);
    masses[0] = totalMass;
    for (int i = 1; i < weights.length; i++) {
      masses[i] = weights[i].multiply(totalMass).divide(totalWeight);
      masses[0] = masses[0].subtract(masses[i]);
    }
    return masses;
  }
}
