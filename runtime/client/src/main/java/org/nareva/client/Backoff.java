package org.nareva.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The delay between the attempts of one operation. It stays short through an election, because a
 * region seals without a site that is silent for {@code site_timeout}, and grows only in an outage.
 */
final class Backoff {
  private static final Duration OUTAGE_THRESHOLD = Duration.ofSeconds(10);
  private static final long BASE_DELAY_MILLIS = 200;

  private static final long MAX_BUSY_DELAY_MILLIS = 3_000;
  private static final int BUSY_DIVISOR = 2;

  private Backoff() {}

  static boolean isOutage(Duration failureDuration) {
    return failureDuration.compareTo(OUTAGE_THRESHOLD) > 0;
  }

  /** Returns the delay, with jitter, after failing for {@code failureDuration}. */
  static Duration computeDelay(Duration failureDuration, Duration maxDelay) {
    long grownMillis = BASE_DELAY_MILLIS * failureDuration.toMillis() / OUTAGE_THRESHOLD.toMillis();
    long limitMillis = Math.max(BASE_DELAY_MILLIS, Math.min(grownMillis, maxDelay.toMillis()));
    return addJitter(limitMillis);
  }

  /**
   * Returns the delay after a leader has refused to serve for {@code failureDuration}. It grows
   * exponentially, and at once with the leader's latency, since the retries may be the cause.
   */
  static Duration computeBusyDelay(Duration failureDuration) {
    return addJitter(
        Math.clamp(
            failureDuration.toMillis() / BUSY_DIVISOR, BASE_DELAY_MILLIS, MAX_BUSY_DELAY_MILLIS));
  }

  private static Duration addJitter(long limitMillis) {
    return Duration.ofMillis(ThreadLocalRandom.current().nextLong(limitMillis / 2, limitMillis));
  }
}
