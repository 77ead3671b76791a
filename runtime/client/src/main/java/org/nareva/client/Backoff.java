package org.nareva.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The delays between the attempts of one operation, with jitter. Each is a fraction of the time for
 * which the operation has failed, so it grows exponentially, and with the server's latency.
 */
final class Backoff {
  private static final Duration OUTAGE_THRESHOLD = Duration.ofSeconds(10);
  private static final long MIN_DELAY_MILLIS = 200;

  /** A child that returns from an outage is heard within this time. */
  private static final long MAX_DELAY_MILLIS = 1_000;

  /** Keeps the delay short through an election, because a region omits a silent site. */
  private static final int FAILURE_DIVISOR = 12;

  private static final int BUSY_DIVISOR = 2;

  /** Limits a busy leader to about 25 retries a second, from up to 160 children. */
  private static final long BUSY_DELAY_MILLIS_PER_CHILD = 50;

  private static final long MAX_BUSY_DELAY_MILLIS = 8_000;

  private final long maxBusyDelayMillis;

  /** {@code childCount} callers like this one share the leader. */
  Backoff(int childCount) {
    maxBusyDelayMillis =
        Math.clamp(
            childCount * BUSY_DELAY_MILLIS_PER_CHILD, MAX_DELAY_MILLIS, MAX_BUSY_DELAY_MILLIS);
  }

  static boolean isOutage(Duration failureDuration) {
    return failureDuration.compareTo(OUTAGE_THRESHOLD) > 0;
  }

  /** Returns the delay while no leader answers. */
  Duration computeDelay(Duration failureDuration) {
    return drawDelay(failureDuration.toMillis() / FAILURE_DIVISOR, MAX_DELAY_MILLIS);
  }

  /** Returns the delay while the leader refuses to serve, which the retries may be causing. */
  Duration computeBusyDelay(Duration failureDuration) {
    return drawDelay(failureDuration.toMillis() / BUSY_DIVISOR, maxBusyDelayMillis);
  }

  private static Duration drawDelay(long grownMillis, long maxMillis) {
    long limitMillis = Math.clamp(grownMillis, MIN_DELAY_MILLIS, maxMillis);
    return Duration.ofMillis(ThreadLocalRandom.current().nextLong(limitMillis / 2, limitMillis));
  }
}
