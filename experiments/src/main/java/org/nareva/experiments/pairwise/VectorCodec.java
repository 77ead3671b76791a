package org.nareva.experiments.pairwise;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.nareva.masking.Modulus;
import org.nareva.privacy.Calibration;

/**
 * A little-endian bit stream at the width of {@link org.nareva.masking.Packing}, for the modulus
 * {@code 2^bitWidth}, which that class rejects. Counts are multiples of 32.
 */
record VectorCodec(int bitWidth) {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Values in one upload message: at most 128 KiB. */
  static final int CHUNK_LENGTH = 32 * 1024;

  static VectorCodec create(Calibration calibration) {
    return new VectorCodec(Modulus.of(calibration.modulus()).getBitWidth());
  }

  int getPackedSize(int count) {
    return count / Byte.SIZE * bitWidth;
  }

  /** Packs the low {@code bitWidth} bits of each value. */
  ByteString packValues(int[] values, int offset, int count) {
    byte[] bytes = new byte[getPackedSize(count)];
    long valueMask = (1L << bitWidth) - 1;
    long pendingBits = 0;
    for (int i = 0; i < count; i++) {
      int bitIndex = i * bitWidth;
      int shift = bitIndex & 31;
      pendingBits |= (values[offset + i] & valueMask) << shift;
      INTS.set(bytes, bitIndex >>> 5 << 2, (int) pendingBits);
      pendingBits >>>= (shift + bitWidth) & 32;
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /**
   * Adds the packed values to {@code sum}, whose bits from {@code bitWidth} up are unspecified. The
   * array extends at least 8 bytes beyond the last value.
   */
  void addPacked(byte[] packed, int[] sum) {
    for (int start = 0; start < sum.length; start += CHUNK_LENGTH) {
      addChunk(packed, sum, start, Math.min(CHUNK_LENGTH, sum.length - start));
    }
  }

  private void addChunk(byte[] packed, int[] sum, int start, int count) {
    int offset = getPackedSize(start);
    for (int i = 0; i < count; i++) {
      int bitIndex = i * bitWidth;
      long bits = (long) LONGS.get(packed, offset + (bitIndex >>> 3));
      sum[start + i] += (int) (bits >>> (bitIndex & 7));
    }
  }

  /** Replaces each value by the signed value of its low {@code bitWidth} bits. */
  void centerValues(int[] values) {
    int shift = Integer.SIZE - bitWidth;
    for (int i = 0; i < values.length; i++) {
      values[i] = values[i] << shift >> shift;
    }
  }
}
