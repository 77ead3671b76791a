package org.nareva.replication.payloads;

import static org.nareva.replication.payloads.PayloadService.CHUNK_SIZE;

import java.time.Duration;

/**
 * Decides whether an uploader sends the rest of its payload to the follower itself, because the
 * link between the replicas throttles it. That doubles its bytes. Thread-safe; reads no clock. See
 * journal/performance/direct-copies.md.
 */
final class CopyOffload {
  /** The least time of the remaining push for which a copy is worth its bytes. */
  private static final long MIN_PUSH_NANOS = Duration.ofSeconds(3).toNanos();

  /** A copy halves the uploader's rate, which its buffered window also overstates. */
  private static final int MIN_RATE_RATIO = 3;

  /** The second is for a copy that one stall of the follower has ended. */
  private static final int MAX_COPY_COUNT = 2;

  private long sampleNanos;
  private long sampleSize;
  private long chunkReceiveNanos = Long.MAX_VALUE;
  private int copyCount;
  private boolean isCopying;

  /**
   * Records that the leader has waited {@code nanos} for the uploader's next {@code size} bytes.
   */
  synchronized void recordReceive(long size, long nanos) {
    sampleNanos += nanos;
    sampleSize += size;
    if (sampleSize >= CHUNK_SIZE) {
      chunkReceiveNanos = (long) ((double) sampleNanos * CHUNK_SIZE / sampleSize);
      sampleNanos = 0;
      sampleSize = 0;
    }
  }

  /**
   * Returns whether a copy starts, which {@link #endCopy} must then follow.
   *
   * @param chunkPushNanos the time of a chunk's push, with its wait behind other payloads
   * @param remainingSize the bytes that the follower lacks
   * @param lagSize how many of those the leader has; the uploader would send them again
   */
  synchronized boolean tryStartCopy(long chunkPushNanos, long remainingSize, long lagSize) {
    if (isCopying
        || copyCount == MAX_COPY_COUNT
        || lagSize > 2 * CHUNK_SIZE
        || chunkPushNanos / MIN_RATE_RATIO <= chunkReceiveNanos
        || (double) chunkPushNanos * remainingSize / CHUNK_SIZE < MIN_PUSH_NANOS) {
      return false;
    }
    copyCount++;
    isCopying = true;
    return true;
  }

  synchronized void endCopy() {
    isCopying = false;
    chunkReceiveNanos = Long.MAX_VALUE;
    sampleNanos = 0;
    sampleSize = 0;
  }
}
