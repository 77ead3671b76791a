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

  synchronized void setFault(NodeFault fault, boolean active) {
    if (active) {
      faults.add(fault);
    } else {
      faults.remove(fault);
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
