package org.nareva.bench.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.Recorder;

/** Records faults that the runner did not inject, for the checker and the report. Thread-safe. */
public final class Outages {
  /** {@code subject} is a host, a pair of hosts or a process. */
  public record Outage(long round, String action, String subject) {}

  private record Key(String action, String subject) {}

  private final Recorder recorder;
  private final Consumer<String> progress;
  private final Map<Key, List<String>> nodesByOutage = new HashMap<>();
  private final List<Outage> outages = new ArrayList<>();
  private final AtomicLong openedRound = new AtomicLong();

  Outages(Recorder recorder, Consumer<String> progress) {
    this.recorder = recorder;
    this.progress = progress;
  }

  void recordRound(long round) {
    openedRound.accumulateAndGet(round, Math::max);
  }

  long getOpenedRound() {
    return openedRound.get();
  }

  /** {@code round} is the earliest in which the outage may have started. Idempotent. */
  synchronized void recordStart(String action, String subject, long round, List<String> nodeIds) {
    if (nodesByOutage.putIfAbsent(new Key(action, subject), nodeIds) == null) {
      recorder.append(new HistoryEvent.FaultStarted(round, action, nodeIds));
      outages.add(new Outage(round, action, subject));
      progress.accept("round %d: external %s of %s".formatted(round, action, subject));
    }
  }

  synchronized void recordEnd(String action, String subject) {
    List<String> nodeIds = nodesByOutage.remove(new Key(action, subject));
    if (nodeIds != null) {
      recorder.append(new HistoryEvent.FaultEnded(getOpenedRound(), action, nodeIds));
      progress.accept("round %d: %s is back".formatted(getOpenedRound(), subject));
    }
  }

  void recordHistoryLoss(long firstRound, List<String> nodeIds) {
    // A round may have opened unnoticed.
    recorder.append(new HistoryEvent.HistoryLost(firstRound, getOpenedRound() + 1, nodeIds));
  }

  synchronized List<Outage> listOutages() {
    return List.copyOf(outages);
  }
}
