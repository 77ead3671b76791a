package org.nareva.aggregator.group;

import com.google.protobuf.ByteString;
import java.util.List;
import org.nareva.aggregator.state.CopyTransitions;
import org.nareva.aggregator.v1.FileChange;
import org.nareva.protocol.v1.BlobRef;

/** Finds a file's last change in a region's list of changes, which only grows. Thread-safe. */
final class CopiedFileIndex {
  private final HashIndex index;
  private volatile List<ByteString> changes;
  private int indexedCount;

  CopiedFileIndex(List<ByteString> changes, MappedPages store) {
    this.changes = changes;
    index = new HashIndex(store);
  }

  /** {@code extension} starts with the earlier changes. The next lookup indexes the others. */
  void setChanges(List<ByteString> extension) {
    changes = extension;
  }

  synchronized boolean containsFile(BlobRef file) {
    List<ByteString> all = changes;
    for (; indexedCount < all.size(); indexedCount++) {
      index.addPosition(CopyTransitions.parseChange(all.get(indexedCount)).getHash(), indexedCount);
    }
    return index
        .findPositions(file.getHash())
        .mapToObj(position -> CopyTransitions.parseChange(all.get(position)))
        .filter(change -> CopyTransitions.getFile(change).equals(file))
        .findFirst()
        .map(FileChange::getIsRemoval)
        .filter(isRemoval -> !isRemoval)
        .isPresent();
  }
}
