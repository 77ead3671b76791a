package org.nareva.model.copies;

import static org.nareva.model.copies.HuffmanEncoder.END_OF_BLOCK;
import static org.nareva.model.copies.HuffmanEncoder.LENGTH_CODE_BITS;
import static org.nareva.model.copies.HuffmanEncoder.MAX_CODE_LENGTH;
import static org.nareva.model.copies.HuffmanEncoder.SYMBOL_COUNT;
import static org.nareva.model.copies.TrainingCopy.requireValid;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.nareva.tensors.InvalidTensorFileException;

/**
 * Reads the stream of {@link HuffmanEncoder}. It has only literals, most of a few bits, so one
 * table lookup yields up to three of them, where zlib yields one: journal/site-cost.md. Not
 * thread-safe.
 */
final class HuffmanDecoder {
  /** The block header's bits before the code lengths, which are the same in every stream. */
  private static final int PREAMBLE_BITS = 74;

  private static final int LOOKUP_BITS = 11;
  private static final int LITERALS_PER_LOOKUP = 3;
  private static final int LOOKUPS_PER_PEEK = 3;
  private static final int LENGTH_BITS = 4;
  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

  /** The stream as little-endian words, followed by zeros. */
  private final int[] words;

  private final int streamSize;

  /** By the next 15 bits: the symbol, above its code's length; 0 if no code matches. */
  private final short[] symbolTable = new short[1 << MAX_CODE_LENGTH];

  /**
   * By the next 11 bits, from the low bits up: the total length, the literal count, and a byte for
   * each literal.
   */
  private final int[] literalTable = new int[1 << LOOKUP_BITS];

  private long bitOffset = PREAMBLE_BITS;

  HuffmanDecoder(byte[] stream) throws InvalidTensorFileException {
    streamSize = stream.length;
    words = new int[stream.length / Integer.BYTES + 2];
    ByteBuffer.wrap(Arrays.copyOf(stream, words.length * Integer.BYTES))
        .order(ByteOrder.LITTLE_ENDIAN)
        .asIntBuffer()
        .get(words);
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
    int[] table = literalTable;
    long offset = bitOffset;
    int index = start;
    int entry = -1;
    while (entry != 0 && index <= end - LOOKUPS_PER_PEEK * LITERALS_PER_LOOKUP) {
      long bits = peekBits(offset);
      for (int lookup = 0; lookup < LOOKUPS_PER_PEEK; lookup++) {
        entry = table[(int) bits & (table.length - 1)];
        output[index] = (byte) (entry >> 8);
        output[index + 1] = (byte) (entry >> 16);
        output[index + 2] = (byte) (entry >> 24);
        index += (entry & 0xff) >> LENGTH_BITS;
        bits >>>= entry & LENGTH_MASK;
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

  /** Returns at least 33 bits from {@code offset}. */
  private long peekBits(long offset) throws InvalidTensorFileException {
    int index = (int) (offset >>> 5);
    requireValid(index + 1 < words.length, "size");
    return (Integer.toUnsignedLong(words[index]) | (long) words[index + 1] << Integer.SIZE)
        >>> (offset & 31);
  }

  private void insertCode(int symbol, int code, int length) throws InvalidTensorFileException {
    for (int bits = code; bits < symbolTable.length; bits += 1 << length) {
      requireValid(symbolTable[bits] == 0, "DEFLATE stream");
      symbolTable[bits] = (short) (symbol << LENGTH_BITS | length);
    }
  }

  private int createLiteralEntry(int bits) {
    int entry = 0;
    for (int count = 1; count <= LITERALS_PER_LOOKUP; count++) {
      int usedBits = entry & LENGTH_MASK;
      int next = symbolTable[bits >>> usedBits];
      int length = next & LENGTH_MASK;
      int symbol = next >> LENGTH_BITS;
      if (next == 0 || symbol == END_OF_BLOCK || usedBits + length > LOOKUP_BITS) {
        break;
      }
      entry += (symbol << (Byte.SIZE * count)) + (1 << LENGTH_BITS) + length;
    }
    return entry;
  }
}
