package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.nareva.masking.Fingerprint.LENGTH;
import static org.nareva.masking.Ring.DEGREE;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FingerprintTest {
  private final Keystream random = Fixtures.createStream();

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void matchesReferenceForRandomAndExtremeValues(Modulus modulus) throws Exception {
    int q = modulus.getValue();
    int[] values = random.sampleResidues(modulus, 3 * DEGREE);
    Arrays.fill(values, 0, DEGREE, q - 1);
    Arrays.fill(values, DEGREE, 2 * DEGREE, Integer.MIN_VALUE);
    int[] byIndex =
        new ReferenceStream(Fixtures.SPEC_HASH, "nareva/fingerprint/index/v1")
            .readResidues(q, LENGTH * DEGREE);
    int[] byBlock =
        new ReferenceStream(Fixtures.SPEC_HASH, "nareva/fingerprint/block/v1")
            .readResidues(q, LENGTH * 3);
    int[] expected = new int[LENGTH];
    for (int form = 0; form < LENGTH; form++) {
      for (int i = 0; i < values.length; i++) {
        long coefficient =
            (long) byIndex[form * DEGREE + i % DEGREE] * byBlock[i / DEGREE * LENGTH + form] % q;
        expected[form] = Math.floorMod(expected[form] + coefficient * values[i], q);
      }
    }
    assertThat(new Fingerprint(modulus, Fixtures.SPEC_HASH).compute(values)).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void addsOverPiecesAndVectors(Modulus modulus) {
    Fingerprint fingerprint = new Fingerprint(modulus, Fixtures.SPEC_HASH);
    int[] left = random.sampleResidues(modulus, 9 * DEGREE);
    int[] right = random.sampleResidues(modulus, left.length);
    int[] sum = new int[LENGTH];
    for (int block = 0; block < 9; block++) {
      sum = fingerprint.add(sum, fingerprint.compute(left, block * DEGREE, DEGREE, block));
    }
    sum = fingerprint.add(sum, fingerprint.compute(right));
    Vectors.add(modulus, left, 0, right, 0, left.length);
    assertThat(fingerprint.compute(left)).isEqualTo(sum);
  }

  @Test
  void detectsEachChangedValueAndMovedBlock() {
    Fingerprint fingerprint = new Fingerprint(Fixtures.SMALLEST, Fixtures.SPEC_HASH);
    int[] values = random.sampleResidues(Fixtures.SMALLEST, DEGREE);
    int[] original = fingerprint.compute(values);
    assertThat(fingerprint.compute(values, 0, DEGREE, 1)).isNotEqualTo(original);
    for (int i = 0; i < DEGREE; i++) {
      values[i] ^= 1;
      assertThat(fingerprint.compute(values)).isNotEqualTo(original);
      values[i] ^= 1;
    }
  }

  @Test
  void rejectsMalformedArguments() {
    Fingerprint fingerprint = new Fingerprint(Fixtures.SMALLEST, Fixtures.SPEC_HASH);
    int[] zero = new int[LENGTH];
    assertThatIllegalArgumentException().isThrownBy(() -> fingerprint.compute(new int[1]));
    assertThatIllegalArgumentException().isThrownBy(() -> fingerprint.add(zero, new int[6]));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> fingerprint.add(zero, new int[] {0, 0, 0, 0, -1}));
  }
}
