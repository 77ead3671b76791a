package org.nareva.masking;

import java.util.Objects;

/**
 * Adds or subtracts {@code a * key}, where the public ring elements {@code a} are expanded from a
 * public seed. The mask is linear in the key, so a sum of masked vectors is unmasked by the sum of
 * their keys. Keys are held in the NTT domain.
 *
 * <p>Only a vector that already holds discrete Gaussian noise is hidden, and a key must mask one
 * vector only. Thread-safe.
 */
public final class Mask {
  /** The values that 8 interleaved ring elements mask. Part of the wire format. */
  public static final int GROUP_LENGTH = InverseNtt.GROUP_LENGTH;

  private final Modulus modulus;
  private final byte[] seed;
  private final InverseNtt ntt;

  public Mask(Modulus modulus, byte[] seed) {
    this.modulus = modulus;
    this.seed = seed.clone();
    ntt = new InverseNtt(modulus);
  }

  /** Returns a uniform ring element. */
  public int[] sampleKey(Keystream random) {
    return random.sampleResidues(modulus, Ring.DEGREE);
  }

  /** Replaces whole blocks of signed {@code values} by the residues of {@code values + a * key}. */
  public void apply(int[] values, int[] key) {
    startApplying(key).transformNext(values, 0, values.length);
  }

  /** Replaces whole blocks of {@code values} by {@code values - a * key}, centered on zero. */
  public void remove(int[] values, int[] key) {
    startRemoving(key).transformNext(values, 0, values.length);
  }

  /** As {@link #apply}, for a vector that is processed in consecutive chunks. */
  public Cursor startApplying(int[] key) {
    return new Cursor(key, 1);
  }

  /** As {@link #remove}, for a vector that is processed in consecutive chunks. */
  public Cursor startRemoving(int[] key) {
    return new Cursor(key, -1);
  }

  /**
   * Returns the sum mod q of the first {@code groupCount} groups of {@code a * key}. It expands
   * {@code a} again but runs no NTT, so it checks a computed mask. docs/design/masking.md has the
   * derivation.
   */
  int computeChecksum(int[] key, int groupCount) {
    Keystream publicStream = createPublicStream();
    int[] words = new int[GROUP_LENGTH];
    long[] wordSums = new long[GROUP_LENGTH];
    for (int group = 0; group < groupCount; group++) {
      publicStream.fillUniformWords(modulus, words);
      for (int first = 0; first < GROUP_LENGTH; first += Ring.DEGREE) {
        accumulateBlock(words, wordSums, first);
      }
    }
    int[] weights = ntt.computeSumWeights();
    long checksum = 0;
    for (int entry = 0; entry < Ring.DEGREE; entry++) {
      long entrySum = 0;
      for (int lane = 0; lane < InverseNtt.LANE_COUNT; lane++) {
        entrySum += wordSums[entry * InverseNtt.LANE_COUNT + lane];
      }
      checksum +=
          modulus.multiply(modulus.reduce(entrySum), modulus.multiply(key[entry], weights[entry]));
    }
    return modulus.reduce(checksum);
  }

  private Keystream createPublicStream() {
    return Keystream.fromSeed(seed, "nareva/mask/v2");
  }

  private static void accumulateBlock(int[] words, long[] sums, int first) {
    for (int i = first; i < first + Ring.DEGREE; i++) {
      sums[i] += words[i];
    }
  }

  /** One pass over a vector. Holds about 200 KiB. Not thread-safe. */
  public final class Cursor {
    private final Keystream publicStream = createPublicStream();
    private final int[] words = new int[GROUP_LENGTH];
    private final double[] group = new double[GROUP_LENGTH];
    private final double[] factors;

    /** Added to a negative result: q for residues, 0 for centered values. */
    private final int negativeOffset;

    private boolean finished;

    private Cursor(int[] key, int sign) {
      if (key.length != Ring.DEGREE) {
        throw new IllegalArgumentException(
            "key length must be " + Ring.DEGREE + ", got " + key.length);
      }
      modulus.checkResidues(key, 0, key.length);
      factors = ntt.createFactors(key, sign);
      negativeOffset = sign > 0 ? modulus.getValue() : 0;
    }

    /**
     * Transforms the vector's next {@code count} values, which are at {@code values[offset]}. The
     * last chunk consists of whole blocks, and every other chunk of whole groups.
     */
    public void transformNext(int[] values, int offset, int count) {
      Objects.checkFromIndexSize(offset, count, values.length);
      Ring.countBlocks(count);
      if (finished) {
        throw new IllegalStateException("only the last chunk may end inside a group");
      }
      finished = count % GROUP_LENGTH != 0;
      for (int start = 0; start < count; start += GROUP_LENGTH) {
        publicStream.fillUniformWords(modulus, words);
        for (int first = 0; first < GROUP_LENGTH; first += Ring.DEGREE) {
          convertBlock(words, group, first);
        }
        ntt.transformProduct(group, factors);
        for (int first = 0; first < Math.min(GROUP_LENGTH, count - start); first += Ring.DEGREE) {
          addBlock(values, offset + start + first, first);
        }
      }
    }

    private static void convertBlock(int[] words, double[] group, int first) {
      for (int i = first; i < first + Ring.DEGREE; i++) {
        group[i] = words[i];
      }
    }

    /**
     * The quotient is exact: its error is below 2^-9 / q, and q odd keeps it 0.5 / q from a tie.
     */
    private void addBlock(int[] values, int offset, int first) {
      double[] group = this.group;
      double q = modulus.getValue();
      double reciprocal = 1 / q;
      int negativeOffset = this.negativeOffset;
      for (int i = 0; i < Ring.DEGREE; i++) {
        double sum = values[offset + i] + group[first + i];
        int centered = (int) (sum - q * Math.rint(sum * reciprocal));
        values[offset + i] = centered + ((centered >> 31) & negativeOffset);
      }
    }
  }
}
