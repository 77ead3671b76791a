package org.nareva.bench.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.nareva.bench.cluster.Cluster;
import org.nareva.bench.cluster.ManagedProcess;
import org.nareva.bench.cluster.ProcessPlan;
import org.nareva.bench.workload.Fault;

/** Applies and undoes each action on one node. */
final class FaultActions {
  private final Cluster cluster;
  private final Disks disks = new Disks();

  FaultActions(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Applies any action except {@code corrupt}, which has {@link #corruptFile}. */
  void applyAction(Fault fault, String nodeId) throws IOException, InterruptedException {
    ManagedProcess process = cluster.getProcess(nodeId);
    switch (fault.action()) {
      case KILL, WIPE, ROLLBACK -> process.kill();
      case PAUSE -> process.pause();
      case ISOLATE -> cluster.getNetwork().isolate(nodeId);
      case CORRUPT -> {}
    }
    if (fault.action().losesDisk()) {
      Path dataDirectory = getDataDirectory(nodeId);
      process.runWhileStopped(
          () -> {
            Disks.wipeDirectory(dataDirectory);
            if (fault.action() == Fault.Action.ROLLBACK) {
              Disks.copyDirectory(getSnapshotDirectory(nodeId, fault), dataDirectory);
            }
          });
    }
  }

  void undoAction(Fault fault, String nodeId) throws IOException, InterruptedException {
    switch (fault.action()) {
      case KILL, WIPE, ROLLBACK -> cluster.getProcess(nodeId).restart();
      case PAUSE -> cluster.getProcess(nodeId).resume();
      case ISOLATE -> cluster.getNetwork().reconnect(nodeId);
      case CORRUPT -> {}
    }
  }

  /** Returns the file that was corrupted, or empty if the node stores none now. */
  Optional<Path> corruptFile(String nodeId) throws IOException, InterruptedException {
    ManagedProcess process = cluster.getProcess(nodeId);
    ProcessPlan plan = process.getPlan();
    String scope = plan.isReplica() ? plan.groupId() : nodeId;
    var file = new AtomicReference<Optional<Path>>(Optional.empty());
    process.runWhileStopped(
        () -> file.set(disks.corruptNewestFile(getDataDirectory(nodeId), scope)));
    return file.get();
  }

  /** Takes the crash-consistent copy that {@code rollback} will restore, unless it exists. */
  void takeSnapshot(Fault rollback, String nodeId) throws IOException, InterruptedException {
    Path snapshot = getSnapshotDirectory(nodeId, rollback);
    if (!Files.exists(snapshot)) {
      cluster
          .getProcess(nodeId)
          .runWhileStopped(() -> Disks.copyDirectory(getDataDirectory(nodeId), snapshot));
    }
  }

  private Path getSnapshotDirectory(String nodeId, Fault rollback) {
    return cluster.getDirectory().getSnapshotDirectory(nodeId, rollback.round());
  }

  private Path getDataDirectory(String nodeId) {
    return cluster.getConfig(nodeId).getDataDirectory();
  }
}
