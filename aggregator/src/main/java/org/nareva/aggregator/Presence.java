package org.nareva.aggregator;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;

/** When this replica last heard from each child. It is not replicated. */
final class Presence {
  private final Map<String, Long> lastHeardNanos = new ConcurrentHashMap<>();

  void recordActivity(String childId) {
    lastHeardNanos.put(childId, System.nanoTime());
  }

  int countConnected(Duration timeout) {
    long threshold = System.nanoTime() - timeout.toNanos();
    return (int) lastHeardNanos.values().stream().filter(heard -> heard - threshold > 0).count();
  }

  /** Returns the children not heard from in the {@code timeout} that ends at {@code nowNanos}. */
  Set<String> findSilent(Round round, long nowNanos, Duration timeout) {
    Set<String> silent = new HashSet<>();
    for (Child child : round.getChildrenList()) {
      Long heard = lastHeardNanos.get(child.getId());
      if (heard == null || nowNanos - heard >= timeout.toNanos()) {
        silent.add(child.getId());
      }
    }
    return silent;
  }
}
