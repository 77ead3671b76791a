package org.nareva.bench.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.nareva.bench.cluster.Cluster;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.Recorder;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Target;
import org.nareva.protocol.v1.ReplicaStatus;

/** Starts and ends faults that are due, and records both in the history. Thread-safe. */
final class FaultExecutor {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** What a fault needs from the run. {@code timeout} bounds each wait before a fault fires. */
  record Context(
      Cluster cluster,
      Recorder recorder,
      TaskScheduler scheduler,
      LongSupplier openedRound,
      Consumer<String> progress,
      Duration timeout) {}

  private final Context context;
  private final List<FaultRecord> faults;
  private final TargetResolver resolver;
  private final FaultActions actions;

  /** Replicas that lost their disk and have not been seen to catch up. */
  private final Set<String> diskLossIds = ConcurrentHashMap.newKeySet();

  FaultExecutor(Context context, List<FaultRecord> faults, TargetResolver resolver) {
    this.context = context;
    this.faults = faults;
    this.resolver = resolver;
    this.actions = new FaultActions(context.cluster(), resolver);
  }

  /** Resolves all targets first, so that faults on one trigger see the same leader. */
  void startFaults(List<FaultRecord> due) throws IOException, InterruptedException {
    Map<FaultRecord, List<String>> targets = new LinkedHashMap<>();
    Set<String> claimedIds = new HashSet<>();
    for (FaultRecord record : due) {
      List<String> nodeIds =
          resolver.resolveTarget(
              record.getFault(), this::listActiveFaults, claimedIds, context.timeout());
      if (nodeIds.isEmpty()) {
        record.appendDetail("the group had no leader");
      } else if (!awaitCatchUp(record.getFault(), nodeIds)) {
        record.appendDetail("a replica had not caught up after an earlier loss of its disk");
      } else {
        targets.put(record, listAffectedNodes(record.getFault(), nodeIds));
        claimedIds.addAll(nodeIds);
      }
    }
    for (var entry : targets.entrySet()) {
      entry.getKey().recordFiring(entry.getValue(), System.nanoTime());
      startFault(entry.getKey(), 1);
    }
  }

  /** Idempotent. */
  void endFault(FaultRecord record) throws IOException, InterruptedException {
    if (!record.recordEnd()) {
      return;
    }
    recordLinkChange(record, false);
    actions.undoAction(record.getFault(), record.getNodeIds());
    long round = context.openedRound().getAsLong();
    context
        .recorder()
        .append(new HistoryEvent.FaultEnded(round, formatAction(record), record.getNodeIds()));
  }

  /** Copies the disks that the rollbacks of {@code round} may restore. */
  void takeSnapshots(long round) throws IOException, InterruptedException {
    for (FaultRecord record : faults) {
      Fault fault = record.getFault();
      if (fault.usesSnapshot() && fault.round() == round) {
        for (String nodeId : resolver.listCandidates(fault.target())) {
          actions.takeSnapshot(fault, nodeId);
        }
      }
    }
  }

  /** A restore acts on the whole group of its target, which comes first. */
  private List<String> listAffectedNodes(Fault fault, List<String> targetIds) {
    return fault.action() == Fault.Action.RESTORE
        ? Stream.concat(targetIds.stream(), resolver.listCandidates(fault.target()).stream())
            .distinct()
            .toList()
        : targetIds;
  }

  /** {@code occurrence} counts the fault's starts from 1. All of them act on the same nodes. */
  private void startFault(FaultRecord record, int occurrence)
      throws IOException, InterruptedException {
    Fault fault = record.getFault();
    List<String> nodeIds = record.getNodeIds();
    long round = context.openedRound().getAsLong();
    context.recorder().append(new HistoryEvent.FaultStarted(round, formatAction(record), nodeIds));
    if (fault.action() != Fault.Action.CORRUPT) {
      actions.applyAction(fault, nodeIds);
      recordLinkChange(record, true);
      record.recordApplication();
    }
    for (String nodeId : nodeIds) {
      if (fault.action() == Fault.Action.CORRUPT) {
        corruptFile(record, nodeId);
      }
      if (fault.action().losesDisk()) {
        diskLossIds.add(nodeId);
      }
      if (fault.action().killsProcess()) {
        resolver.recordKill(nodeId);
      }
    }
    context
        .progress()
        .accept(
            "round %d: %s %s (%s)"
                .formatted(
                    round,
                    formatAction(record),
                    fault.target().format(),
                    fault.target() instanceof Target.Sites
                        ? nodeIds.size() + " sites"
                        : String.join(", ", nodeIds)));
    Duration duration = fault.action() == Fault.Action.CORRUPT ? Duration.ZERO : fault.duration();
    if (duration != null) {
      context.scheduler().schedule(duration, () -> endOccurrence(record, occurrence));
    }
  }

  private void endOccurrence(FaultRecord record, int occurrence)
      throws IOException, InterruptedException {
    endFault(record);
    Fault.Repetition repetition = record.getFault().repetition();
    if (occurrence < repetition.count()) {
      TaskScheduler.Task restart =
          () -> {
            record.recordRepetition();
            startFault(record, occurrence + 1);
          };
      context.scheduler().schedule(repetition.interval(), restart);
    }
  }

  private void recordLinkChange(FaultRecord record, boolean cut) {
    Fault fault = record.getFault();
    List<String> peerIds;
    if (fault.action().stopsAllTraffic()) {
      peerIds = List.of();
    } else if (fault.action() == Fault.Action.PARTITION && !fault.options().port().equals("raft")) {
      peerIds = resolver.listPeers(fault);
    } else {
      return;
    }
    context.recorder().append(new HistoryEvent.LinksChanged(record.getNodeIds(), peerIds, cut));
  }

  /** A node that stores no file yet has the first one that it stores corrupted. */
  private void corruptFile(FaultRecord record, String nodeId)
      throws IOException, InterruptedException {
    if (record.getFault().target() instanceof Target.KeyHolder) {
      record.recordApplication();
      record.appendDetail("a key holder stores no file");
      return;
    }
    Optional<String> file = actions.corruptFile(record.getFault(), nodeId);
    if (file.isPresent()) {
      context.recorder().append(new HistoryEvent.FileCorrupted(nodeId, file.get()));
      record.recordApplication();
      record.appendDetail("corrupted " + file.get() + " on " + nodeId);
    } else {
      context.scheduler().schedule(RETRY_INTERVAL, () -> corruptFile(record, nodeId));
    }
  }

  /**
   * Delays the loss of a disk until a minority of the group would be behind. Validation cannot rule
   * that out across rounds, because it does not know how long a round takes.
   */
  private boolean awaitCatchUp(Fault fault, List<String> nodeIds) throws InterruptedException {
    if (!fault.action().losesDisk() || !(fault.target() instanceof Target.Replicas)) {
      return true;
    }
    String groupId = fault.target().getGroupId();
    List<String> replicaIds = context.cluster().listReplicaIds(groupId);
    long deadlineNanos = System.nanoTime() + context.timeout().toNanos();
    while (replicaIds.stream()
            .filter(id -> diskLossIds.contains(id) || nodeIds.contains(id))
            .count()
        > replicaIds.size() / 2) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(RETRY_INTERVAL);
      context.cluster().fetchStatuses(groupId).stream()
          .filter(ReplicaStatus::getReady)
          .forEach(status -> diskLossIds.remove(status.getNodeId()));
    }
    return true;
  }

  private List<Fault> listActiveFaults(String nodeId) {
    return faults.stream()
        .filter(record -> record.isActive() && record.getNodeIds().contains(nodeId))
        .map(FaultRecord::getFault)
        .filter(fault -> fault.action() != Fault.Action.CORRUPT)
        .toList();
  }

  private static String formatAction(FaultRecord record) {
    return record.getFault().action().name().toLowerCase(Locale.ROOT);
  }
}
