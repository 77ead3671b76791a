package org.nareva.privacy;

import static org.nareva.masking.Lanes.DOUBLES;
import static org.nareva.masking.Lanes.INTS;
import static org.nareva.masking.Lanes.ROUNDING_BIAS;
import static org.nareva.masking.Lanes.loadAsDoubles;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import org.nareva.masking.Keystream;
import org.nareva.masking.Lanes;
import org.nareva.masking.Ring;

/**
 * Rounds without bias. No branch or address depends on a value. Not thread-safe.
 *
 * <p>A value's dither is the sum of a random word for its block and one for its index in the block.
 * Those sums are uniform and pairwise independent, which is all that docs/design/privacy.md needs.
 */
public final class RandomRounding {
  /** A signed word plus 1/2, times this, is uniform in (-1/2, 1/2). */
  private static final double WORD_SCALE = 0x1p-32;

  private final Keystream random;
  private final int[] indexWords = new int[Ring.DEGREE];

  public RandomRounding(Keystream random) {
    this.random = random;
    random.fillInts(indexWords, 0, indexWords.length);
  }

  /** Stores {@code update[0, count)} times {@code scale}, which must be finite and fit 31 bits. */
  public void roundValues(float[] update, int count, double scale, int[] rounded) {
    for (int start = 0; start < count; start += Ring.DEGREE) {
      int end = Math.min(start + Ring.DEGREE, count);
      fillDither(rounded, start, end - start, random.nextInt());
      roundRange(update, scale, rounded, start, end);
    }
  }

  private void fillDither(int[] words, int start, int count, int blockWord) {
    int i = 0;
    for (; i <= count - INTS.length(); i += INTS.length()) {
      IntVector.fromArray(INTS, indexWords, i).add(blockWord).intoArray(words, start + i);
    }
    for (; i < count; i++) {
      words[start + i] = indexWords[i] + blockWord;
    }
  }

  /** Replaces each random word by its value, rounded with that word as dither. */
  private static void roundRange(float[] update, double scale, int[] words, int start, int end) {
    DoubleVector scales = DoubleVector.broadcast(DOUBLES, scale);
    int i = start;
    for (; i <= end - DOUBLES.length(); i += DOUBLES.length()) {
      DoubleVector dither = loadAsDoubles(words, i).fma(WORD_SCALE, WORD_SCALE / 2);
      Lanes.storeBiased(loadAsDoubles(update, i).fma(scales, dither).add(ROUNDING_BIAS), words, i);
    }
    for (; i < end; i++) {
      words[i] = (int) Math.rint(Math.fma(update[i], scale, (words[i] + 0.5) * WORD_SCALE));
    }
  }
}
