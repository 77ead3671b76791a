package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ModulusTest {
  @Test
  void findsEverySuitablePrimeInOrder() {
    int previous = 0;
    for (int q = 4097; q < 5_000_000; q += 4096) {
      if (BigInteger.valueOf(q).isProbablePrime(60)) {
        assertThat(Modulus.findSmallestAbove(previous)).hasValue(q);
        assertThat(Modulus.findSmallestAbove(q - 1)).hasValue(q);
        previous = q;
      }
    }
  }

  @Test
  void findsNoModulusAboveTheLargest() {
    assertThat(Modulus.findSmallestAbove(Fixtures.LARGEST.getValue())).isEmpty();
    assertThat(Modulus.findSmallestAbove(Long.MAX_VALUE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-12287, 0, 1, 4097, 7681, 12289 * 12289, Integer.MAX_VALUE})
  void rejectsUnsuitableValue(int q) {
    assertThatIllegalArgumentException().isThrownBy(() -> Modulus.of(q));
  }

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void centersAtHalfTheModulus(Modulus modulus) {
    int half = modulus.getValue() / 2;
    assertThat(modulus.center(half)).isEqualTo(half);
    assertThat(modulus.center(half + 1)).isEqualTo(-half);
    assertThat(modulus.reduce(-half)).isEqualTo(half + 1);
  }

  @Test
  void padsToWholeBlocks() {
    assertThat(Ring.getPaddedLength(1)).isEqualTo(2048);
    assertThat(Ring.getPaddedLength(2048)).isEqualTo(2048);
    assertThat(Ring.getPaddedLength(2049)).isEqualTo(4096);
    assertThatIllegalArgumentException().isThrownBy(() -> Ring.getPaddedLength(0));
    assertThatIllegalArgumentException().isThrownBy(() -> Ring.getPaddedLength(Integer.MAX_VALUE));
  }
}
