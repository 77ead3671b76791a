package org.nareva.aggregator.health;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.nareva.aggregator.health.RoundLoad.Stage;

/**
 * Decides when a leader compares its CPU with its peers': while the sites train, while the uploads'
 * throughput is low, and once between rounds if either left a doubt. One instance serves one term.
 * Pure; not thread-safe.
 */
final class CpuSchedule {
  /** One core's work for a second. A smaller round does not pay for the probes. */
  private static final long MIN_TOTAL_SIZE = 64 << 20;

  /** One core's work for 3 s. */
  private static final long SIZE_PER_THREAD = 192 << 20;

  /** A regional replica has this many carrier threads. */
  private static final int MAX_THREAD_COUNT = 4;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(16);
  private static final double MAX_REMAINING_SECONDS = 4;

  /** A rate below this fraction of the peak since the last check ends the backoff. */
  private static final double MAX_DROPPED_RATE_FRACTION = 0.6;

  /** Sites that arrive in bursts cause many drops. */
  private static final int MAX_DROP_CHECK_COUNT = 2;

  /** In bytes a second. Below it, a link is the limit, or the leader fails its other steps too. */
  private static final long MIN_UPLOAD_RATE = 4 << 20;

  /** Sites fetch the new version first. */
  private static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * @param threadCount the cores that the round can use
   * @param remainingSize the bytes that a successor would receive
   * @param receivedSize the bytes that a successor would take over
   * @param uploadRate in bytes a second, during {@link Stage#UPLOADING}
   */
  record Check(
      Stage stage, int threadCount, long remainingSize, long receivedSize, double uploadRate) {}

  private long round = -1;
  private Stage stage = Stage.COORDINATING;
  private boolean isIdleCheckDue = true;
  private boolean isWaitingForTimer;
  private long dueNanos;
  private long windowStartNanos;
  private long windowStartByteCount;
  private long roundStartByteCount;
  private long backoffNanos;
  private long backoffEndNanos;
  private double peakRate;
  private int dropCheckCount;

  /** {@code writtenByteCount} is the total of the uploaded bytes that this replica has stored. */
  Optional<Check> findDueCheck(RoundLoad load, long writtenByteCount, long nowNanos) {
    if (load.round() != round || load.stage() != stage) {
      enterStage(load, writtenByteCount, nowNanos);
    }
    isWaitingForTimer &= load.totalSize() >= MIN_TOTAL_SIZE;
    if (!isWaitingForTimer || nowNanos - dueNanos < 0) {
      return Optional.empty();
    }
    int threadCount =
        Math.clamp(Math.ceilDiv(load.totalSize(), SIZE_PER_THREAD), 1, MAX_THREAD_COUNT);
    if (stage != Stage.UPLOADING) {
      isWaitingForTimer = false;
      isIdleCheckDue = false;
      return Optional.of(new Check(stage, threadCount, load.totalSize(), 0, 0));
    }
    double rate = 1e9 * (writtenByteCount - windowStartByteCount) / (nowNanos - windowStartNanos);
    long remainingSize =
        Math.min(load.pendingSize(), load.totalSize() - (writtenByteCount - roundStartByteCount));
    // Stragglers and dropouts make up the last quarter.
    boolean isLagging =
        rate >= MIN_UPLOAD_RATE
            && remainingSize > Math.max(load.totalSize() / 4.0, rate * MAX_REMAINING_SECONDS);
    startWindow(writtenByteCount, nowNanos, WINDOW_NANOS);
    peakRate = Math.max(peakRate, rate);
    if (!isLagging) {
      return Optional.empty();
    }
    if (nowNanos - backoffEndNanos >= 0) {
      backoffNanos = Math.min(4 * backoffNanos, MAX_BACKOFF_NANOS);
      backoffEndNanos = nowNanos + backoffNanos;
    } else if (rate < MAX_DROPPED_RATE_FRACTION * peakRate
        && dropCheckCount < MAX_DROP_CHECK_COUNT) {
      dropCheckCount++;
    } else {
      return Optional.empty();
    }
    isIdleCheckDue = true;
    peakRate = 0;
    return Optional.of(
        new Check(stage, threadCount, remainingSize, load.totalSize() - remainingSize, rate));
  }

  /** Returns the time until a check can be due if the group's state does not change. */
  long getWaitNanos(long nowNanos) {
    return isWaitingForTimer ? dueNanos - nowNanos : Long.MAX_VALUE;
  }

  /** For a slow leader that has kept the leadership, since a transfer would have cost too much. */
  void requestIdleCheck() {
    isIdleCheckDue = true;
  }

  private void enterStage(RoundLoad load, long writtenByteCount, long nowNanos) {
    if (load.round() != round) {
      roundStartByteCount = writtenByteCount;
    }
    round = load.round();
    stage = load.stage();
    backoffNanos = WINDOW_NANOS;
    backoffEndNanos = nowNanos;
    peakRate = 0;
    dropCheckCount = 0;
    isWaitingForTimer = stage == Stage.IDLE ? isIdleCheckDue : stage != Stage.COORDINATING;
    long delayNanos =
        switch (stage) {
          case IDLE -> IDLE_DELAY_NANOS;
          case TRAINING, COORDINATING -> 0;
          case UPLOADING -> WINDOW_NANOS;
        };
    startWindow(writtenByteCount, nowNanos, delayNanos);
  }

  private void startWindow(long writtenByteCount, long nowNanos, long durationNanos) {
    windowStartByteCount = writtenByteCount;
    windowStartNanos = nowNanos;
    dueNanos = nowNanos + durationNanos;
  }
}
