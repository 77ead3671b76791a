package org.nareva.aggregator.transfers;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Delays the commit of a site's acceptance while the region waits for other live sites anyway, so
 * that several share a log entry in each tier. The last site starts the commits at once, so the
 * seal is no later. journal/performance/regional-cost.md has the gain. Thread-safe.
 */
final class AcceptanceBatcher {
  /**
   * A waiting site holds an upload slot, and a successor would verify and copy its payload again.
   */
  static final int MAX_BATCH_SIZE = 16;

  @FunctionalInterface
  interface Commit {
    void run() throws InterruptedException;
  }

  private record Batch(CountDownLatch start, long deadlineNanos) {}

  private final Supplier<Set<String>> awaitedSiteIds;
  private final Supplier<Duration> maxDelay;

  // Guarded by this object's monitor.
  private final Set<String> committingSiteIds = new HashSet<>();
  private int batchSize;
  private Batch batch = new Batch(new CountDownLatch(0), System.nanoTime());

  /** {@code awaitedSiteIds} returns the live sites that have no committed acceptance. */
  AcceptanceBatcher(Supplier<Set<String>> awaitedSiteIds, Supplier<Duration> maxDelay) {
    this.awaitedSiteIds = awaitedSiteIds;
    this.maxDelay = maxDelay;
  }

  /** Runs {@code commit} on this thread, once the batch of {@code siteId} starts. */
  void commitInBatch(String siteId, Commit commit) throws InterruptedException {
    try {
      Batch joined = joinBatch(siteId);
      if (!joined.start.await(joined.deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        joined.start.countDown();
      }
      commit.run();
    } finally {
      removeSite(siteId);
    }
  }

  private synchronized Batch joinBatch(String siteId) {
    committingSiteIds.add(siteId);
    if (batch.start.getCount() == 0) {
      batch = new Batch(new CountDownLatch(1), System.nanoTime() + maxDelay.get().toNanos());
      batchSize = 0;
    }
    if (++batchSize == MAX_BATCH_SIZE || committingSiteIds.containsAll(awaitedSiteIds.get())) {
      batch.start.countDown();
    }
    return batch;
  }

  private synchronized void removeSite(String siteId) {
    committingSiteIds.remove(siteId);
  }
}
