package org.nareva.aggregator.rounds;

import java.time.Duration;
import java.util.Set;
import org.nareva.aggregator.state.FailureDetector;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.config.Schedule;

/** This replica's {@link FailureDetector}, on the system clock. Not replicated. Thread-safe. */
public final class ChildMonitor {
  private final FailureDetector detector;

  public ChildMonitor(Tier tier) {
    detector = new FailureDetector(tier, System.nanoTime());
  }

  public synchronized void recordActivity(String childId) {
    detector.recordActivity(childId, System.nanoTime());
  }

  public synchronized int countConnected(Duration timeout) {
    return detector.countHeardSince(System.nanoTime() - timeout.toNanos());
  }

  synchronized Set<String> getConnectedIds(Duration timeout) {
    return detector.getHeardSince(System.nanoTime() - timeout.toNanos());
  }

  synchronized Liveness classifyChildren(Round round, Schedule schedule, long activeSinceNanos) {
    return detector.classifyChildren(round, schedule, activeSinceNanos, System.nanoTime());
  }

  synchronized void resetSilence() {
    detector.resetSilence();
  }
}
