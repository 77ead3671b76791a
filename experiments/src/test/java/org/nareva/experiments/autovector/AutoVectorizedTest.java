package org.nareva.experiments.autovector;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nareva.masking.Keystream;
import org.nareva.masking.Modulus;
import org.nareva.masking.Ring;
import org.nareva.masking.Vectors;

class AutoVectorizedTest {
  private static final Modulus MODULUS = Modulus.of(31_776_769);

  private final Keystream random = Keystream.fromSeed(new byte[0], "test");

  @Test
  void keySumRemovesTwoMasks() {
    var mask = new RowMask(MODULUS, new byte[0]);
    int[] values = new int[131 * Ring.DEGREE];
    int[] keySum = new int[Ring.DEGREE];
    for (int site = 0; site < 2; site++) {
      int[] key = random.sampleResidues(MODULUS, Ring.DEGREE);
      mask.apply(values, key);
      Vectors.add(MODULUS, keySum, 0, key, 0, Ring.DEGREE);
    }
    assertThat(values[values.length - 1]).isNotZero();
    mask.remove(values, keySum);
    assertThat(values).isEqualTo(new int[values.length]);
  }

  @Test
  void unpackingInvertsPacking() {
    int[] values = random.sampleResidues(MODULUS, Ring.DEGREE);
    int[] words = new int[Ring.DEGREE];
    int[] unpacked = new int[Ring.DEGREE];
    ScalarPacking.pack(values, MODULUS.getBitWidth(), words);
    ScalarPacking.unpack(words, MODULUS.getBitWidth(), unpacked);
    assertThat(unpacked).isEqualTo(values);
  }
}
