package org.nareva.replication.peers;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;

/**
 * A semaphore that serves first the sender whose previous turn is the oldest. In arrival order, a
 * sender that needs less than its share would still wait for every other sender, and an upload on a
 * slow link would become slower. Thread-safe.
 */
final class FairPermits {
  private record Waiter(long previousTurnNanos, CountDownLatch granted) {}

  // Guarded by this object's monitor.
  private final Queue<Waiter> waiters =
      new PriorityQueue<>((a, b) -> Long.signum(a.previousTurnNanos - b.previousTurnNanos));
  private int freeCount;

  FairPermits(int permitCount) {
    freeCount = permitCount;
  }

  /** {@code previousTurnNanos} is the {@link System#nanoTime} of the sender's last permit. */
  boolean tryAcquire(long previousTurnNanos, Duration timeout) throws InterruptedException {
    var waiter = new Waiter(previousTurnNanos, new CountDownLatch(1));
    synchronized (this) {
      if (freeCount > 0) {
        freeCount--;
        return true;
      }
      waiters.add(waiter);
    }
    try {
      return waiter.granted.await(timeout.toNanos(), NANOSECONDS) || !removeWaiter(waiter);
    } catch (InterruptedException e) {
      if (!removeWaiter(waiter)) {
        release();
      }
      throw e;
    }
  }

  synchronized void release() {
    Waiter next = waiters.poll();
    if (next == null) {
      freeCount++;
    } else {
      next.granted.countDown();
    }
  }

  synchronized int countWaiters() {
    return waiters.size();
  }

  /** Returns false if {@code waiter} has got a permit. */
  private synchronized boolean removeWaiter(Waiter waiter) {
    return waiters.remove(waiter);
  }
}
