package org.nareva.site.records;

import org.nareva.records.Snapshot;

/** A trainer on one snapshot, which the {@link SnapshotWatcher} replaces after each import. */
public interface SnapshotReader {
  Snapshot getSnapshot();
}
