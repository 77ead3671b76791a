package org.nareva.site.training;

import java.time.Duration;

/** Rounds up a time that depends on records, so that a region learns it only within a factor. */
public final class TimeBuckets {
  private static final int GROWTH_FACTOR = 4;

  private TimeBuckets() {}

  /** Returns the smallest {@code firstBucket * 4^k} that is at least {@code time}. */
  public static Duration roundUp(Duration time, Duration firstBucket) {
    Duration bucket = firstBucket;
    while (bucket.compareTo(time) < 0) {
      bucket = bucket.multipliedBy(GROWTH_FACTOR);
    }
    return bucket;
  }

  /** Extends the time since {@code startNanos} to its {@link #roundUp rounded} value. */
  public static void sleepUntilBucketEnd(long startNanos, Duration firstBucket)
      throws InterruptedException {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    Thread.sleep(roundUp(elapsed, firstBucket).minus(elapsed));
  }
}
