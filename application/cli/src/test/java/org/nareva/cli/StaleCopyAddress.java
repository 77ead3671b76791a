package org.nareva.cli;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;

/**
 * The loop of {@code Packing.pack}, with only the JDK. C2 hoists the destination address of {@code
 * view.put} out of the loop and omits it from the oop map. Exits with 1 if a block is lost.
 */
public final class StaleCopyAddress {
  private static final int BLOCK_COUNT = 8;
  private static final int COLLECTION_BLOCK_INDEX = 2;
  private static int wordsPerBlock = 64;
  private static boolean collectsGarbage;

  private StaleCopyAddress() {}

  public static void main(String[] arguments) {
    int size = BLOCK_COUNT * wordsPerBlock * Integer.BYTES;
    // Unsafe.copyMemory needs a profile with a null base and with a length of 0, as in a node.
    MemorySegment direct = MemorySegment.ofBuffer(ByteBuffer.allocateDirect(64));
    byte[] source = new byte[64];
    byte[] expected = new byte[size];
    writeBlocks(ByteBuffer.wrap(expected), BLOCK_COUNT);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      MemorySegment.copy(source, 0, direct, ValueLayout.JAVA_BYTE, 0, 0);
      writeBlocks(ByteBuffer.allocate(size), BLOCK_COUNT);
    }

    collectsGarbage = true;
    byte[] actual = new byte[size];
    writeBlocks(ByteBuffer.wrap(actual), BLOCK_COUNT);
    int index = Arrays.mismatch(actual, expected);
    System.out.println(
        index < 0 ? "PASS" : "FAIL: lost writes from block index " + index / (size / BLOCK_COUNT));
    System.exit(index < 0 ? 0 : 1);
  }

  private static void writeBlocks(ByteBuffer output, int blockCount) {
    IntBuffer view = output.slice().order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    int[] words = new int[wordsPerBlock];
    for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
      fillBlock(words, blockIndex);
      view.put(words);
    }
  }

  /** Must not be inlined, so that its call is a safepoint in the loop. */
  private static void fillBlock(int[] words, int blockIndex) {
    Arrays.fill(words, blockIndex + 1);
    if (collectsGarbage && blockIndex == COLLECTION_BLOCK_INDEX) {
      System.gc();
    }
  }
}
