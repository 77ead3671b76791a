package org.nareva.bench.node;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Target;
import org.nareva.config.Roster;

/**
 * Selects the events at which one process waits for the runner. That round trip delays the round,
 * so an event that can fire no fault does not block. Thread-safe.
 */
final class TriggerFilter {
  private final List<Fault> faults;

  /** The faults whose count of acceptances this process has reported, which fired them. */
  private final Set<Fault> firedFaults = new HashSet<>();

  TriggerFilter(List<Fault> faults) {
    this.faults = faults;
  }

  synchronized boolean shouldBlock(NodeEvent event) {
    List<Fault> candidates = faults.stream().filter(fault -> mayDependOn(fault, event)).toList();
    return event.kind() == NodeEvent.Kind.ACCEPTED
        ? firedFaults.addAll(candidates)
        : !candidates.isEmpty();
  }

  private static boolean mayDependOn(Fault fault, NodeEvent event) {
    boolean isOpening =
        event.kind() == NodeEvent.Kind.OPENED && event.group().equals(Roster.NATIONAL_GROUP);
    if (fault.round() == event.round() + 1) {
      // A rollback copies disks at the previous opening.
      return isOpening && fault.usesSnapshot();
    }
    if (fault.round() != event.round()) {
      return false;
    }
    boolean isTriggerGroup = fault.getTriggerGroupId().equals(event.group());
    return switch (event.kind()) {
      case RECORDED ->
          fault.target() instanceof Target.Site site
              && site.index().formatId().equals(event.node());
      case ACCEPTED ->
          isTriggerGroup
              && fault.trigger() instanceof Fault.Accepted(int count)
              && event.value() >= count;
      default -> isOpening || isTriggerGroup;
    };
  }
}
