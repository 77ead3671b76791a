package org.nareva.site.ledger;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Finds corruption in a SQLite write-ahead log, whose format is documented in SQLite's {@code
 * wal.c}. SQLite takes the first invalid frame for a torn write, and silently ignores the rest. A
 * format-1 ledger has no {@link HighWaterMark} that would expose this.
 */
final class WalVerifier {
  private static final int HEADER_SIZE = 32;
  private static final int PAGE_SIZE_OFFSET = 8;
  private static final int SALT_OFFSET = 16;
  private static final int CHECKSUM_OFFSET = 24;
  private static final int FRAME_HEADER_SIZE = 24;
  private static final int FRAME_COMMIT_OFFSET = 4;
  private static final int FRAME_SALT_OFFSET = 8;
  private static final int FRAME_CHECKSUM_OFFSET = 16;

  private WalVerifier() {}

  /**
   * Returns whether the header is invalid, or a transaction follows one with an invalid frame. Each
   * was fsynced before the next write, so a crash cannot cause either.
   */
  static boolean isCorrupt(byte[] content) {
    if (content.length <= HEADER_SIZE) {
      return false;
    }
    ByteBuffer log = ByteBuffer.wrap(content);
    long checksum = extendChecksum(0, log, 0, CHECKSUM_OFFSET);
    int pageSize = log.getInt(PAGE_SIZE_OFFSET);
    if (checksum != log.getLong(CHECKSUM_OFFSET) || pageSize <= 0) {
      return true;
    }
    int frameSize = FRAME_HEADER_SIZE + pageSize;
    boolean hasInvalidFrame = false;
    boolean hasIgnoredCommit = false;
    for (int offset = HEADER_SIZE; offset <= content.length - frameSize; offset += frameSize) {
      // A frame with another salt remains from before the last checkpoint.
      boolean isCurrent = log.getLong(offset + FRAME_SALT_OFFSET) == log.getLong(SALT_OFFSET);
      if (isCurrent && hasIgnoredCommit) {
        return true;
      }
      checksum = extendChecksum(checksum, log, offset, FRAME_SALT_OFFSET);
      checksum = extendChecksum(checksum, log, offset + FRAME_HEADER_SIZE, pageSize);
      hasInvalidFrame |= !isCurrent || checksum != log.getLong(offset + FRAME_CHECKSUM_OFFSET);
      hasIgnoredCommit |= hasInvalidFrame && log.getInt(offset + FRAME_COMMIT_OFFSET) != 0;
    }
    return false;
  }

  private static long extendChecksum(long checksum, ByteBuffer log, int offset, int length) {
    // The lowest bit of the magic number selects the byte order of the summed words.
    ByteOrder order = (log.getInt(0) & 1) == 0 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN;
    ByteBuffer words = log.slice(offset, length).order(order);
    int high = (int) (checksum >>> Integer.SIZE);
    int low = (int) checksum;
    while (words.hasRemaining()) {
      high += words.getInt() + low;
      low += words.getInt() + high;
    }
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }
}
