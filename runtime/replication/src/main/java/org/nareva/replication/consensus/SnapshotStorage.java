package org.nareva.replication.consensus;

import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Avoids a race in Ratis 3.3.1. Until the first snapshot, each append lists the directory and
 * passes null to {@link #updateLatestSnapshot}, which throws if that snapshot was taken in between.
 */
final class SnapshotStorage extends SimpleStateMachineStorage {
  @Override
  public @Nullable SingleFileSnapshotInfo updateLatestSnapshot(
      @Nullable SingleFileSnapshotInfo info) {
    return info == null ? null : super.updateLatestSnapshot(info);
  }
}
