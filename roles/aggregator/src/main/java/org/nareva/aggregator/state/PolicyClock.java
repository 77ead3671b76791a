package org.nareva.aggregator.state;

import java.time.Duration;

/**
 * The time of one evaluation of a policy. It records the earliest deadline that was compared and
 * has not passed, which is the first instant at which time alone can change the decision.
 */
public final class PolicyClock {
  private final long nowNanos;
  private long remainingNanos = Long.MAX_VALUE;

  public PolicyClock(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  /** For recording when something happened. Decisions must use {@link #hasElapsed}. */
  public long getNowNanos() {
    return nowNanos;
  }

  public boolean hasElapsed(long startNanos, Duration duration) {
    long leftNanos = duration.toNanos() - (nowNanos - startNanos);
    if (leftNanos > 0) {
      remainingNanos = Math.min(remainingNanos, leftNanos);
    }
    return leftNanos <= 0;
  }

  public Duration getTimeToDeadline() {
    return Duration.ofNanos(remainingNanos);
  }
}
