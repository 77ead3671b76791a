package org.nareva.replication.consensus;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.replication.Monitors;

/**
 * Records when each follower last confirmed this replica's leadership. A confirmation counts from
 * the moment its request was sent, so it can prove leadership after the start of a read.
 */
public final class QuorumTracker {
  private record Confirmation(long term, long sentNanos) {}

  private final int requiredFollowerCount;
  private final Map<String, Confirmation> confirmations = new ConcurrentHashMap<>();
  private final Set<Runnable> heartbeatTriggers = ConcurrentHashMap.newKeySet();

  public QuorumTracker(int majority) {
    requiredFollowerCount = majority - 1;
  }

  void addHeartbeatTrigger(Runnable trigger) {
    heartbeatTriggers.add(trigger);
  }

  void removeHeartbeatTrigger(Runnable trigger) {
    heartbeatTriggers.remove(trigger);
  }

  synchronized void recordConfirmation(String followerId, long term, long sentNanos) {
    Confirmation old = confirmations.get(followerId);
    if (old == null || term > old.term || (term == old.term && sentNanos - old.sentNanos > 0)) {
      confirmations.put(followerId, new Confirmation(term, sentNanos));
      notifyAll();
    }
  }

  /**
   * Returns whether a majority confirmed {@code term} in requests sent after {@code sinceNanos}.
   */
  boolean isConfirmedSince(long term, long sinceNanos) {
    return confirmations.values().stream()
            .filter(entry -> entry.term == term && entry.sentNanos - sinceNanos > 0)
            .count()
        >= requiredFollowerCount;
  }

  /** Sends heartbeats, and returns whether a majority confirms {@code term} in time. */
  boolean confirmLeadership(long term, Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    heartbeatTriggers.forEach(Runnable::run);
    synchronized (this) {
      return Monitors.waitUntil(this, () -> isConfirmedSince(term, startNanos), timeout);
    }
  }
}
