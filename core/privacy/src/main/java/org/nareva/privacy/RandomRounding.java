package org.nareva.privacy;

import static org.nareva.masking.Lanes.DOUBLES;
import static org.nareva.masking.Lanes.ROUNDING_BIAS;
import static org.nareva.masking.Lanes.loadAsDoubles;

import jdk.incubator.vector.DoubleVector;
import org.nareva.masking.Keystream;
import org.nareva.masking.Lanes;
import org.nareva.masking.Ring;

/** Rounds without bias. No branch or address depends on a value. */
public final class RandomRounding {
  /** A signed word plus 1/2, times this, is uniform in (-1/2, 1/2). */
  private static final double WORD_SCALE = 0x1p-32;

  private RandomRounding() {}

  /** Stores {@code update[0, count)} times {@code scale}, which must be finite and fit 31 bits. */
  public static void roundValues(
      float[] update, int count, double scale, int[] rounded, Keystream random) {
    for (int start = 0; start < count; start += Ring.DEGREE) {
      int end = Math.min(start + Ring.DEGREE, count);
      random.fillInts(rounded, start, end - start);
      roundRange(update, scale, rounded, start, end);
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
