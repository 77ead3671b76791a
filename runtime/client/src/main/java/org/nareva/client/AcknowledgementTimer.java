package org.nareva.client;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Times the acknowledgements of one subscription, so that a slow leader does not count as a silent
 * one. Reads no clock. Not thread-safe.
 */
final class AcknowledgementTimer {
  private static final int DELAY_FACTOR = 3;

  private OptionalLong unansweredSinceNanos = OptionalLong.empty();

  /** The longest recent delay. Each further acknowledgement shrinks it by a quarter. */
  private long recentDelayNanos;

  void recordReport(long nowNanos) {
    unansweredSinceNanos = OptionalLong.of(unansweredSinceNanos.orElse(nowNanos));
  }

  void recordAnswer(long nowNanos) {
    unansweredSinceNanos.ifPresent(
        sinceNanos -> recentDelayNanos = Math.max(nowNanos - sinceNanos, recentDelayNanos * 3 / 4));
    unansweredSinceNanos = OptionalLong.empty();
  }

  /** Returns the time of the first report since the last answer, if there is one. */
  OptionalLong getUnansweredSinceNanos() {
    return unansweredSinceNanos;
  }

  /** Returns 3 times the recent delay, but at least {@code min} and at most {@code max}. */
  Duration computeTimeout(Duration min, Duration max) {
    return Duration.ofNanos(
        Math.clamp(DELAY_FACTOR * recentDelayNanos, min.toNanos(), max.toNanos()));
  }
}
