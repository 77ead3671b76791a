package org.nareva.aggregator.state;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Collection;
import org.nareva.protocol.v1.ReplicaLatency;

/**
 * Decides, during one term, whether a leader is so much slower than its peers that it must step
 * down. It reads no clock. Not thread-safe.
 *
 * <p>Every peer that answers must be much faster, since any may win the election. A replica that
 * has stepped down vetoes its successors for {@link #COOLDOWN}, so leadership cannot oscillate even
 * if the load of leading is what makes a replica slow.
 */
public final class SlowLeaderPolicy {
  public static final Duration COOLDOWN = Duration.ofMinutes(10);

  private static final Duration SLOW_LATENCY = Duration.ofMillis(100);
  private static final int LATENCY_RATIO = 3;
  private static final int IDLE_CHECK_COUNT = 3;

  /** A round saturates a healthy leader's link for several seconds. */
  private static final int IN_ROUND_CHECK_COUNT = 10;

  private static final Duration FAST_CHECK_INTERVAL = Duration.ofSeconds(30);
  private static final Duration MIN_BACKOFF = Duration.ofMillis(500);

  private final int majority;
  private int slowCheckCount;
  private int idleSlowCheckCount;
  private long lastFastRound = -1;
  private Duration nextCheckTime = Duration.ZERO;
  private Duration backoff = MIN_BACKOFF;

  public SlowLeaderPolicy(int replicaCount) {
    majority = replicaCount / 2 + 1;
  }

  /** Returns whether a leader with this {@code latency} needs those of its peers. */
  public static boolean isSlow(Duration latency) {
    return latency.compareTo(SLOW_LATENCY) >= 0;
  }

  /** A fast leader checks at most once in each round. {@code time} counts from the term's start. */
  public boolean isCheckDue(Duration time, long round) {
    return time.compareTo(nextCheckTime) >= 0 && round != lastFastRound;
  }

  public void recordCheck(
      Duration time,
      long round,
      boolean roundInProgress,
      Duration latency,
      Collection<ReplicaLatency> peers) {
    if (!isSlow(latency)) {
      slowCheckCount = 0;
      idleSlowCheckCount = 0;
      lastFastRound = round;
      nextCheckTime = time.plus(FAST_CHECK_INTERVAL);
      backoff = MIN_BACKOFF;
    } else if (peers.size() >= majority
        && peers.stream().allMatch(peer -> isMuchFaster(peer, latency))) {
      slowCheckCount++;
      idleSlowCheckCount += roundInProgress ? 0 : 1;
    } else {
      recordInconclusiveCheck(time);
    }
  }

  /** Backs off, so that probes do not burden a group whose replicas are all slow. */
  public void recordInconclusiveCheck(Duration time) {
    slowCheckCount = 0;
    idleSlowCheckCount = 0;
    nextCheckTime = time.plus(backoff);
    backoff = Comparators.min(backoff.multipliedBy(2), COOLDOWN);
  }

  public boolean shouldStepDown() {
    return slowCheckCount >= IN_ROUND_CHECK_COUNT || idleSlowCheckCount >= IDLE_CHECK_COUNT;
  }

  private static boolean isMuchFaster(ReplicaLatency peer, Duration latency) {
    return peer.hasMicros() && peer.getMicros() <= latency.toNanos() / 1000 / LATENCY_RATIO;
  }
}
