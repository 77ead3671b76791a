package org.nareva.bench.cluster;

import java.util.ArrayList;
import java.util.List;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.control.NodeFault;

/**
 * What the runner expects of one host. Faults nest: a process runs again once each kill and pause
 * has been undone. Thread-safe.
 */
final class DesiredState {
  private final List<NodeFault> faults = new ArrayList<>();
  private long version;
  private long endedRound;

  synchronized void setFaults(List<NodeFault> changedFaults, boolean active) {
    if (active) {
      faults.addAll(changedFaults);
    } else {
      changedFaults.forEach(faults::remove);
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
    return new HostRequest.Apply(version, endedRound, List.copyOf(faults));
  }
}
