package org.nareva.aggregator.state;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures the transfers that share a bottleneck, and decides how many may run at once. Further
 * ones would add no throughput, overflow the link's queue, and all finish late. Not thread-safe.
 *
 * <p>The limit lets each transfer have a rate of {@code minShare}. For peers whose own links are
 * slower, it also doubles for as long as that raises the total rate. Rates are in bytes per second,
 * and time counts only while a transfer is active.
 */
public final class TransferLimit {
  /** The mean {@code rate} and number of active transfers during {@code seconds}. */
  public record Window(double rate, double activeCount, double seconds) {
    /** Returns the mean rate of one transfer. */
    double computeShare() {
      return seconds == 0 ? 0 : rate * Math.max(1, MIN_WINDOW_SECONDS / seconds) / activeCount;
    }
  }

  private static final double DEFAULT_MIN_SHARE = 64 << 10;
  private static final long MIN_BYTES_IN_FLIGHT = 4 << 20;
  private static final double SAMPLE_SECONDS = 1;
  private static final int SAMPLE_COUNT = 2;

  /** The first bytes may have waited in a buffer, so a shorter time overstates the rate. */
  private static final double MIN_WINDOW_SECONDS = 0.25;

  private static final double GAIN_FACTOR = 1.25;
  private static final double DROP_FACTOR = 0.6;
  private static final double DECAY_FACTOR = 0.9;
  private static final double TOLERANCE_FACTOR = 0.95;

  private final double minShare;
  private final int minCount;
  private final int maxCount;
  private final Deque<Window> samples = new ArrayDeque<>();
  private int activeCount;
  private long updatedAtNanos;

  // The sample in progress.
  private double byteCount;
  private double activeSeconds;
  private double seconds;

  // The sample at the last gain or drop, and the highest rate since.
  private double baseRate;
  private double maxBaseCount;
  private double peakRate;

  /** Half of the limit for slow peers. */
  private double baseCount;

  public TransferLimit(int minCount, int maxCount, long nowNanos) {
    this(DEFAULT_MIN_SHARE, minCount, maxCount, nowNanos);
  }

  public TransferLimit(double minShare, int minCount, int maxCount, long nowNanos) {
    this.minShare = minShare;
    this.minCount = minCount;
    this.maxCount = maxCount;
    updatedAtNanos = nowNanos;
  }

  /** Returns a higher {@code minCount} for files so small that latency bounds their rate. */
  public static int computeMinCount(long fileSize, int minCount, int maxCount) {
    return Math.clamp(MIN_BYTES_IN_FLIGHT / Math.max(1, fileSize), minCount, maxCount);
  }

  public void setActiveCount(int count, long nowNanos) {
    advanceTime(nowNanos);
    activeCount = count;
  }

  /** Records bytes that have passed the bottleneck. */
  public void recordBytes(long count, long nowNanos) {
    byteCount += (double) count;
    advanceTime(nowNanos);
  }

  public int getLimit(long nowNanos) {
    double count = Math.max(getWindow(nowNanos).rate() / minShare, 2 * baseCount);
    return Math.clamp(Math.round(count), minCount, maxCount);
  }

  /** Returns the last 2 to 3 s. */
  public Window getWindow(long nowNanos) {
    advanceTime(nowNanos);
    double totalBytes = byteCount;
    double totalActiveSeconds = activeSeconds;
    double totalSeconds = seconds;
    for (Window sample : samples) {
      totalBytes += sample.rate * sample.seconds;
      totalActiveSeconds += sample.activeCount * sample.seconds;
      totalSeconds += sample.seconds;
    }
    return new Window(
        totalBytes / Math.max(totalSeconds, MIN_WINDOW_SECONDS),
        totalSeconds == 0 ? 0 : totalActiveSeconds / totalSeconds,
        totalSeconds);
  }

  private void advanceTime(long nowNanos) {
    long elapsedNanos = nowNanos - updatedAtNanos;
    if (elapsedNanos <= 0) {
      return;
    }
    updatedAtNanos = nowNanos;
    if (activeCount > 0) {
      seconds += elapsedNanos / 1e9;
      activeSeconds += activeCount * (elapsedNanos / 1e9);
    }
    if (seconds >= SAMPLE_SECONDS) {
      addSample(new Window(byteCount / seconds, activeSeconds / seconds, seconds));
      byteCount = 0;
      activeSeconds = 0;
      seconds = 0;
    }
  }

  private void addSample(Window sample) {
    samples.addLast(sample);
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeFirst();
    }
    // Slow peers may hold all slots. Only more transfers can tell that from a slower bottleneck.
    boolean hasDropped =
        sample.activeCount >= baseCount
            && samples.stream().allMatch(each -> each.rate < DROP_FACTOR * baseRate);
    if (sample.rate > GAIN_FACTOR * baseRate || (hasDropped && sample.rate > 0)) {
      // Transfers beyond the proportion of the gain have not caused it.
      double usefulCount =
          baseRate == 0 ? minCount : hasDropped ? maxCount : maxBaseCount * sample.rate / baseRate;
      baseRate = sample.rate;
      baseCount = Math.min(Math.min(sample.activeCount, usefulCount), maxCount / 2.0);
      peakRate = sample.rate;
      maxBaseCount = baseCount;
    } else if (sample.activeCount >= 1.5 * baseCount) {
      // Finds the fewest transfers that keep the rate.
      peakRate = Math.max(peakRate, sample.rate);
      baseCount =
          sample.rate >= TOLERANCE_FACTOR * peakRate
              ? Math.min(baseCount, DECAY_FACTOR * sample.activeCount / 2)
              : Math.min(maxBaseCount, baseCount / DECAY_FACTOR);
    }
  }
}
