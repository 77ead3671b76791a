package org.nareva.bench.checker;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent.ArtifactMismatched;
import org.nareva.bench.history.HistoryEvent.LatestRead;

/** P5: a read returns no version below one that an earlier read in its process returned. */
record ReadCheck(HistoryIndex history, Findings findings) {
  void run() {
    // For each process, the reads that raised its highest version, by sequence number.
    Map<String, NavigableMap<Long, LatestRead>> highestReads = new HashMap<>();
    for (HistoryEntry entry : history.getEntries()) {
      if (entry.event() instanceof LatestRead read) {
        checkRead(
            highestReads.computeIfAbsent(entry.process(), _ -> new TreeMap<>()),
            entry.sequence(),
            read);
      }
    }
    for (ArtifactMismatched event : history.getEvents(ArtifactMismatched.class)) {
      findings.add(
          Rule.WRONG_ARTIFACT,
          "%s served %s that version %d does not name",
          event.node(),
          event.artifact(),
          event.version());
    }
  }

  private void checkRead(
      NavigableMap<Long, LatestRead> highestReads, long sequence, LatestRead read) {
    var earlier = highestReads.floorEntry(read.startSequence());
    if (earlier != null && earlier.getValue().version() > read.version()) {
      LatestRead highest = earlier.getValue();
      findings.add(
          Rule.STALE_READ,
          "%s got version %d from %s after %s had got version %d from %s",
          read.reader(),
          read.version(),
          read.node(),
          highest.reader(),
          highest.version(),
          highest.node());
    }
    var last = highestReads.lastEntry();
    if (last == null || last.getValue().version() < read.version()) {
      highestReads.put(sequence, read);
    }
  }
}
