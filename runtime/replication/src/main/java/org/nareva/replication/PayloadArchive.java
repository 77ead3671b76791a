package org.nareva.replication;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.nareva.storage.BlobId;

/**
 * The payloads that a state keeps for a long time. The state reports its changes, so the replica's
 * work for a commit and its memory do not depend on the archive's size. Thread-safe.
 */
public abstract class PayloadArchive {
  /** Exceeds the changes of the log entries that a start replays. */
  private static final int MAX_CHANGE_COUNT = 4096;

  /**
   * Payloads that may have been added or removed.
   *
   * @param isComplete if false, any other payload may have changed too
   */
  public record Changes(List<BlobId> ids, boolean isComplete) {}

  private List<BlobId> changedIds = new ArrayList<>();
  private boolean hasAllChanges = true;

  /** Returns an archive of the required payloads in {@code ids}, a thread-safe live view. */
  public static PayloadArchive of(Set<BlobId> ids) {
    return new PayloadArchive() {
      @Override
      public boolean contains(BlobId id) {
        return ids.contains(id);
      }

      @Override
      public boolean isRequired(BlobId id) {
        return ids.contains(id);
      }

      @Override
      public Iterator<BlobId> iterateIds() {
        return ids.iterator();
      }
    };
  }

  /** Returns whether the replica keeps {@code id}. */
  public abstract boolean contains(BlobId id);

  /** Returns whether a replica that lacks {@code id} fetches it. */
  public abstract boolean isRequired(BlobId id);

  /**
   * Returns every payload, from a random position on. It may repeat some, and add some that {@link
   * #contains} denies. The iterator tolerates concurrent changes.
   */
  public abstract Iterator<BlobId> iterateIds();

  /** The state calls this after it has changed. It reads a bounded part of {@code ids}. */
  public final synchronized void recordChanges(Iterator<BlobId> ids) {
    while (changedIds.size() < MAX_CHANGE_COUNT && ids.hasNext()) {
      changedIds.add(ids.next());
    }
    hasAllChanges &= !ids.hasNext();
  }

  /**
   * Forgets the changes so far if they are too many to list. A replica that restarts from its own
   * snapshot then checks only a sample of those payloads, and leaves the others to its scrub.
   */
  public final synchronized void discardIncompleteChanges() {
    if (!hasAllChanges) {
      var _ = drainChanges();
    }
  }

  /** Returns the changes since the previous call. */
  public final synchronized Changes drainChanges() {
    var changes = new Changes(Collections.unmodifiableList(changedIds), hasAllChanges);
    changedIds = new ArrayList<>();
    hasAllChanges = true;
    return changes;
  }
}
