package org.nareva.aggregator.versions;

import java.util.concurrent.Semaphore;
import org.nareva.protocol.v1.Version;

/** Admits as many replays at once as fit into a part of the heap, and always one. Thread-safe. */
final class ReplayBudget {
  /** The aggregates that are read ahead or applied, the weights, and a step's temporary vector. */
  private static final int VECTOR_COUNT = 7;

  private static final int BYTES_PER_PERMIT = 1024;

  /** Ends a replay. */
  interface Reservation extends AutoCloseable {
    @Override
    void close();
  }

  private final int totalPermitCount;
  private final Semaphore permits;

  ReplayBudget(long capacity) {
    totalPermitCount = Math.clamp(capacity / BYTES_PER_PERMIT, 1, Integer.MAX_VALUE);
    permits = new Semaphore(totalPermitCount, /* fair= */ true);
  }

  /** Waits until the memory for a replay of {@code version} is free. */
  Reservation reserveMemory(Version version) throws InterruptedException {
    long size =
        version.getOptimizerState().getSize() + VECTOR_COUNT * version.getWeights().getSize();
    int permitCount = Math.clamp(size / BYTES_PER_PERMIT, 1, totalPermitCount);
    permits.acquire(permitCount);
    return () -> permits.release(permitCount);
  }
}
