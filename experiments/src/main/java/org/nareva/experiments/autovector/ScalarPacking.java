package org.nareva.experiments.autovector;

/** Packs values into one little-endian bit stream, one value at a time. */
public final class ScalarPacking {
  private ScalarPacking() {}

  /** Packs non-negative {@code values} of at most {@code bitWidth} bits. */
  public static void pack(int[] values, int bitWidth, int[] words) {
    long pendingBits = 0;
    int bitIndex = 0;
    for (int value : values) {
      int shift = bitIndex & 31;
      pendingBits |= (long) value << shift;
      words[bitIndex >>> 5] = (int) pendingBits;
      pendingBits >>>= (shift + bitWidth) & 32;
      bitIndex += bitWidth;
    }
  }

  /** {@code words} has one element more than the packed values require. */
  public static void unpack(int[] words, int bitWidth, int[] values) {
    int valueMask = -1 >>> (Integer.SIZE - bitWidth);
    for (int i = 0; i < values.length; i++) {
      int bitIndex = i * bitWidth;
      int wordIndex = bitIndex >>> 5;
      long pair = Integer.toUnsignedLong(words[wordIndex]) | ((long) words[wordIndex + 1] << 32);
      values[i] = (int) (pair >>> (bitIndex & 31)) & valueMask;
    }
  }
}
