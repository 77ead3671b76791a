package org.nareva.privacy;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.random.RandomGenerator;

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
    if (computeTieMask(word, entry) != 0) {
      return isBelowSuffix(column, random) ? column : entry & (SIZE - 1);
    }
    return selectOutcome(word, entry);
  }

  /** Stores the table entry of each of {@code words} at the same index of {@code target}. */
  void lookUpEntries(int[] words, int[] target) {
    int[] entries = this.entries;
    for (int i = 0; i < words.length; i++) {
      target[i] = entries[words[i] & (entries.length - 1)];
    }
  }

  /** Returns -1 if {@code word} does not decide the outcome, and otherwise 0. Branch-free. */
  static int computeTieMask(int word, int entry) {
    return (((word ^ entry) >>> INDEX_BITS) - 1) >> 31;
  }

  /** Returns the column below the threshold, and otherwise its alias. Branch-free. */
  static int selectOutcome(int word, int entry) {
    int difference = (word >>> INDEX_BITS) - (entry >>> INDEX_BITS);
    return (entry ^ ((entry ^ word) & (difference >> 31))) & (SIZE - 1);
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
