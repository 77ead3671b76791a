package org.nareva.storage;

import java.util.Comparator;

/**
 * How far a replica's log reaches. A restore or a rebuild reuses terms and indexes, so those only
 * order logs whose states are otherwise equal.
 *
 * @param epoch of the last national recovery, or 0
 * @param servedCount the number of versions that the log shows as served
 * @param term of the last entry
 * @param index of the last entry
 */
public record ReplicaProgress(long epoch, long servedCount, long round, long term, long index)
    implements Comparable<ReplicaProgress> {
  private static final Comparator<ReplicaProgress> ORDER =
      Comparator.comparingLong(ReplicaProgress::epoch)
          .thenComparingLong(ReplicaProgress::servedCount)
          .thenComparingLong(ReplicaProgress::round)
          .thenComparingLong(ReplicaProgress::term)
          .thenComparingLong(ReplicaProgress::index);

  @Override
  public int compareTo(ReplicaProgress other) {
    return ORDER.compare(this, other);
  }
}
