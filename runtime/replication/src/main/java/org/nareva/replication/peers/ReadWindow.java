package org.nareva.replication.peers;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A congestion window for the reads from one peer. Concurrent reads share a link, so without it all
 * of them exceed their timeout on a slow one. Thread-safe.
 */
public final class ReadWindow {
  private static final long MIN_WINDOW_SIZE = 512 << 10;
  private static final long MAX_WINDOW_SIZE = 12 * MIN_WINDOW_SIZE;
  private static final long SLOW_READ_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Read(
      long size, Supplier<CompletableFuture<byte[]>> call, CompletableFuture<byte[]> result) {}

  private final LongSupplier clock;
  private final Queue<Read> queuedReads = new ArrayDeque<>();
  private final Queue<Long> inFlightStartNanos = new ArrayDeque<>();
  private long windowSize = MIN_WINDOW_SIZE;
  private long inFlightSize;
  private long slowReadDurationNanos;
  private long slowReadEndNanos;

  ReadWindow(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Starts {@code call}, which must not block, once its reply of {@code size} bytes fits into the
   * window. Cancelling the result before that omits the call.
   */
  public synchronized CompletableFuture<byte[]> submitRead(
      long size, Supplier<CompletableFuture<byte[]>> call) {
    var read = new Read(Math.min(size, MIN_WINDOW_SIZE), call, new CompletableFuture<>());
    queuedReads.add(read);
    startQueuedReads();
    return read.result();
  }

  /** Returns the age of the oldest read in flight, or a recent slow read's duration if greater. */
  public synchronized long estimateLatencyNanos() {
    long now = clock.getAsLong();
    return Math.max(
        inFlightStartNanos.isEmpty() ? 0 : now - inFlightStartNanos.element(),
        now - slowReadEndNanos < SAMPLE_LIFETIME_NANOS ? slowReadDurationNanos : 0);
  }

  private void startQueuedReads() {
    queuedReads.removeIf(read -> read.result().isCancelled());
    while (!queuedReads.isEmpty() && inFlightSize + queuedReads.element().size() <= windowSize) {
      Read read = queuedReads.remove();
      long startNanos = clock.getAsLong();
      inFlightSize += read.size();
      inFlightStartNanos.add(startNanos);
      CompletableFuture<byte[]> call = read.call().get();
      var _ =
          call.whenComplete(
              (reply, failure) -> {
                finishRead(read, startNanos, failure == null ? reply.length : 0);
                if (failure == null) {
                  read.result().complete(reply);
                } else {
                  read.result().completeExceptionally(failure);
                }
              });
    }
  }

  private synchronized void finishRead(Read read, long startNanos, int replySize) {
    long now = clock.getAsLong();
    inFlightSize -= read.size();
    inFlightStartNanos.remove(startNanos);
    if (now - startNanos > SLOW_READ_NANOS) {
      slowReadDurationNanos = now - startNanos;
      slowReadEndNanos = now;
      windowSize = Math.max(MIN_WINDOW_SIZE, windowSize / 2);
    } else if (!queuedReads.isEmpty()) {
      // Only a full window shows that the link has spare capacity.
      windowSize = Math.min(MAX_WINDOW_SIZE, windowSize + replySize);
    }
    startQueuedReads();
  }
}
