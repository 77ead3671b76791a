package org.nareva.client;

import java.time.Duration;

/**
 * Measures how long a wait has lasted since its connection last carried bulk bytes. On a slow link,
 * one message may take longer than any timeout, or wait behind another call's. Not thread-safe.
 */
final class StallTimer {
  private final Replica route;
  private long progressCount;
  private long progressNanos = System.nanoTime();

  StallTimer(Replica route) {
    this.route = route;
    progressCount = route.progressCount().getAsLong();
  }

  /** Counts the progress since the previous call as of now, so a caller must poll. */
  Duration measureStallTime() {
    long nowNanos = System.nanoTime();
    long count = route.progressCount().getAsLong();
    if (count != progressCount) {
      progressCount = count;
      progressNanos = nowNanos;
    }
    return Duration.ofNanos(nowNanos - progressNanos);
  }
}
