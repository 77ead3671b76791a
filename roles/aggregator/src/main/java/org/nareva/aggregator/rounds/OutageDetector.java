package org.nareva.aggregator.rounds;

import java.time.Duration;

/**
 * Tells an outage of a group's leadership from an ordinary failover, whose repetition must not
 * postpone a deadline for ever. Times are {@link System#nanoTime} values. Thread-safe.
 */
final class OutageDetector {
  static final Duration THRESHOLD = Duration.ofSeconds(5);

  private long leaderSeenAtNanos;
  private long outageEndNanos;

  OutageDetector(long nowNanos) {
    leaderSeenAtNanos = nowNanos;
    outageEndNanos = nowNanos - THRESHOLD.toNanos();
  }

  /** Records a leader's heartbeat. */
  synchronized void recordHeartbeat(long nowNanos) {
    if (isLeaderOverdue(nowNanos)) {
      outageEndNanos = nowNanos;
    }
    leaderSeenAtNanos = nowNanos;
  }

  /** {@code lastActiveNanos} is this leader's last decision, which may precede a long pause. */
  synchronized void recordOwnTerm(long lastActiveNanos) {
    leaderSeenAtNanos = lastActiveNanos;
  }

  /** A resumed replica first receives its buffered heartbeats, so a recent end counts too. */
  synchronized boolean followsOutage(long nowNanos) {
    return isLeaderOverdue(nowNanos) || nowNanos - outageEndNanos < THRESHOLD.toNanos();
  }

  private boolean isLeaderOverdue(long nowNanos) {
    return nowNanos - leaderSeenAtNanos > THRESHOLD.toNanos();
  }
}
