package org.nareva.masking;

import static org.nareva.masking.Lanes.DOUBLES;
import static org.nareva.masking.Lanes.ROUNDING_BIAS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import jdk.incubator.vector.DoubleVector;
import org.jspecify.annotations.Nullable;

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

  private static final String LABEL = "nareva/mask/v2";

  private final Modulus modulus;
  private final byte[] seed;
  private final InverseNtt ntt;

  /** For a single stream, the word offset of each segment so far; guarded by itself. */
  private final @Nullable List<Long> segmentOffsets;

  private int @Nullable [] sumWeights;

  public Mask(Modulus modulus, byte[] seed) {
    this(modulus, seed, null);
  }

  private Mask(Modulus modulus, byte[] seed, @Nullable List<Long> segmentOffsets) {
    this.modulus = modulus;
    this.seed = seed.clone();
    this.segmentOffsets = segmentOffsets;
    ntt = new InverseNtt(modulus);
  }

  /** Returns the mask of a stored round whose segments share one stream. */
  public static Mask withSingleStream(Modulus modulus, byte[] seed) {
    return new Mask(modulus, seed, new ArrayList<>(List.of(0L)));
  }

  /** Returns a uniform ring element. */
  public int[] sampleKey(Keystream random) {
    return random.sampleResidues(modulus, Ring.DEGREE);
  }

  /** Replaces whole blocks of signed {@code values} by the residues of {@code values + a * key}. */
  public void apply(int[] values, int[] key) {
    for (Segment segment : Segment.split(values.length)) {
      startApplying(key, segment).transformNext(values, segment.start(), segment.length());
    }
  }

  /** Replaces whole blocks of {@code values} by {@code values - a * key}, centered on zero. */
  public void remove(int[] values, int[] key) {
    for (Segment segment : Segment.split(values.length)) {
      startRemoving(key, segment).transformNext(values, segment.start(), segment.length());
    }
  }

  /** As {@link #apply}, for one segment, in consecutive chunks. */
  public Cursor startApplying(int[] key, Segment segment) {
    return new Cursor(key, 1, segment, null);
  }

  /** As {@link #remove}, for one segment, in consecutive chunks. */
  public Cursor startRemoving(int[] key, Segment segment) {
    return new Cursor(key, -1, segment, null);
  }

  /** As {@link #startApplying}, for a cursor that supports {@link Cursor#hasChecksum}. */
  Cursor startApplyingWithChecksum(int[] key, Segment segment) {
    return new Cursor(key, 1, segment, new long[GROUP_LENGTH]);
  }

  /**
   * Returns a number congruent to the sum of the values of {@code a * key}, from the sums of {@code
   * a}'s groups. It runs no NTT: docs/design/masking.md has the derivation.
   */
  private long computeChecksum(int[] key, long[] wordSums) {
    int[] weights = getSumWeights();
    long checksum = 0;
    for (int entry = 0; entry < Ring.DEGREE; entry++) {
      long entrySum = 0;
      for (int lane = 0; lane < InverseNtt.LANE_COUNT; lane++) {
        entrySum += wordSums[entry * InverseNtt.LANE_COUNT + lane];
      }
      checksum +=
          modulus.multiply(modulus.reduce(entrySum), modulus.multiply(key[entry], weights[entry]));
    }
    return checksum;
  }

  private synchronized int[] getSumWeights() {
    if (sumWeights == null) {
      sumWeights = ntt.computeSumWeights();
    }
    return sumWeights;
  }

  /** Returns the stream of {@code segment} after {@code wordCount} words. */
  private Keystream createPublicStream(Segment segment, long wordCount) {
    return segmentOffsets == null
        ? Keystream.resumeStream(seed, LABEL, segment.index(), wordCount)
        : Keystream.resumeStream(
            seed, LABEL, 0, findWordOffset(segmentOffsets, segment.index()) + wordCount);
  }

  /** Rejected words shift all later ones, so this reads the stream up to the segment, once. */
  private long findWordOffset(List<Long> offsets, int segmentIndex) {
    synchronized (offsets) {
      while (offsets.size() <= segmentIndex) {
        long offset = offsets.getLast();
        Keystream stream = Keystream.resumeStream(seed, LABEL, 0, offset);
        int[] words = new int[GROUP_LENGTH];
        for (int start = 0; start < Segment.LENGTH; start += GROUP_LENGTH) {
          offset += stream.fillUniformWords(modulus, words);
        }
        offsets.add(offset);
      }
      return offsets.get(segmentIndex);
    }
  }

  private static void accumulateBlock(int[] words, long[] sums, int first) {
    for (int i = first; i < first + Ring.DEGREE; i++) {
      sums[i] += words[i];
    }
  }

  /** One pass over a segment. Holds about 200 KiB. Not thread-safe. */
  public final class Cursor {
    private final Segment segment;
    private final Keystream publicStream;
    private final int[] words = new int[GROUP_LENGTH];
    private final double[] group = new double[GROUP_LENGTH];
    private final double[] factors;

    /** The middle of the results' range: (q - 1) / 2 for residues, 0 for centered values. */
    private final double center;

    /** The entrywise sum of the groups of {@code a} so far, taken before their NTT. */
    private final long @Nullable [] wordSums;

    private int remainingCount;
    private long wordCount;

    private Cursor(int[] key, int sign, Segment segment, long @Nullable [] wordSums) {
      if (key.length != Ring.DEGREE) {
        throw new IllegalArgumentException(
            "key length must be " + Ring.DEGREE + ", got " + key.length);
      }
      modulus.checkResidues(key, 0, key.length);
      this.segment = segment;
      this.wordSums = wordSums;
      publicStream = createPublicStream(segment, 0);
      remainingCount = segment.length();
      factors = ntt.createFactors(key, sign);
      center = sign > 0 ? (double) (modulus.getValue() >> 1) : 0;
    }

    /**
     * Transforms the segment's next {@code count} values, which are at {@code values[offset]}. The
     * last chunk consists of whole blocks, and every other chunk of whole groups.
     */
    public void transformNext(int[] values, int offset, int count) {
      Objects.checkFromIndexSize(offset, count, values.length);
      Ring.countBlocks(count);
      if (count > remainingCount || (count < remainingCount && count % GROUP_LENGTH != 0)) {
        throw new IllegalStateException(
            "count must be whole groups or the segment's remaining %d values, got %d"
                .formatted(remainingCount, count));
      }
      remainingCount -= count;
      for (int start = 0; start < count; start += GROUP_LENGTH) {
        wordCount += publicStream.fillUniformWords(modulus, words);
        for (int first = 0; wordSums != null && first < GROUP_LENGTH; first += Ring.DEGREE) {
          accumulateBlock(words, wordSums, first);
        }
        ntt.transformProduct(words, factors, group);
        for (int first = 0; first < Math.min(GROUP_LENGTH, count - start); first += Ring.DEGREE) {
          addBlock(values, offset + start + first, first);
        }
      }
    }

    /**
     * Returns whether the mask of a finished segment of whole groups adds up to {@code sum}, mod q,
     * and its stream continues as a new one does, which a damaged key schedule or counter would
     * not.
     */
    boolean hasChecksum(int[] key, long sum) {
      long checksum = computeChecksum(key, Objects.requireNonNull(wordSums));
      return modulus.reduce(checksum - sum) == 0
          && publicStream.nextLong() == createPublicStream(segment, wordCount).nextLong();
    }

    /**
     * The quotient is exact: its error is below 2^-9 / q, and q odd keeps it 0.5 / q from a tie.
     */
    private void addBlock(int[] values, int offset, int first) {
      double[] group = this.group;
      double q = modulus.getValue();
      double reciprocal = 1 / q;
      double center = this.center;
      for (int i = 0; i < Ring.DEGREE; i += DOUBLES.length()) {
        DoubleVector sum =
            Lanes.loadAsDoubles(values, offset + i)
                .add(DoubleVector.fromArray(DOUBLES, group, first + i));
        DoubleVector quotient = sum.sub(center).fma(reciprocal, ROUNDING_BIAS).sub(ROUNDING_BIAS);
        DoubleVector result = quotient.fma(DoubleVector.broadcast(DOUBLES, -q), sum);
        Lanes.storeBiased(result.add(ROUNDING_BIAS), values, offset + i);
      }
    }
  }
}
