package org.nareva.experiments.pairwise;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/** Collects at most one message from each site until it is closed. Thread-safe. */
final class Exchange<T> {
  private static final long LIVENESS_POLL_MILLIS = 20;

  private final Map<Integer, T> messagesBySite = new HashMap<>();
  private boolean closed;

  synchronized void submitMessage(int site, T message) {
    if (closed) {
      throw new RefusedException(Reason.ROUND_CLOSED, "the exchange is closed");
    }
    if (messagesBySite.putIfAbsent(site, message) != null) {
      throw new RefusedException(Reason.DUPLICATE_SITE, "site " + site + " has already answered");
    }
    notifyAll();
  }

  /** Closes once the senders suffice, or no expected site that has yet to answer is awaited. */
  synchronized Map<Integer, T> collectMessages(
      Set<Integer> expectedSites, IntPredicate isAwaited, Predicate<Set<Integer>> isSufficient)
      throws InterruptedException {
    while (!isSufficient.test(messagesBySite.keySet())
        && expectedSites.stream()
            .anyMatch(site -> !messagesBySite.containsKey(site) && isAwaited.test(site))) {
      wait(LIVENESS_POLL_MILLIS);
    }
    closed = true;
    return Map.copyOf(messagesBySite);
  }
}
