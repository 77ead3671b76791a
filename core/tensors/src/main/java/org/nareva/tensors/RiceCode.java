package org.nareva.tensors;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A lossless code for integers near zero, within 0.25 bits a value of a Gaussian's entropy.
 *
 * <p>Bits fill each byte from its lowest. A block of 4,096 values starts with a width {@code k} of
 * 5 bits. A value is mapped to {@code u} by zigzag encoding, and written as {@code u >> k} zeros, a
 * one, and the low {@code k} bits of {@code u}. Replicas compare the output's hash, so it must
 * never change.
 */
public final class RiceCode {
  public static final int BLOCK_LENGTH = 4096;
  private static final int WIDTH_BITS = 5;
  private static final int MAX_WIDTH = (1 << WIDTH_BITS) - 1;

  private static final int BITS_PER_LOAD = 57;

  /** With its one and its low bits, this many zeros fit one load. */
  private static final int MAX_ZEROS_PER_LOAD = 24;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private RiceCode() {}

  /** No block is larger than it would be at the maximum width, which takes 33 bits a value. */
  public static long computeMaxSize(int valueCount) {
    return 5L * valueCount + 1;
  }

  /** Returns the offset after the block, which is padded to whole bytes. Overwrites 8 more. */
  public static int encodeBlock(int[] values, int start, int end, byte[] bytes, int startOffset) {
    int width = chooseWidth(values, start, end);
    int offset = startOffset;
    long bits = width;
    int bitCount = WIDTH_BITS;
    for (int index = start; index < end; index++) {
      long code = encodeZigzag(values[index]);
      bitCount += (int) (code >>> width);
      for (; bitCount > MAX_ZEROS_PER_LOAD; bitCount -= Byte.SIZE, bits = 0) {
        bytes[offset++] = (byte) bits;
      }
      bits |= (((code & ((1L << width) - 1)) << 1) | 1) << bitCount;
      bitCount += width + 1;
      LONGS.set(bytes, offset, bits);
      offset += bitCount >>> 3;
      bits >>>= bitCount & ~7;
      bitCount &= 7;
    }
    return offset + Math.ceilDiv(bitCount, Byte.SIZE);
  }

  /** A further low bit pays off while it saves more than one zero for each value. */
  private static int chooseWidth(int[] values, int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      sum += encodeZigzag(values[index]);
    }
    long mean = sum / (end - start);
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(mean | 1);
  }

  /** Returns the offset after the block. {@code bytes} must have 16 more than {@code size}. */
  public static int decodeBlock(
      byte[] bytes, int offset, int size, int[] values, int start, int end) {
    int width = bytes[offset] & MAX_WIDTH;
    long position = (long) offset * Byte.SIZE + WIDTH_BITS;
    long limit = (long) size * Byte.SIZE;
    int high = 0;
    for (int index = start; index < end; ) {
      requireValid(position < limit);
      long bits = (long) LONGS.get(bytes, (int) (position >>> 3)) >>> (position & 7);
      int zeroCount = Long.numberOfTrailingZeros(bits);
      int bitCount = zeroCount + 1 + width;
      int nextZeroCount = Long.numberOfTrailingZeros(bits >>> bitCount);
      int pairBitCount = bitCount + nextZeroCount + 1 + width;
      // Each load depends on the previous code's length, so two codes for a load are faster.
      if (pairBitCount <= BITS_PER_LOAD && high == 0 && index + 1 < end) {
        values[index++] = decodeValue(zeroCount, bits >>> (zeroCount + 1), width);
        values[index++] = decodeValue(nextZeroCount, bits >>> (pairBitCount - width), width);
        position += pairBitCount;
      } else if (zeroCount > MAX_ZEROS_PER_LOAD) {
        high += MAX_ZEROS_PER_LOAD;
        position += MAX_ZEROS_PER_LOAD;
      } else {
        values[index++] = decodeValue(high + zeroCount, bits >>> (zeroCount + 1), width);
        position += bitCount;
        high = 0;
      }
    }
    return (int) Math.ceilDiv(position, Byte.SIZE);
  }

  private static int decodeValue(int high, long bits, int width) {
    int code = (high << width) | (int) (bits & ((1L << width) - 1));
    return (code >>> 1) ^ -(code & 1);
  }

  private static long encodeZigzag(int value) {
    return Integer.toUnsignedLong((value << 1) ^ (value >> 31));
  }

  static void requireValid(boolean condition) {
    if (!condition) {
      throw new IllegalArgumentException(
          "the Rice code does not hold the expected number of values");
    }
  }
}
