package org.nareva.replication;

import java.util.Set;
import org.nareva.storage.BlobId;

/**
 * The deterministic state machine that a {@link ReplicaGroup} replicates. The group never calls two
 * of these methods at once, except {@link #handleLeadershipChange}. None may wait for the group.
 */
public interface ReplicatedState {
  /** Applies a committed command. An exception terminates the replica. */
  byte[] apply(byte[] command);

  byte[] createSnapshot();

  /** Replaces the whole state. It can be called at any time, on a replica that lags. */
  void restoreSnapshot(byte[] snapshot);

  /**
   * Returns the payloads that applied commands named and that are still needed. The replica keeps
   * them, and fetches those that it lacks.
   */
  Set<BlobId> getPayloadsInUse();

  /**
   * Returns the uploads that are expected but may not exist anywhere yet. The replica keeps what it
   * has of them, and fetches nothing.
   */
  default Set<BlobId> getPayloadsReserved() {
    return Set.of();
  }

  /** Returns further payloads in use. It is called once, and the state updates the result. */
  default PayloadArchive getArchive() {
    return new PayloadArchive();
  }

  /** Reports that {@link ReplicaGroup#isLeader} or {@link ReplicaGroup#isReady} has changed. */
  void handleLeadershipChange();
}
