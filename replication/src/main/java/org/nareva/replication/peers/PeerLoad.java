package org.nareva.replication.peers;

import java.util.concurrent.TimeUnit;

/** Tracks the bulk calls to one peer, queued ones included. Thread-safe; reads no clock. */
public final class PeerLoad {
  public static final int MAX_CALLS = 16;
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long FAILURE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * The load of a peer at one moment.
   *
   * @param available false if the peer has failed a call recently, or has stopped answering
   * @param underused whether fewer than half of {@link #MAX_CALLS} are in progress
   * @param latencyNanos the moving average of a call's duration
   */
  public record Estimate(boolean available, boolean underused, long latencyNanos) {
    /** Returns whether a push should move from {@code current}'s peer to this one. */
    public boolean isBetterThan(Estimate current) {
      return available
          && (!current.available
              || (underused && current.latencyNanos > 2 * latencyNanos + MIN_GAIN_NANOS));
    }
  }

  private int callCount;
  private long latencyNanos;
  private long lastEventNanos;
  private boolean failed;
  private long failureNanos;

  synchronized void recordStart(long nowNanos) {
    if (callCount++ == 0) {
      lastEventNanos = nowNanos;
    }
  }

  synchronized void recordEnd(long startNanos, long nowNanos, boolean succeeded) {
    callCount--;
    if (succeeded) {
      lastEventNanos = nowNanos;
      latencyNanos += (nowNanos - startNanos - latencyNanos) / 4;
    } else {
      failed = true;
      failureNanos = nowNanos;
    }
  }

  synchronized Estimate getEstimate(long nowNanos, boolean responsive) {
    boolean stalled = callCount > 0 && nowNanos - lastEventNanos > STALL_NANOS;
    boolean failing = failed && nowNanos - failureNanos < FAILURE_NANOS;
    return new Estimate(
        responsive && !stalled && !failing, callCount < MAX_CALLS / 2, latencyNanos);
  }
}
