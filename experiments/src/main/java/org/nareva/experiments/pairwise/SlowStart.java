package org.nareva.experiments.pairwise;

import java.io.IOException;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Runs the first calls of a computation one at a time, and all later ones concurrently.
 *
 * <p>Code that the JIT has not yet optimized updates shared profiling counters, and is many times
 * slower when several cores run it at once. That affects only a process that hosts many sites:
 * journal/performance/site-cost.md.
 */
final class SlowStart {
  @FunctionalInterface
  interface Computation<T> {
    T compute() throws IOException;
  }

  private final ReentrantLock lock = new ReentrantLock();

  /** Guarded by {@code lock}. */
  private int remainingSerialCount;

  SlowStart(int serialCount) {
    remainingSerialCount = serialCount;
  }

  /** {@code computation} must not wait for another site. */
  <T> T call(Computation<T> computation) throws IOException {
    lock.lock();
    try {
      if (remainingSerialCount > 0) {
        remainingSerialCount--;
        return computation.compute();
      }
    } finally {
      lock.unlock();
    }
    return computation.compute();
  }
}
