package org.nareva.model.copies;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Writes a raw DEFLATE stream (RFC 1951) of one dynamic block that holds only literals.
 *
 * <p>Replicas and audits compare the output's hash, so it must never change. {@link
 * java.util.zip.Deflater} specifies only what its output decodes to:
 * journal/versions/training-copy.md.
 */
final class HuffmanEncoder {
  static final int END_OF_BLOCK = 256;
  static final int SYMBOL_COUNT = END_OF_BLOCK + 1;
  static final int MAX_CODE_LENGTH = 15;

  /** Every code length is written with a code of this many bits. */
  static final int LENGTH_CODE_BITS = 4;

  /** Bounds the block header, the end-of-block code and the final 32-bit write. */
  private static final int MAX_OVERHEAD_SIZE = 160;

  private final ByteBuffer output;
  private long pendingBits;
  private int pendingBitCount;

  private HuffmanEncoder(int capacity) {
    output = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  static long computeMaxSize(int inputSize) {
    return MAX_OVERHEAD_SIZE + (long) inputSize * MAX_CODE_LENGTH / Byte.SIZE;
  }

  static byte[] encodeBytes(byte[] input) {
    long[] frequencies = new long[SYMBOL_COUNT];
    for (byte symbol : input) {
      frequencies[symbol & 0xff]++;
    }
    frequencies[END_OF_BLOCK] = 1;
    int[] lengths = computeLimitedCodeLengths(frequencies);
    int[] codes = assignCanonicalCodes(lengths);
    long bitCount = 0;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      bitCount += frequencies[symbol] * lengths[symbol];
    }
    var encoder = new HuffmanEncoder(Math.toIntExact(MAX_OVERHEAD_SIZE + bitCount / Byte.SIZE));
    encoder.writeBlockHeader(lengths);
    for (byte symbol : input) {
      encoder.writeBits(codes[symbol & 0xff], lengths[symbol & 0xff]);
    }
    encoder.writeBits(codes[END_OF_BLOCK], lengths[END_OF_BLOCK]);
    return encoder.finishStream();
  }

  /** Halves the frequencies, rounding up, until no code exceeds {@link #MAX_CODE_LENGTH}. */
  private static int[] computeLimitedCodeLengths(long[] frequencies) {
    long[] scaled = frequencies.clone();
    while (true) {
      int[] lengths = computeCodeLengths(scaled);
      if (Arrays.stream(lengths).allMatch(length -> length <= MAX_CODE_LENGTH)) {
        return lengths;
      }
      Arrays.setAll(scaled, symbol -> Math.ceilDiv(scaled[symbol], 2));
    }
  }

  /** Breaks ties by node index, so the result does not depend on the queue's implementation. */
  private static int[] computeCodeLengths(long[] frequencies) {
    long[] weights = Arrays.copyOf(frequencies, 2 * SYMBOL_COUNT);
    int[] parents = new int[weights.length];
    var queue =
        new PriorityQueue<>(
            Comparator.<Integer>comparingLong(node -> weights[node])
                .thenComparingInt(node -> node));
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      if (weights[symbol] > 0) {
        queue.add(symbol);
      }
    }
    int root = END_OF_BLOCK;
    do {
      root++;
      for (int childCount = 0; childCount < 2 && !queue.isEmpty(); childCount++) {
        int child = queue.remove();
        parents[child] = root;
        weights[root] += weights[child];
      }
      queue.add(root);
    } while (queue.size() > 1);
    int[] depths = new int[weights.length];
    for (int node = root - 1; node >= 0; node--) {
      depths[node] = weights[node] == 0 ? 0 : depths[parents[node]] + 1;
    }
    return Arrays.copyOf(depths, SYMBOL_COUNT);
  }

  /** Returns the codes of RFC 1951, section 3.2.2, bit-reversed for {@link #writeBits}. */
  static int[] assignCanonicalCodes(int[] lengths) {
    int[] codes = new int[SYMBOL_COUNT];
    int nextCode = 0;
    for (int length = 1; length <= MAX_CODE_LENGTH; length++) {
      for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
        if (lengths[symbol] == length) {
          codes[symbol] = reverseBits(nextCode++, length);
        }
      }
      nextCode <<= 1;
    }
    return codes;
  }

  static int reverseBits(int code, int bitCount) {
    return Integer.reverse(code) >>> (Integer.SIZE - bitCount);
  }

  /** RFC 1951, section 3.2.7. */
  private void writeBlockHeader(int[] lengths) {
    writeBits(1, 1); // BFINAL
    writeBits(2, 2); // BTYPE: dynamic Huffman codes
    writeBits(0, 5); // HLIT: 257 literal codes
    writeBits(0, 5); // HDIST: 1 distance code
    writeBits(15, 4); // HCLEN: 19 code length codes
    writeBits(0, 3 * 3); // The run-length codes 16, 17 and 18 are unused.
    for (int length = 0; length <= MAX_CODE_LENGTH; length++) {
      writeBits(LENGTH_CODE_BITS, 3);
    }
    for (int length : lengths) {
      writeBits(reverseBits(length, LENGTH_CODE_BITS), LENGTH_CODE_BITS);
    }
    writeBits(0, LENGTH_CODE_BITS); // The distance code is unused.
  }

  /** Writes the least significant bit of {@code value} first. */
  private void writeBits(int value, int bitCount) {
    pendingBits |= (long) value << pendingBitCount;
    pendingBitCount += bitCount;
    if (pendingBitCount >= Integer.SIZE) {
      output.putInt((int) pendingBits);
      pendingBits >>>= Integer.SIZE;
      pendingBitCount -= Integer.SIZE;
    }
  }

  private byte[] finishStream() {
    int size = output.position() + Math.ceilDiv(pendingBitCount, Byte.SIZE);
    return Arrays.copyOf(output.putInt((int) pendingBits).array(), size);
  }
}
