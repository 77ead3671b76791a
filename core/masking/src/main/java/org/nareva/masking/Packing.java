package org.nareva.masking;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static org.nareva.masking.Lanes.INTS;

import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.Objects;
import jdk.incubator.vector.IntVector;
import org.jspecify.annotations.Nullable;

/**
 * Whole blocks of residues at the modulus's bit width, or at a smaller one through a {@link
 * ModulusSwitch}. A block is 16 little-endian bit streams, interleaved word by word, so that one
 * SIMD shift serves 16 values. The encoding is canonical. A buffer's byte order is ignored; its
 * position advances only on success. Thread-safe.
 */
public final class Packing {
  /** Part of the wire format: value {@code n} of a block is in stream {@code n mod 16}. */
  private static final int STREAM_COUNT = 16;

  private final Modulus modulus;
  private final int bitWidth;
  private final int wordsPerBlock;
  private final @Nullable ModulusSwitch modulusSwitch;

  /** Creates a lossless packing. */
  public Packing(Modulus modulus) {
    this(modulus, modulus.getBitWidth());
  }

  /** Below the modulus's bit width, packing switches each residue and unpacking lifts it. */
  public Packing(Modulus modulus, int bitWidth) {
    this.modulus = modulus;
    this.bitWidth = bitWidth;
    modulusSwitch = bitWidth == modulus.getBitWidth() ? null : new ModulusSwitch(modulus, bitWidth);
    wordsPerBlock = Ring.DEGREE / Integer.SIZE * bitWidth;
  }

  /** Returns the size in bytes of {@code valueCount} values, a multiple of the ring degree. */
  public long getPackedSize(int valueCount) {
    return Modulus.getPackedSize(valueCount, bitWidth);
  }

  /**
   * Packs {@code residues[0, count)}, replaces them by what unpacking yields, and adds each signed
   * rounding error to {@code errorSums}. Throws IllegalStateException if an error exceeds {@link
   * ModulusSwitch#getMaxError}.
   */
  public void roundAndPack(int[] residues, int count, int[] errorSums, ByteBuffer out) {
    if (modulusSwitch == null) {
      pack(residues, 0, count, out);
      return;
    }
    int size = Math.toIntExact(getPackedSize(count));
    int maxError = modulusSwitch.getMaxError();
    IntBuffer view = createWordView(out);
    int[] words = new int[wordsPerBlock + STREAM_COUNT];
    int[] original = new int[Ring.DEGREE];
    for (int start = 0; start < count; start += Ring.DEGREE) {
      System.arraycopy(residues, start, original, 0, Ring.DEGREE);
      modulusSwitch.switchBlock(residues, start);
      packBlock(residues, start, words);
      view.put(words, 0, wordsPerBlock);
      modulusSwitch.liftBlock(residues, start);
      if (addErrors(original, residues, start, errorSums, start) > maxError) {
        throw new IllegalStateException("a rounding error exceeds maxError " + maxError);
      }
    }
    out.position(out.position() + size);
  }

  /** Writes {@code count} values. Throws IllegalArgumentException if one is not a residue. */
  public void pack(int[] values, int offset, int count, ByteBuffer out) {
    Objects.checkFromIndexSize(offset, count, values.length);
    long size = getPackedSize(count);
    if (size > out.remaining()) {
      throw new BufferOverflowException();
    }
    IntBuffer view = createWordView(out);
    int[] words = new int[wordsPerBlock + STREAM_COUNT];
    int[] codes = new int[modulusSwitch == null ? 0 : Ring.DEGREE];
    for (int start = offset; start < offset + count; start += Ring.DEGREE) {
      modulus.checkResidues(values, start, Ring.DEGREE);
      if (modulusSwitch == null) {
        packBlock(values, start, words);
      } else {
        System.arraycopy(values, start, codes, 0, Ring.DEGREE);
        modulusSwitch.switchBlock(codes, 0);
        packBlock(codes, 0, words);
      }
      view.put(words, 0, wordsPerBlock);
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
    int[] words = new int[wordsPerBlock + STREAM_COUNT];
    for (int start = offset; start < offset + count; start += Ring.DEGREE) {
      view.get(words, 0, wordsPerBlock);
      unpackBlock(words, values, start);
      if (modulusSwitch != null) {
        modulusSwitch.liftBlock(values, start);
      }
      modulus.checkResidues(values, start, Ring.DEGREE);
    }
    in.position(in.position() + (int) size);
  }

  /**
   * Adds one block of centered differences to {@code sums}, and returns their largest magnitude.
   */
  private int addErrors(
      int[] original, int[] rounded, int roundedOffset, int[] sums, int sumOffset) {
    int q = modulus.getValue();
    IntVector magnitudes = IntVector.zero(INTS);
    for (int i = 0; i < Ring.DEGREE; i += INTS.length()) {
      IntVector difference =
          IntVector.fromArray(INTS, rounded, roundedOffset + i)
              .sub(IntVector.fromArray(INTS, original, i));
      // A residue just below q rounds to 0.
      IntVector error = difference.add(difference.add(q / 2).lanewise(ASHR, 31).and(q));
      error.add(IntVector.fromArray(INTS, sums, sumOffset + i)).intoArray(sums, sumOffset + i);
      magnitudes = magnitudes.max(error.abs());
    }
    return magnitudes.reduceLanes(MAX);
  }

  /** No vector outlives an iteration: C2 would box it after an on-stack replacement. */
  private void packBlock(int[] values, int offset, int[] words) {
    Arrays.fill(words, 0, STREAM_COUNT, 0);
    for (int i = 0; i < Ring.DEGREE; i += INTS.length()) {
      int bitIndex = (i / STREAM_COUNT) * bitWidth;
      int wordIndex = (bitIndex >>> 5) * STREAM_COUNT + (i & (STREAM_COUNT - 1));
      int shift = bitIndex & 31;
      IntVector value = IntVector.fromArray(INTS, values, offset + i);
      IntVector.fromArray(INTS, words, wordIndex)
          .or(value.lanewise(LSHL, shift))
          .intoArray(words, wordIndex);
      value.lanewise(LSHR, 1).lanewise(LSHR, 31 - shift).intoArray(words, wordIndex + STREAM_COUNT);
    }
  }

  private void unpackBlock(int[] words, int[] values, int offset) {
    int valueMask = -1 >>> (Integer.SIZE - bitWidth);
    for (int i = 0; i < Ring.DEGREE; i += INTS.length()) {
      int bitIndex = (i / STREAM_COUNT) * bitWidth;
      int wordIndex = (bitIndex >>> 5) * STREAM_COUNT + (i & (STREAM_COUNT - 1));
      int shift = bitIndex & 31;
      IntVector low = IntVector.fromArray(INTS, words, wordIndex);
      IntVector high = IntVector.fromArray(INTS, words, wordIndex + STREAM_COUNT);
      // Two left shifts, because a shift count of 32 would be taken as 0.
      low.lanewise(LSHR, shift)
          .or(high.lanewise(LSHL, 1).lanewise(LSHL, 31 - shift))
          .and(valueMask)
          .intoArray(values, offset + i);
    }
  }

  private static IntBuffer createWordView(ByteBuffer buffer) {
    return buffer.slice().order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
  }
}
