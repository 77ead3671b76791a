package org.nareva.aggregator;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.SilenceDetector;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.config.Schedule;

/** When this replica last heard from each child. It is not replicated. Thread-safe. */
final class Presence {
  private final Map<String, Long> lastHeardNanos = new HashMap<>();
  private @Nullable SilenceDetector detector;
  private long detectorRound;

  synchronized void recordActivity(String childId) {
    long nowNanos = System.nanoTime();
    lastHeardNanos.put(childId, nowNanos);
    if (detector != null) {
      detector.recordActivity(childId, nowNanos);
    }
  }

  synchronized int countConnected(Duration timeout) {
    long threshold = System.nanoTime() - timeout.toNanos();
    return (int) lastHeardNanos.values().stream().filter(heard -> heard - threshold > 0).count();
  }

  /** Silence counts from the first call for {@code round}, or after {@link #resetSilence}. */
  synchronized Set<String> findSilent(Round round, Schedule schedule) {
    long nowNanos = System.nanoTime();
    if (detector == null || detectorRound != round.getNumber()) {
      detector = new SilenceDetector(schedule, nowNanos);
      detectorRound = round.getNumber();
    }
    return detector.findSilent(
        round.getChildrenList().stream().map(Child::getId).toList(), nowNanos);
  }

  synchronized void resetSilence() {
    detector = null;
  }
}
