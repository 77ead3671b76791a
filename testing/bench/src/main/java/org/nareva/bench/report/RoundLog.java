package org.nareva.bench.report;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.NodeEvent;

/**
 * What the runner saw of each round, timed by its own {@link System#nanoTime}. The first
 * observation of each fact counts, so several sources may report it. Thread-safe.
 */
public final class RoundLog {
  /** One round. Read only after the run. */
  static final class Entry {
    final long openedNanos = System.nanoTime();
    final Timeline timeline = new Timeline();
    final ReadLog reads = new ReadLog();
    OptionalLong lastSealNanos = OptionalLong.empty();
    OptionalLong endedNanos = OptionalLong.empty();
    OptionalLong readNanos = OptionalLong.empty();
    long version;
    String refusal = "";
    @Nullable Double auc;
    @Nullable Double epsilon;
  }

  private final TreeMap<Long, Entry> entries = new TreeMap<>();
  private final Map<Long, Long> roundsByVersion = new HashMap<>();
  private long endedRound;
  private long readRound;

  public synchronized void recordEvent(NodeEvent event) {
    if (event.round() > 0) {
      getOrCreateEntry(event.round()).timeline.recordEvent(event, System.nanoTime());
      getOrCreateEntry(event.round()).reads.recordEvent(event);
    }
  }

  /** Returns whether this is the first sign of {@code round}. */
  public synchronized boolean recordOpening(long round) {
    boolean isNew = round > 0 && !entries.containsKey(round);
    if (isNew) {
      getOrCreateEntry(round);
    }
    return isNew;
  }

  public synchronized void recordRegionalSeal(long round) {
    Entry entry = getOrCreateEntry(round);
    if (entry.endedNanos.isEmpty()) {
      entry.lastSealNanos = OptionalLong.of(System.nanoTime());
    }
  }

  /** Returns whether the outcome is new. {@code version} is 0 for a refused round. */
  public synchronized boolean recordOutcome(long round, long version, String refusal) {
    Entry entry = getOrCreateEntry(round);
    if (entry.endedNanos.isPresent()) {
      return false;
    }
    entry.endedNanos = OptionalLong.of(System.nanoTime());
    entry.version = version;
    entry.refusal = refusal;
    endedRound = Math.max(endedRound, round);
    if (version > 0) {
      roundsByVersion.put(version, round);
    }
    return true;
  }

  /** A reader got the version of {@code round}, which supersedes those of earlier rounds. */
  public synchronized void recordRead(long round) {
    for (; readRound < round; readRound++) {
      getOrCreateEntry(readRound + 1).readNanos = OptionalLong.of(System.nanoTime());
    }
  }

  public synchronized void recordEvaluation(long round, double epsilon, @Nullable Double auc) {
    Entry entry = getOrCreateEntry(round);
    entry.epsilon = epsilon;
    entry.auc = auc;
  }

  public synchronized long getEndedRound() {
    return endedRound;
  }

  public synchronized long getSavedVersion() {
    return roundsByVersion.keySet().stream().mapToLong(Long::longValue).max().orElse(0);
  }

  public synchronized boolean hasUnreadVersion() {
    return roundsByVersion.getOrDefault(getSavedVersion(), 0L) > readRound;
  }

  synchronized Map<Long, Entry> copyEntries() {
    return new TreeMap<>(entries);
  }

  private Entry getOrCreateEntry(long round) {
    return entries.computeIfAbsent(round, _ -> new Entry());
  }
}
