package org.nareva.replication.peers;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import org.nareva.replication.Monitors;

/**
 * Admits the pushes that start far behind at one peer, smallest backlog first. After a failover
 * there can be a hundred; with equal shares of the link, none would finish before the last.
 */
public final class CatchUpQueue {
  private final int maxActiveCount;
  private final Queue<Long> waitingBacklogs = new PriorityQueue<>();
  private int activeCount;

  CatchUpQueue(int maxActiveCount) {
    this.maxActiveCount = maxActiveCount;
  }

  /** Returns whether the caller was admitted within {@code timeout}, and must {@link #release}. */
  public synchronized boolean tryAcquire(long backlogSize, Duration timeout)
      throws InterruptedException {
    waitingBacklogs.add(backlogSize);
    try {
      boolean admitted =
          Monitors.waitUntil(
              this,
              () -> activeCount < maxActiveCount && waitingBacklogs.element() == backlogSize,
              timeout);
      activeCount += admitted ? 1 : 0;
      return admitted;
    } finally {
      waitingBacklogs.remove(backlogSize);
      notifyAll();
    }
  }

  public synchronized void release() {
    activeCount--;
    notifyAll();
  }
}
