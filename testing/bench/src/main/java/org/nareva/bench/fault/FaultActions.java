package org.nareva.bench.fault;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.nareva.bench.cluster.Cluster;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.control.NodeFault;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Target;

/** Applies and undoes each action. Thread-safe. */
final class FaultActions {
  private final Cluster cluster;
  private final TargetResolver resolver;
  private final Map<String, Set<String>> corruptedNamesByScope = new HashMap<>();

  FaultActions(Cluster cluster, TargetResolver resolver) {
    this.resolver = resolver;
    this.cluster = cluster;
  }

  /**
   * Applies any action except {@code corrupt}, which has {@link #corruptFile}. A restore keeps the
   * disk of the first of {@code nodeIds}.
   */
  void applyAction(Fault fault, List<String> nodeIds) throws IOException, InterruptedException {
    setActive(fault, nodeIds, true);
    for (String nodeId : nodeIds) {
      if (fault.action() == Fault.Action.WIPE
          || (fault.action() == Fault.Action.RESTORE && !nodeId.equals(nodeIds.getFirst()))) {
        cluster.callHost(nodeId, new HostRequest.Wipe(nodeId), Boolean.class);
      } else if (fault.usesSnapshot()) {
        cluster.callHost(nodeId, new HostRequest.RollBack(nodeId, fault.round()), Boolean.class);
      }
    }
  }

  void undoAction(Fault fault, List<String> nodeIds) throws IOException, InterruptedException {
    setActive(fault, nodeIds, false);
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

  private void setActive(Fault fault, List<String> nodeIds, boolean active)
      throws IOException, InterruptedException {
    Fault.Options options = fault.options();
    List<String> peerIds = resolver.listPeers(fault);
    cluster.setFaults(
        nodeIds.stream()
            .map(id -> new NodeFault(fault.action(), id, peerIds, options.port(), options.amount()))
            .toList(),
        active);
  }
}
