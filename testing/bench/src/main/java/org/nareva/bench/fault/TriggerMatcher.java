package org.nareva.bench.fault;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.NodeEvent.Kind;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Target;
import org.nareva.config.Roster;

/**
 * Decides which faults the events of one group make due. Pure, and not thread-safe.
 *
 * <p>An event that coincides with a failover may never be reported, so a phase also fires on the
 * events that prove it has passed.
 */
final class TriggerMatcher {
  private final List<FaultRecord> pending;
  private final Map<Long, Set<String>> uploadersByRound = new HashMap<>();

  TriggerMatcher(List<FaultRecord> faults) {
    pending = new ArrayList<>(faults);
  }

  /** Removes and returns the faults that fire at {@code event}. */
  List<FaultRecord> takeDueFaults(NodeEvent event) {
    if (event.kind() == Kind.UPLOADING) {
      uploadersByRound.computeIfAbsent(event.round(), _ -> new HashSet<>()).add(event.detail());
    }
    List<FaultRecord> due = pending.stream().filter(each -> isDue(each.getFault(), event)).toList();
    pending.removeAll(due);
    return due;
  }

  /** Returns whether a fault still waits for more partial uploads in {@code round}. */
  boolean isAwaitingUploads(long round) {
    return pending.stream()
        .map(FaultRecord::getFault)
        .anyMatch(fault -> fault.round() == round && fault.trigger() instanceof Fault.Uploading);
  }

  private boolean isDue(Fault fault, NodeEvent event) {
    if (fault.round() != event.round()) {
      return false;
    }
    Kind kind = event.kind();
    return switch (fault.trigger()) {
      case Fault.AfterOpening _ -> false;
      case Fault.Accepted accepted ->
          (kind == Kind.ACCEPTED || kind == Kind.OPENED || kind == Kind.SEALED)
              && event.value() >= accepted.count();
      case Fault.Uploading uploading ->
          kind == Kind.UPLOADING
              && uploadersByRound.getOrDefault(event.round(), Set.of()).size() >= uploading.count();
      case Fault.AtPhase atPhase -> hasReachedPhase(fault, atPhase.phase(), event);
    };
  }

  private static boolean hasReachedPhase(Fault fault, Fault.Phase phase, NodeEvent event) {
    Kind kind = event.kind();
    return switch (phase) {
      case RECORDED ->
          kind == Kind.RECORDED
              && fault.target() instanceof Target.Site site
              && site.index().formatId().equals(event.node());
      case SEALED ->
          kind == Kind.SEALED
              || kind == Kind.UNMASKING
              || kind == Kind.SAVED
              || (kind == Kind.REFUSED && !event.group().equals(Roster.NATIONAL_GROUP));
      case UNMASKING -> kind == Kind.UNMASKING || kind == Kind.SAVED;
      case SAVED -> kind == Kind.SAVED;
    };
  }
}
