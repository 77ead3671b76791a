package org.nareva.cli.backup;

import java.util.List;
import java.util.Optional;
import org.nareva.client.NodeStatuses;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.storage.ReplicaProgress;

/**
 * Decides whether a backup of the replica {@code selfId} is current. Pure.
 *
 * @param statuses of the group's replicas that answered before the copy began
 */
record GroupProgress(String selfId, List<ReplicaStatus> statuses) {
  /** Returns whether a leader answered that is not recovering its state. */
  boolean hasLeader() {
    return statuses.stream()
        .anyMatch(status -> status.getLeader() && status.getRecoveryProgress().isEmpty());
  }

  /**
   * Returns the replica's state if it may lag by an unknown amount. A replica that lacks a file is
   * not ready either, so that forbids a backup only if no leader shows the group's progress.
   */
  Optional<String> findLaggingState() {
    return statuses.stream()
        .filter(status -> status.getNodeId().equals(selfId))
        .filter(
            status ->
                !status.getJoinRefusal().isEmpty()
                    || status.getIsolated()
                    || !(status.getReady() || status.getLeader() || hasLeader()))
        .map(NodeStatuses::describeState)
        .findAny();
  }

  /** Describes what a replica has committed and the log of {@code progress} lacks. */
  Optional<String> findLag(ReplicaProgress progress) {
    long version = Math.max(0, progress.servedCount() - 1);
    for (ReplicaStatus status : statuses) {
      String id = status.getNodeId();
      if (!status.getJoinRefusal().isEmpty()) {
        continue;
      }
      if (status.getLatestVersion() > version) {
        return describeLag("version", version, id, status.getLatestVersion());
      }
      if (status.getView().getRound() > progress.round()) {
        return describeLag("round", progress.round(), id, status.getView().getRound());
      }
      if (id.equals(selfId) && status.getAppliedIndex() > progress.index()) {
        return describeLag("log entry", progress.index(), id, status.getAppliedIndex());
      }
    }
    return Optional.empty();
  }

  private static Optional<String> describeLag(String unit, long actual, String id, long expected) {
    return Optional.of(
        "it ends at %s %d, but %s has reached %s %d".formatted(unit, actual, id, unit, expected));
  }
}
