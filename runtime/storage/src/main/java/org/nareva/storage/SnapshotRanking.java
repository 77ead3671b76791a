package org.nareva.storage;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Orders a replica's snapshots by their logs, since a later one can be of an older disk. Pure.
 *
 * @param progressByName of the snapshots whose replica had caught up
 * @param unreadableNames the snapshots whose log cannot be replayed
 */
public record SnapshotRanking(
    Map<String, ReplicaProgress> progressByName, Set<String> unreadableNames) {
  /** Returns the newest of the snapshots that are furthest in the log. */
  public Optional<String> findFurthest() {
    return findMaximum(Comparator.naturalOrder());
  }

  /**
   * Returns the snapshots that pruning must keep. After a restore that lost records, the furthest
   * one is not the one with the most versions. An unreadable one may be either.
   */
  public Set<String> selectRetained() {
    Set<String> names = new HashSet<>(unreadableNames);
    findFurthest().ifPresent(names::add);
    findMaximum(
            Comparator.comparingLong(ReplicaProgress::servedCount)
                .thenComparing(Comparator.naturalOrder()))
        .ifPresent(names::add);
    return names;
  }

  private Optional<String> findMaximum(Comparator<ReplicaProgress> order) {
    return progressByName.entrySet().stream()
        .max(
            Map.Entry.<String, ReplicaProgress>comparingByValue(order)
                .thenComparing(Map.Entry.comparingByKey()))
        .map(Map.Entry::getKey);
  }
}
