package org.nareva.bench.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.HistoryEvent.FaultEnded;
import org.nareva.bench.history.HistoryEvent.FaultStarted;

/** The injected faults, located by round number so that no clocks are compared. */
final class Faults {
  /** The last round of a fault that never ended. */
  static final long END = Long.MAX_VALUE;

  private static final String CORRUPT = "corrupt";
  private static final Set<String> DISK_LOSSES = Set.of("wipe", "rollback", "restore");

  private record Fault(String action, long firstRound, long lastRound) {
    boolean overlaps(long fromRound, long toRound) {
      return firstRound <= toRound && fromRound <= lastRound;
    }
  }

  private final Map<String, List<Fault>> faultsByNode = new HashMap<>();

  Faults(List<HistoryEvent> events) {
    for (HistoryEvent event : events) {
      if (event instanceof FaultStarted start) {
        start.nodes().forEach(node -> startFault(node, start));
      } else if (event instanceof FaultEnded end) {
        end.nodes().forEach(node -> endFault(node, end));
      }
    }
  }

  /** Returns true if the node's disk was wiped or rolled back within these rounds. */
  boolean hasLostDisk(String node, long fromRound, long toRound) {
    return getFaults(node).stream()
        .anyMatch(f -> DISK_LOSSES.contains(f.action()) && f.overlaps(fromRound, toRound));
  }

  /** Returns true if the node's whole group was restored from one backup in {@code round}. */
  boolean wasRestored(String node, long round) {
    return getFaults(node).stream()
        .anyMatch(fault -> fault.action().equals("restore") && fault.firstRound() == round);
  }

  /** Returns true if a file of the node was corrupted within these rounds. */
  boolean hasCorruptFile(String node, long fromRound, long toRound) {
    return getFaults(node).stream()
        .filter(fault -> fault.action().equals(CORRUPT))
        .anyMatch(fault -> fromRound <= fault.firstRound() && fault.firstRound() <= toRound);
  }

  /** Returns true if at least half of {@code replicas} were down or cut off in {@code round}. */
  boolean hasLostQuorum(List<String> replicas, long round) {
    long affectedCount = replicas.stream().filter(node -> hasOutage(node, round, round)).count();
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
