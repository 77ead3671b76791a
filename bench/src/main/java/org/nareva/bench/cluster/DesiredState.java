package org.nareva.bench.cluster;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.workload.Fault;

/**
 * What the runner expects of one host. Faults nest: a process runs again once each kill and pause
 * has been undone. Thread-safe.
 */
final class DesiredState {
  private final Map<Fault.Action, List<String>> namesByAction = new EnumMap<>(Fault.Action.class);
  private long version;
  private long endedRound;

  /** {@code action} is {@code KILL}, {@code PAUSE} or {@code ISOLATE}. */
  synchronized void update(Fault.Action action, String name, boolean active) {
    List<String> names = namesByAction.computeIfAbsent(action, _ -> new ArrayList<>());
    if (active) {
      names.add(name);
    } else {
      names.remove(name);
    }
    version++;
  }

  synchronized void setEndedRound(long round) {
    endedRound = round;
    version++;
  }

  synchronized long getVersion() {
    return version;
  }

  synchronized HostRequest.Apply createRequest() {
    return new HostRequest.Apply(
        version,
        endedRound,
        copyNames(Fault.Action.KILL),
        copyNames(Fault.Action.PAUSE),
        copyNames(Fault.Action.ISOLATE));
  }

  private Set<String> copyNames(Fault.Action action) {
    return Set.copyOf(namesByAction.getOrDefault(action, List.of()));
  }
}
