package org.nareva.replication.peers;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Estimates the duration of a bulk call to one peer. Thread-safe; reads no clock. */
public final class PeerLatency {
  static final long UNAVAILABLE_NANOS = Long.MAX_VALUE / 4;

  private static final long FAILURE_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** With every permit in use, a call takes this long at 50 MB/s. */
  private static final long MIN_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  private static final long RETRANSMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A replaced peer gets no calls, so its estimate must not rule it out for ever. */
  private static final long MAX_MEAN_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** A chunk waits for about this many more threads and fsyncs than an append does. */
  private static final int APPEND_FACTOR = 3;

  /** A target at {@link #MAX_MEAN_NANOS} is much slower than this. */
  private static final long MAX_PREDICTION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Deque<Long> pendingStartNanos = new ArrayDeque<>();
  private long meanNanos;
  private long meanAppendNanos;
  private @Nullable Long failureNanos;

  /** Returns whether moving to the other peer is worth sending partial copies again. */
  public static boolean isMuchSlower(long estimateNanos, long otherEstimateNanos) {
    return estimateNanos > 2 * otherEstimateNanos + MIN_GAIN_NANOS;
  }

  /** The margin is below that of {@link #isMuchSlower}, which therefore undoes no such move. */
  public static boolean isAboutAsFast(long estimateNanos, long otherEstimateNanos) {
    return estimateNanos < otherEstimateNanos + MIN_GAIN_NANOS / 2
        && estimateNanos < UNAVAILABLE_NANOS;
  }

  synchronized void recordStart(long nowNanos) {
    pendingStartNanos.add(nowNanos);
  }

  synchronized void recordEnd(long startNanos, long nowNanos, boolean succeeded) {
    pendingStartNanos.remove(startNanos);
    if (succeeded) {
      meanNanos = Math.min(MAX_MEAN_NANOS, meanNanos + (nowNanos - startNanos - meanNanos) / 16);
    } else {
      failureNanos = nowNanos;
    }
  }

  synchronized long getMeanNanos() {
    return meanNanos;
  }

  /** Records the duration of a Raft append or heartbeat, which every follower gets. */
  synchronized void recordAppend(long durationNanos) {
    meanAppendNanos += (Math.min(durationNanos, MAX_PREDICTION_NANOS) - meanAppendNanos) / 8;
  }

  /**
   * As {@link #estimateNanos}, for a peer that gets no bulk calls now. Its appends show an overload
   * that all replicas share, under which a move would only repeat the partial copies.
   */
  synchronized long predictNanos(long nowNanos) {
    return Math.max(
        estimateNanos(nowNanos), Math.min(APPEND_FACTOR * meanAppendNanos, MAX_PREDICTION_NANOS));
  }

  /**
   * Returns the moving average, or a third of the oldest pending call's excess age if that is
   * greater. So a slow fsync counts, and a TCP retransmission does not.
   */
  synchronized long estimateNanos(long nowNanos) {
    if (failureNanos != null && nowNanos - failureNanos < FAILURE_VALIDITY_NANOS) {
      return UNAVAILABLE_NANOS;
    }
    long ageNanos = pendingStartNanos.isEmpty() ? 0 : nowNanos - pendingStartNanos.getFirst();
    return Math.max(meanNanos, (ageNanos - RETRANSMISSION_NANOS) / 3);
  }
}
