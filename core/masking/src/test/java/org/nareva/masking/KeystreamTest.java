package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeystreamTest {
  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void matchesReferenceAcrossMixedReads(Modulus modulus) throws Exception {
    Keystream stream = Keystream.fromSeed(Fixtures.SPEC_HASH, "label");
    ReferenceStream reference = new ReferenceStream(Fixtures.SPEC_HASH, "label");
    for (int count : new int[] {0, 1, 1023, 1024, 5000}) {
      assertThat(stream.sampleResidues(modulus, count))
          .isEqualTo(reference.readResidues(modulus.getValue(), count));
      assertThat(stream.nextLong()).isEqualTo(reference.readWord() | reference.readWord() << 32);
      int[] words = new int[count + 1];
      stream.fillInts(words, 1, count);
      for (int i = 1; i <= count; i++) {
        assertThat(words[i]).isEqualTo((int) reference.readWord());
      }
    }
  }

  @Test
  void secretStreamsDiffer() {
    assertThat(Keystream.createSecret().nextLong())
        .isNotEqualTo(Keystream.createSecret().nextLong());
  }
}
