package org.nareva.masking;

import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Objects;

/**
 * Whole blocks of residues as a little-endian bit stream at the modulus's bit width. The encoding
 * is canonical, and each block ends on a byte boundary. A buffer's byte order is ignored; its
 * position advances only on success. Thread-safe.
 */
public final class Packing {
  private final Modulus modulus;
  private final int bitWidth;
  private final int wordsPerBlock;

  public Packing(Modulus modulus) {
    this.modulus = modulus;
    bitWidth = modulus.getBitWidth();
    wordsPerBlock = Ring.DEGREE / Integer.SIZE * bitWidth;
  }

  /** Returns the size in bytes of {@code valueCount} values, a multiple of the ring degree. */
  public long getPackedSize(int valueCount) {
    return (long) Ring.countBlocks(valueCount) * wordsPerBlock * Integer.BYTES;
  }

  /** Writes {@code count} values. Throws IllegalArgumentException if one is not a residue. */
  public void pack(int[] values, int offset, int count, ByteBuffer out) {
    Objects.checkFromIndexSize(offset, count, values.length);
    long size = getPackedSize(count);
    if (size > out.remaining()) {
      throw new BufferOverflowException();
    }
    IntBuffer view = createWordView(out);
    int[] words = new int[wordsPerBlock];
    for (int start = offset; start < offset + count; start += Ring.DEGREE) {
      modulus.checkResidues(values, start, Ring.DEGREE);
      packBlock(values, start, words);
      view.put(words);
    }
    out.position(out.position() + (int) size);
  }

  /**
   * Reads {@code count} values. Throws IllegalArgumentException if one is {@code q} or more, and
   * then leaves the output range unspecified.
   */
  public void unpack(ByteBuffer in, int[] values, int offset, int count) {
    Objects.checkFromIndexSize(offset, count, values.length);
    long size = getPackedSize(count);
    if (size > in.remaining()) {
      throw new BufferUnderflowException();
    }
    IntBuffer view = createWordView(in);
    int[] words = new int[wordsPerBlock + 1];
    for (int start = offset; start < offset + count; start += Ring.DEGREE) {
      view.get(words, 0, wordsPerBlock);
      unpackBlock(words, values, start);
      modulus.checkResidues(values, start, Ring.DEGREE);
    }
    in.position(in.position() + (int) size);
  }

  private void packBlock(int[] values, int offset, int[] words) {
    long pendingBits = 0;
    int bitIndex = 0;
    for (int i = 0; i < Ring.DEGREE; i++) {
      int shift = bitIndex & 31;
      pendingBits |= (long) values[offset + i] << shift;
      words[bitIndex >>> 5] = (int) pendingBits;
      pendingBits >>>= (shift + bitWidth) & 32;
      bitIndex += bitWidth;
    }
  }

  private void unpackBlock(int[] words, int[] values, int offset) {
    int valueMask = -1 >>> (Integer.SIZE - bitWidth);
    for (int i = 0; i < Ring.DEGREE; i++) {
      int bitIndex = i * bitWidth;
      int wordIndex = bitIndex >>> 5;
      long pair = Integer.toUnsignedLong(words[wordIndex]) | (long) words[wordIndex + 1] << 32;
      values[offset + i] = (int) (pair >>> (bitIndex & 31)) & valueMask;
    }
  }

  private static IntBuffer createWordView(ByteBuffer buffer) {
    return buffer.slice().order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
  }
}
