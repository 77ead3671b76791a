package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModulusSwitchTest {
  @ParameterizedTest
  @ValueSource(ints = {12_289, 40_961, 65_537, 249_857})
  void errorsOfAllResiduesHaveZeroMeanAndTheStatedBounds(int q) {
    Modulus modulus = Modulus.of(q);
    int[] residues = IntStream.range(0, Ring.getPaddedLength(q)).map(i -> i % q).toArray();
    for (int bitWidth = 2; bitWidth < modulus.getBitWidth(); bitWidth++) {
      var modulusSwitch = new ModulusSwitch(modulus, bitWidth);
      int[] errors = Arrays.copyOf(assertMatchesDefinition(modulus, bitWidth, residues), q);

      assertThat(IntStream.range(0, q).allMatch(i -> errors[i] == -errors[(q - i) % q])).isTrue();
      assertThat(Arrays.stream(errors).max()).hasValue(modulusSwitch.getMaxError());
      assertThat(Arrays.stream(errors).mapToDouble(error -> (double) error * error).sum() / q)
          .isCloseTo(modulusSwitch.getErrorVariance(), withinPercentage(1e-6));
      if (modulusSwitch.getErrorVariance() < 0.4) {
        continue; // No spec derives such a width, and the sub-Gaussian bound does not cover it.
      }
      for (double deviations : new double[] {0.1, 1, 4}) {
        double rate = deviations / Math.sqrt(modulusSwitch.getErrorVariance());
        assertThat(Arrays.stream(errors).mapToDouble(error -> Math.exp(rate * error)).sum() / q)
            .isLessThanOrEqualTo(Math.exp(deviations * deviations / 2));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 20, 1 << 25, 1 << 30, Integer.MAX_VALUE - 200_000})
  void roundsExactlyNextToTiesAtLargeModuli(int lowerBound) {
    Modulus modulus = Modulus.of(Modulus.findSmallestAbove(lowerBound).orElseThrow());
    int q = modulus.getValue();
    for (int bitWidth = 2; bitWidth < modulus.getBitWidth(); bitWidth++) {
      int[] residues = new SplittableRandom(bitWidth).ints(2 * Ring.DEGREE, 0, q).toArray();
      residues[0] = 0;
      residues[1] = q - 1;
      residues[2] = modulus.multiply(q / 2, modulus.computePower((1 << bitWidth) - 1, -1));
      residues[3] = q - residues[2];

      assertMatchesDefinition(modulus, bitWidth, residues);
    }
  }

  @Test
  void rejectsTheAllOnesCode() {
    var packing = new Packing(Fixtures.SMALLEST, 11);
    byte[] bytes = new byte[(int) packing.getPackedSize(Ring.DEGREE)];
    bytes[0] = (byte) 0xff;
    bytes[1] = 0x07;

    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> packing.unpack(ByteBuffer.wrap(bytes), new int[Ring.DEGREE], 0, Ring.DEGREE));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 15})
  void rejectsBitWidthOutOfRange(int bitWidth) {
    assertThatIllegalArgumentException().isThrownBy(() -> new Packing(Fixtures.SMALLEST, bitWidth));
  }

  /** Returns the rounding errors of {@code residues}. */
  private static int[] assertMatchesDefinition(Modulus modulus, int bitWidth, int[] residues) {
    long q = modulus.getValue();
    long p = (1L << bitWidth) - 1;
    int count = residues.length;
    int[] expected =
        Arrays.stream(residues)
            .mapToLong(residue -> (residue * p + q / 2) / q % p)
            .mapToInt(code -> (int) ((code * q + p / 2) / p))
            .toArray();
    int[] expectedErrors = new int[count];
    Arrays.setAll(
        expectedErrors, i -> modulus.center(modulus.reduce((long) expected[i] - residues[i])));
    var packing = new Packing(modulus, bitWidth);

    int[] rounded = residues.clone();
    int[] errors = new int[count];
    packing.roundAndPack(rounded, count, errors, ByteBuffer.allocate(Integer.BYTES * count));

    assertThat(Arrays.mismatch(rounded, expected)).isEqualTo(-1);
    assertThat(Arrays.mismatch(errors, expectedErrors)).isEqualTo(-1);
    for (int[] input : new int[][] {residues, rounded}) {
      ByteBuffer buffer = ByteBuffer.allocate(count / Byte.SIZE * bitWidth);
      int[] lifted = new int[count];
      packing.pack(input, 0, count, buffer);
      assertThat(buffer.hasRemaining()).isFalse();
      packing.unpack(buffer.flip(), lifted, 0, count);
      assertThat(Arrays.mismatch(lifted, expected)).isEqualTo(-1);
    }
    return errors;
  }
}
