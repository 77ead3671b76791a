package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class VectorsTest {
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
    Vectors.subtract(modulus, target, 3, source, 7, 5000);
    assertThat(target).isEqualTo(original);
  }
}
