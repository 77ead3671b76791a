package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class VectorsTest {
  @Test
  void findsOneValueAboveTheLimitAtEveryIndex() {
    for (int index = 0; index < 37; index++) {
      int[] values = new int[37];
      values[index] = 1;
      assertThat(Vectors.findAbove(values, 0, 0)).isEqualTo(index);
      assertThat(Vectors.findAbove(values, index, 0)).isEqualTo(index);
      assertThat(Vectors.findAbove(values, index + 1, 0)).isEqualTo(values.length);
    }
  }

  @ParameterizedTest
  @ValueSource(floats = {Float.NaN, Float.POSITIVE_INFINITY, Float.NEGATIVE_INFINITY})
  void findsOneNonFiniteValueAtEveryIndex(float invalid) {
    float[] values = new float[2 * Ring.DEGREE + 37];
    Arrays.fill(values, -Float.MAX_VALUE);
    assertThat(Vectors.isFinite(values)).isTrue();
    for (int index = 0; index < values.length; index++) {
      values[index] = invalid;
      assertThat(Vectors.isFinite(values)).isFalse();
      values[index] = Float.MAX_VALUE;
    }
  }

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void matchesLongArithmeticWithinTheRangeOnly(Modulus modulus) {
    int q = modulus.getValue();
    int[] edges = {0, 1, q / 2, q / 2 + 1, q - 1};
    int[] original = new int[5010];
    int[] source = new int[5010];
    Arrays.setAll(original, i -> edges[i % 5]);
    Arrays.setAll(source, i -> edges[i / 5 % 5]);
    int[] expected = original.clone();
    for (int i = 0; i < 5000; i++) {
      expected[3 + i] = (int) (((long) original[3 + i] + source[7 + i]) % q);
    }
    int[] target = original.clone();
    Vectors.add(modulus, target, 3, source, 7, 5000);
    assertThat(target).isEqualTo(expected);
  }
}
