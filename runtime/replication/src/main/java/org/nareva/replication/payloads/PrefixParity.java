package org.nareva.replication.payloads;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Locates and repairs damage in a prefix's file, from a CRC32C of each appended block and the XOR
 * of all blocks. After a leader's failure, that file may be the only copy. Not thread-safe.
 */
final class PrefixParity {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrefixParity.class);
  private static final int BLOCK_SIZE = 16 << 10;

  private final Path file;
  private final long startOffset;
  private final int[] checksums;
  private final CRC32C lastChecksum = new CRC32C();
  private final byte[] parity = new byte[BLOCK_SIZE];

  /** The added bytes, at their offset in the block: C2 vectorizes only a loop with one index. */
  private final byte[] addedBytes = new byte[BLOCK_SIZE];

  private long endOffset;

  /**
   * Covers the bytes that are appended to {@code file} from {@code startOffset} to {@code size}.
   */
  PrefixParity(Path file, long startOffset, long size) {
    this.file = file;
    this.startOffset = startOffset;
    endOffset = startOffset;
    checksums = new int[Math.toIntExact(Math.ceilDiv(size - startOffset, BLOCK_SIZE))];
  }

  /** Adds the next bytes. Does not move {@code data}'s position. */
  void addBytes(ByteBuffer data) {
    for (int position = data.position(); position < data.limit(); ) {
      int blockOffset = (int) ((endOffset - startOffset) % BLOCK_SIZE);
      int count = Math.min(data.limit() - position, BLOCK_SIZE - blockOffset);
      if (blockOffset == 0) {
        lastChecksum.reset();
      }
      data.get(position, addedBytes, blockOffset, count);
      lastChecksum.update(addedBytes, blockOffset, count);
      xorBytes(parity, addedBytes, blockOffset, blockOffset + count);
      position += count;
      endOffset += count;
      checksums[countBlocks() - 1] = (int) lastChecksum.getValue();
    }
  }

  /**
   * Checks the blocks that overlap the offsets {@code from} to {@code to}, and rewrites a damaged
   * one if all others are intact. Returns the offset of the first block that stays damaged, or else
   * the prefix's length.
   */
  long repairRange(long from, long to) throws IOException {
    try (var content = new RandomAccessFile(file.toFile(), "rw")) {
      for (int index = (int) (Math.max(0, from - startOffset) / BLOCK_SIZE);
          index < countBlocks() && getOffset(index) < to;
          index++) {
        if (!matchesChecksum(index, readBlock(content, index)) && !rebuildBlock(content, index)) {
          return getOffset(index);
        }
      }
    }
    return endOffset;
  }

  private boolean rebuildBlock(RandomAccessFile content, int damagedIndex) throws IOException {
    byte[] block = parity.clone();
    for (int index = 0; index < countBlocks(); index++) {
      if (index != damagedIndex) {
        byte[] other = readBlock(content, index);
        xorBytes(block, other, 0, other.length);
      }
    }
    boolean isRepairable = matchesChecksum(damagedIndex, block);
    long offset = getOffset(damagedIndex);
    LOGGER.warn("{} has a corrupt block at offset={}, repairable={}", file, offset, isRepairable);
    if (isRepairable) {
      content.seek(offset);
      content.write(block, 0, getSize(damagedIndex));
    }
    return isRepairable;
  }

  /** Returns no bytes if the file ends before the block does. */
  private byte[] readBlock(RandomAccessFile content, int index) throws IOException {
    int size = getSize(index);
    byte[] block = new byte[content.length() < getOffset(index) + size ? 0 : size];
    content.seek(getOffset(index));
    content.readFully(block);
    return block;
  }

  private boolean matchesChecksum(int index, byte[] block) {
    var actual = new CRC32C();
    actual.update(block, 0, Math.min(block.length, getSize(index)));
    return block.length > 0 && (int) actual.getValue() == checksums[index];
  }

  private int countBlocks() {
    return (int) Math.ceilDiv(endOffset - startOffset, BLOCK_SIZE);
  }

  private long getOffset(int index) {
    return startOffset + (long) index * BLOCK_SIZE;
  }

  private int getSize(int index) {
    return (int) Math.min(BLOCK_SIZE, endOffset - getOffset(index));
  }

  private static void xorBytes(byte[] target, byte[] source, int start, int end) {
    for (int index = start; index < end; index++) {
      target[index] ^= source[index];
    }
  }
}
