package org.nareva.bench.fault;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.nareva.bench.cluster.Cluster;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Target;

/** Applies and undoes each action on one node. Thread-safe. */
final class FaultActions {
  private final Cluster cluster;
  private final Map<String, Set<String>> corruptedNamesByScope = new HashMap<>();

  FaultActions(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Applies any action except {@code corrupt}, which has {@link #corruptFile}. */
  void applyAction(Fault fault, String nodeId) throws IOException, InterruptedException {
    setActive(fault, nodeId, true);
    if (fault.action() == Fault.Action.WIPE) {
      cluster.callHost(nodeId, new HostRequest.Wipe(nodeId), Boolean.class);
    } else if (fault.action() == Fault.Action.ROLLBACK) {
      cluster.callHost(nodeId, new HostRequest.RollBack(nodeId, fault.round()), Boolean.class);
    }
  }

  void undoAction(Fault fault, String nodeId) throws IOException, InterruptedException {
    setActive(fault, nodeId, false);
  }

  /**
   * Returns the name of the file that was corrupted, or empty if the node stores none now. No file
   * is chosen twice in a group, so the group always keeps an intact copy.
   */
  synchronized Optional<String> corruptFile(Fault fault, String nodeId)
      throws IOException, InterruptedException {
    String scope = fault.target() instanceof Target.Replicas ? fault.target().getGroupId() : nodeId;
    Set<String> names = corruptedNamesByScope.computeIfAbsent(scope, _ -> new HashSet<>());
    String name = cluster.callHost(nodeId, new HostRequest.Corrupt(nodeId, names), String.class);
    if (name.isEmpty()) {
      return Optional.empty();
    }
    names.add(name);
    return Optional.of(name);
  }

  /** Takes the crash-consistent copy that {@code rollback} will restore, unless it exists. */
  void takeSnapshot(Fault rollback, String nodeId) throws IOException, InterruptedException {
    cluster.callHost(nodeId, new HostRequest.TakeSnapshot(nodeId, rollback.round()), Boolean.class);
  }

  private void setActive(Fault fault, String nodeId, boolean active)
      throws IOException, InterruptedException {
    switch (fault.action()) {
      case KILL, WIPE, ROLLBACK -> cluster.setFault(Fault.Action.KILL, nodeId, active);
      case PAUSE, ISOLATE -> cluster.setFault(fault.action(), nodeId, active);
      case CORRUPT -> {}
    }
  }
}
