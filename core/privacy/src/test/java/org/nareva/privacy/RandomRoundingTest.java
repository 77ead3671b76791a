package org.nareva.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.masking.Keystream;
import org.nareva.masking.Ring;

class RandomRoundingTest {
  private static final int LENGTH = 2 * Ring.DEGREE + 21;

  @Test
  void equalsPlainArithmetic() {
    var random = new Random(1);
    float[] update = new float[LENGTH];
    for (int index = 0; index < LENGTH; index++) {
      update[index] = (float) random.nextGaussian();
    }
    Keystream words = createStream();
    int[] indexWords = words.ints(Ring.DEGREE).toArray();
    int[] blockWords = words.ints(Math.ceilDiv(LENGTH, Ring.DEGREE)).toArray();
    int[] expected = new int[LENGTH];
    Arrays.setAll(
        expected,
        index -> {
          int word = indexWords[index % Ring.DEGREE] + blockWords[index / Ring.DEGREE];
          return (int) Math.round(update[index] * 32.0 + (word + 0.5) / 0x1p32);
        });

    int[] actual = new int[LENGTH];
    new RandomRounding(createStream()).roundValues(update, LENGTH, 32, actual);

    assertThat(actual).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Ring.DEGREE, Ring.DEGREE + 1, LENGTH - 1})
  void roundsTwoValuesIndependently(int otherIndex) {
    int trialCount = 8000;
    float[] update = new float[LENGTH];
    Arrays.fill(update, 0.25f);
    int[] rounded = new int[LENGTH];
    double[] frequencies = new double[4];
    Keystream random = createStream();
    for (int trial = 0; trial < trialCount; trial++) {
      new RandomRounding(random).roundValues(update, LENGTH, 1, rounded);
      frequencies[2 * rounded[0] + rounded[otherIndex]] += 1.0 / trialCount;
    }

    assertThat(frequencies)
        .containsExactly(new double[] {9 / 16.0, 3 / 16.0, 3 / 16.0, 1 / 16.0}, within(0.02));
  }

  private static Keystream createStream() {
    return Keystream.fromSeed(new byte[0], "test");
  }
}
