package org.nareva.model.copies;

import static org.nareva.model.copies.HuffmanEncoder.END_OF_BLOCK;
import static org.nareva.model.copies.HuffmanEncoder.LENGTH_CODE_BITS;
import static org.nareva.model.copies.HuffmanEncoder.MAX_CODE_LENGTH;
import static org.nareva.model.copies.HuffmanEncoder.SYMBOL_COUNT;
import static org.nareva.model.copies.TrainingCopy.requireValid;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.nareva.tensors.InvalidTensorFileException;

/**
 * Reads the stream of {@link HuffmanEncoder}. It has only literals, most of a few bits, so one
 * table lookup yields up to seven of them, where zlib yields one: journal/performance/site-cost.md.
 * Not thread-safe.
 */
final class HuffmanDecoder {
  /** The block header's bits before the code lengths, which are the same in every stream. */
  private static final int PREAMBLE_BITS = 74;

  /** Reads and writes 8 bytes of an array at any offset. */
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int LOOKUP_BITS = 12;
  private static final int LITERALS_PER_LOOKUP = 7;
  private static final int LOOKUPS_PER_PEEK = 4;
  private static final int LENGTH_BITS = 4;
  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

  /** The stream, followed by zeros. */
  private final byte[] bytes;

  private final int streamSize;

  /** By the next 15 bits: the symbol, above its code's length; 0 if no code matches. */
  private final short[] symbolTable = new short[1 << MAX_CODE_LENGTH];

  /**
   * By the next 12 bits, from the low bits up: the total length, the literal count, and a byte for
   * each literal.
   */
  private final long[] literalTable = new long[1 << LOOKUP_BITS];

  private long bitOffset = PREAMBLE_BITS;

  /** Reads {@code streamSize} bytes of {@code input}. */
  HuffmanDecoder(InputStream input, int streamSize) throws IOException {
    this.streamSize = streamSize;
    bytes = new byte[streamSize + Long.BYTES];
    requireValid(input.readNBytes(bytes, 0, streamSize) == streamSize, "size");
    int[] lengths = new int[SYMBOL_COUNT];
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      lengths[symbol] = HuffmanEncoder.reverseBits((int) peekBits(bitOffset), LENGTH_CODE_BITS);
      bitOffset += LENGTH_CODE_BITS;
    }
    bitOffset += LENGTH_CODE_BITS; // The distance code is unused.
    int[] codes = HuffmanEncoder.assignCanonicalCodes(lengths);
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      if (lengths[symbol] > 0) {
        insertCode(symbol, codes[symbol], lengths[symbol]);
      }
    }
    Arrays.setAll(literalTable, this::createLiteralEntry);
  }

  /** Stores the next {@code count} literals at {@code output[0]}. */
  void decodeBytes(byte[] output, int count) throws InvalidTensorFileException {
    int index = 0;
    while ((index = decodeShortCodes(output, index, count)) < count) {
      int symbol = decodeSymbol();
      requireValid(symbol != END_OF_BLOCK, "code count");
      output[index++] = (byte) symbol;
    }
  }

  /** Requires that the block, and with it the stream, ends here. */
  void requireEnd() throws InvalidTensorFileException {
    requireValid(
        decodeSymbol() == END_OF_BLOCK && Math.ceilDiv(bitOffset, Byte.SIZE) == streamSize, "size");
  }

  /** Returns the index at which it stopped: at a long code, or close to {@code end}. */
  private int decodeShortCodes(byte[] output, int start, int end)
      throws InvalidTensorFileException {
    long[] table = literalTable;
    long offset = bitOffset;
    int index = start;
    long entry = -1;
    while (entry != 0 && index <= end - LOOKUPS_PER_PEEK * Long.BYTES) {
      long bits = peekBits(offset);
      for (int lookup = 0; lookup < LOOKUPS_PER_PEEK; lookup++) {
        entry = table[(int) bits & (table.length - 1)];
        LONG_VIEW.set(output, index, entry >>> Byte.SIZE);
        index += ((int) entry & 0xff) >> LENGTH_BITS;
        bits >>>= (int) entry & LENGTH_MASK;
        offset += entry & LENGTH_MASK;
      }
    }
    bitOffset = offset;
    return index;
  }

  private int decodeSymbol() throws InvalidTensorFileException {
    int entry = symbolTable[(int) peekBits(bitOffset) & (symbolTable.length - 1)];
    requireValid(entry != 0, "DEFLATE stream");
    bitOffset += entry & LENGTH_MASK;
    return entry >> LENGTH_BITS;
  }

  /** Returns at least 57 bits from {@code offset}. */
  private long peekBits(long offset) throws InvalidTensorFileException {
    int index = (int) (offset >>> 3);
    requireValid(index <= streamSize, "size");
    return (long) LONG_VIEW.get(bytes, index) >>> (offset & 7);
  }

  private void insertCode(int symbol, int code, int length) throws InvalidTensorFileException {
    for (int bits = code; bits < symbolTable.length; bits += 1 << length) {
      requireValid(symbolTable[bits] == 0, "DEFLATE stream");
      symbolTable[bits] = (short) (symbol << LENGTH_BITS | length);
    }
  }

  private long createLiteralEntry(int bits) {
    long entry = 0;
    for (int count = 1; count <= LITERALS_PER_LOOKUP; count++) {
      int usedBits = (int) entry & LENGTH_MASK;
      int next = symbolTable[bits >>> usedBits];
      int length = next & LENGTH_MASK;
      int symbol = next >> LENGTH_BITS;
      if (next == 0 || symbol == END_OF_BLOCK || usedBits + length > LOOKUP_BITS) {
        break;
      }
      entry += ((long) symbol << (Byte.SIZE * count)) + (1 << LENGTH_BITS) + length;
    }
    return entry;
  }
}
