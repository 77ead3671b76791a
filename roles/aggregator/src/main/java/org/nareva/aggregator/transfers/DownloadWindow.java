package org.nareva.aggregator.transfers;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Limits one download's unacknowledged bytes to what its path delivers in two round trips and 300
 * ms. Whatever is sent on that connection waits behind them, and no buffer on the way can take them
 * back. Reads no clock. Not thread-safe.
 */
final class DownloadWindow {
  static final int MAX_CHUNK_SIZE = 128 << 10;
  private static final int MIN_CHUNK_SIZE = 16 << 10;
  private static final int MIN_SIZE = 2 * MIN_CHUNK_SIZE;
  private static final int INITIAL_SIZE = 64 << 10;

  /** Exceeds the transport's window, which is the limit on a fast path. */
  private static final int MAX_SIZE = 2 << 20;

  private static final int ACKNOWLEDGEMENTS_PER_WINDOW = 4;
  private static final long QUEUE_NANOS = Duration.ofMillis(300).toNanos();

  /** A chunk that asked for an acknowledgement, and the state when it was sent. */
  private record Sample(long endOffset, long acknowledgedOffset, long timeNanos) {}

  private final long fileSize;
  private final Queue<Sample> samples = new ArrayDeque<>();
  private long sentOffset;
  private long sampledOffset;
  private long acknowledgedOffset;
  private int size = INITIAL_SIZE;
  private long minLatencyNanos = Long.MAX_VALUE;

  DownloadWindow(long startOffset, long fileSize) {
    this.fileSize = fileSize;
    sentOffset = startOffset;
    sampledOffset = startOffset;
    acknowledgedOffset = startOffset;
  }

  /** Returns the most bytes that the next chunk may have, which is 0 while the window is full. */
  int getChunkSize() {
    return getUnacknowledgedSize() >= size && !samples.isEmpty()
        ? 0
        : Math.clamp(size / ACKNOWLEDGEMENTS_PER_WINDOW, MIN_CHUNK_SIZE, MAX_CHUNK_SIZE);
  }

  long getUnacknowledgedSize() {
    return sentOffset - acknowledgedOffset;
  }

  /** Returns whether the chunk must ask for an acknowledgement. */
  boolean recordChunk(int length, long nowNanos) {
    sentOffset += length;
    if (sentOffset - sampledOffset < size / ACKNOWLEDGEMENTS_PER_WINDOW && sentOffset < fileSize) {
      return false;
    }
    sampledOffset = sentOffset;
    samples.add(new Sample(sentOffset, acknowledgedOffset, nowNanos));
    return true;
  }

  /** Returns the number of bytes that {@code offset} newly acknowledges. */
  long recordAcknowledgement(long offset, long nowNanos) {
    long previousOffset = acknowledgedOffset;
    while (!samples.isEmpty() && samples.element().endOffset() <= offset) {
      Sample sample = samples.remove();
      acknowledgedOffset = sample.endOffset();
      long latencyNanos = Math.max(1, nowNanos - sample.timeNanos());
      minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
      double bytesPerNano =
          (double) (acknowledgedOffset - sample.acknowledgedOffset()) / latencyNanos;
      size =
          Math.clamp(
              (long) (bytesPerNano * (2 * minLatencyNanos + QUEUE_NANOS)), MIN_SIZE, MAX_SIZE);
    }
    return acknowledgedOffset - previousOffset;
  }
}
