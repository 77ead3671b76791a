package org.nareva.aggregator.health;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.nareva.client.LinkProbe;

/** What the children have recently measured of this replica's link. It reads no clock. */
final class ChildLinks {
  private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(8);

  private Duration lastAsLeader = Duration.ZERO;
  private Duration confirmedAsLeader = Duration.ZERO;
  private long leaderReportNanos;
  private Duration asFollower = LeaderStep.FAILED;
  private long followerReportNanos;

  /** A slow result counts once the next one confirms it, or at once if the probe has timed out. */
  synchronized void recordAsLeader(Duration duration, long nowNanos) {
    Duration previous =
        nowNanos - leaderReportNanos < VALIDITY_NANOS ? lastAsLeader : Duration.ZERO;
    confirmedAsLeader =
        duration.compareTo(LinkProbe.TIMEOUT) >= 0
            ? LinkProbe.TIMEOUT
            : Comparators.min(previous, duration);
    lastAsLeader = duration;
    leaderReportNanos = nowNanos;
  }

  synchronized void recordAsFollower(Duration duration, long nowNanos) {
    asFollower = duration;
    followerReportNanos = nowNanos;
  }

  synchronized Duration getAsLeader(long nowNanos) {
    return nowNanos - leaderReportNanos < VALIDITY_NANOS ? confirmedAsLeader : Duration.ZERO;
  }

  /** A follower that no child has found faster than the leader is no candidate. */
  synchronized Duration getAsFollower(long nowNanos) {
    return nowNanos - followerReportNanos < VALIDITY_NANOS ? asFollower : LeaderStep.FAILED;
  }
}
