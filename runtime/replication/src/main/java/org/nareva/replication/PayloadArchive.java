package org.nareva.replication;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.storage.BlobId;

/**
 * The payloads that a state keeps for a long time. The state updates it, and the replica reads only
 * the changes, so its work for a commit does not depend on the archive's size. Thread-safe.
 */
public final class PayloadArchive {
  private final Map<BlobId, Boolean> requiredById = new ConcurrentHashMap<>();
  private List<BlobId> changedIds = new ArrayList<>();

  /** Keeps {@code id}. A replica that lacks it fetches it only if {@code isRequired}. */
  public synchronized void addPayload(BlobId id, boolean isRequired) {
    requiredById.merge(id, isRequired, Boolean::logicalOr);
    changedIds.add(id);
  }

  /** Takes the content of {@code other}. A payload of both archives is never absent meanwhile. */
  public synchronized void replaceContent(PayloadArchive other) {
    changedIds.addAll(requiredById.keySet());
    changedIds.addAll(other.requiredById.keySet());
    requiredById.putAll(other.requiredById);
    requiredById.keySet().retainAll(other.requiredById.keySet());
  }

  public boolean contains(BlobId id) {
    return requiredById.containsKey(id);
  }

  public boolean isRequired(BlobId id) {
    return Objects.equals(requiredById.get(id), true);
  }

  /** The iterator tolerates concurrent changes. */
  public Iterator<BlobId> iterateIds() {
    return requiredById.keySet().iterator();
  }

  /** Returns the payloads that were added or removed since the previous call. */
  public synchronized List<BlobId> drainChanges() {
    List<BlobId> changes = changedIds;
    changedIds = new ArrayList<>();
    return changes;
  }
}
