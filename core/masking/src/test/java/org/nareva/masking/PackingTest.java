package org.nareva.masking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.masking.Ring.DEGREE;

import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PackingTest {
  @ParameterizedTest
  @MethodSource({Fixtures.EDGE_MODULI, Fixtures.ALL_WIDTHS})
  void matchesBitwiseReferenceAtUnalignedOffsets(Modulus modulus) {
    int count = 2 * DEGREE;
    int[] values = Fixtures.createStream().sampleResidues(modulus, count + 1);
    values[0] = 0;
    values[count] = modulus.getValue() - 1;
    byte[] expected = packBitwise(Arrays.copyOfRange(values, 1, count + 1), modulus);
    Packing packing = new Packing(modulus);
    assertThat(packing.getPackedSize(count)).isEqualTo(expected.length);
    int capacity = expected.length + 3;
    for (var buffer : List.of(ByteBuffer.allocate(capacity), ByteBuffer.allocateDirect(capacity))) {
      packing.pack(values, 1, count, buffer.position(3));
      assertThat(buffer.flip().position(3)).isEqualTo(ByteBuffer.wrap(expected));
      int[] unpacked = new int[count + 1];
      packing.unpack(buffer, unpacked, 1, count);
      assertThat(unpacked).isEqualTo(values);
      assertThat(buffer.remaining()).isZero();
    }
  }

  @ParameterizedTest
  @MethodSource(Fixtures.EDGE_MODULI)
  void rejectsValueOutsideResidueRange(Modulus modulus) {
    Packing packing = new Packing(modulus);
    for (int invalid : new int[] {modulus.getValue(), -1}) {
      int[] values = new int[DEGREE];
      values[DEGREE - 1] = invalid;
      ByteBuffer buffer = ByteBuffer.wrap(packBitwise(values, modulus));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> packing.unpack(buffer, new int[DEGREE], 0, DEGREE));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> packing.pack(values, 0, DEGREE, buffer));
    }
  }

  @Test
  void rejectsShortBufferAndPartialBlock() {
    Packing packing = new Packing(Fixtures.SMALLEST);
    int[] values = new int[DEGREE];
    ByteBuffer buffer = ByteBuffer.allocate((int) packing.getPackedSize(DEGREE) - 1);
    assertThatThrownBy(() -> packing.pack(values, 0, DEGREE, buffer))
        .isInstanceOf(BufferOverflowException.class);
    assertThatThrownBy(() -> packing.unpack(buffer, values, 0, DEGREE))
        .isInstanceOf(BufferUnderflowException.class);
    assertThatIllegalArgumentException().isThrownBy(() -> packing.pack(values, 0, 8, buffer));
  }

  private static byte[] packBitwise(int[] values, Modulus modulus) {
    int width = modulus.getBitWidth();
    byte[] bytes = new byte[values.length * width / 8];
    for (int n = 0; n < values.length; n++) {
      for (int k = 0; k < width; k++) {
        int streamBit = n / 16 * width + k;
        int bit = (streamBit / 32 * 16 + n % 16) * 32 + streamBit % 32;
        bytes[bit / 8] |= (byte) (((values[n] >> k) & 1) << (bit % 8));
      }
    }
    return bytes;
  }
}
