package org.nareva.bench.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.HistoryEvent.FaultEnded;
import org.nareva.bench.history.HistoryEvent.FaultStarted;
import org.nareva.bench.history.HistoryEvent.FileCorrupted;

/** The injected faults, located by round number so that no clocks are compared. */
final class Faults {
  /** The last round of a fault that never ended. */
  static final long END = Long.MAX_VALUE;

  private static final String CORRUPT = "corrupt";
  static final Set<String> DISK_LOSSES = Set.of("wipe", "rollback", "restore");

  private record Fault(String action, long firstRound, long lastRound) {
    boolean overlaps(long fromRound, long toRound) {
      return firstRound <= toRound && fromRound <= lastRound;
    }
  }

  private final Map<String, List<Fault>> faultsByNode = new HashMap<>();
  private final List<FileCorrupted> corruptions = new ArrayList<>();

  Faults(List<HistoryEvent> events) {
    for (HistoryEvent event : events) {
      if (event instanceof FaultStarted start) {
        start.nodes().forEach(node -> startFault(node, start));
      } else if (event instanceof FaultEnded end) {
        end.nodes().forEach(node -> endFault(node, end));
      } else if (event instanceof FileCorrupted corruption) {
        corruptions.add(corruption);
      }
    }
  }

  /** Returns true if the node's disk was wiped or rolled back within these rounds. */
  boolean hasLostDisk(String node, long fromRound, long toRound) {
    return getFaults(node).stream()
        .anyMatch(f -> DISK_LOSSES.contains(f.action()) && f.overlaps(fromRound, toRound));
  }

  /** Returns true if a fault damaged the node's copy of a file with one of {@code hashes}. */
  boolean hasCorruptFile(String node, List<String> hashes) {
    return corruptions.stream()
        .filter(corruption -> corruption.node().equals(node))
        .anyMatch(corruption -> hashes.stream().anyMatch(corruption.fileName()::startsWith));
  }

  /** Returns true if at least half of {@code replicas} are down or cut off when the run ends. */
  boolean lacksQuorumAtEnd(List<String> replicas) {
    long affectedCount = replicas.stream().filter(node -> hasOutage(node, END, END)).count();
    return affectedCount > 0 && 2 * affectedCount >= replicas.size();
  }

  /** Returns true if the node was down or cut off within these rounds. */
  boolean hasOutage(String node, long fromRound, long toRound) {
    return getFaults(node).stream()
        .anyMatch(fault -> !fault.action().equals(CORRUPT) && fault.overlaps(fromRound, toRound));
  }

  private List<Fault> getFaults(String node) {
    return faultsByNode.getOrDefault(node, List.of());
  }

  private void startFault(String node, FaultStarted start) {
    faultsByNode
        .computeIfAbsent(node, _ -> new ArrayList<>())
        .add(new Fault(start.action(), start.round(), END));
  }

  private void endFault(String node, FaultEnded end) {
    List<Fault> faults = getFaults(node);
    for (int index = 0; index < faults.size(); index++) {
      Fault fault = faults.get(index);
      if (fault.action().equals(end.action()) && fault.lastRound() == END) {
        faults.set(index, new Fault(fault.action(), fault.firstRound(), end.round()));
        return;
      }
    }
  }
}
