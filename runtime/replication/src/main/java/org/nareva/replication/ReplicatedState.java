package org.nareva.replication;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Set;
import org.nareva.storage.BlobId;

/**
 * The deterministic state machine that a {@link ReplicaGroup} replicates. The group never calls two
 * of these methods at once, except those from {@link #handleLeadershipChange} on. None may wait for
 * the group.
 */
public interface ReplicatedState {
  /** Applies a committed command. An exception terminates the replica. */
  byte[] apply(byte[] command);

  void writeSnapshot(OutputStream output) throws IOException;

  /** Replaces the whole state. It can be called at any time, on a replica that lags. */
  void restoreSnapshot(InputStream input) throws IOException;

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

  /**
   * Returns how long a follower waits before it fetches a payload in use. Until then only a
   * majority may have it. The archive's payloads are fetched at once.
   */
  default Duration getBackgroundCopyDelay() {
    return Duration.ofMinutes(1);
  }

  /** Returns further payloads in use. The state updates the result, which is always the same. */
  default PayloadArchive getArchive() {
    return PayloadArchive.of(Set.of());
  }

  /**
   * Returns whether the state may still learn of lost commands. Until then the replica keeps the
   * payloads that it had at its start, which may be their last copies. It must not block.
   */
  default boolean mayRecoverCommands() {
    return false;
  }

  /**
   * Follows every change of the term, {@link ReplicaGroup#isLeader} or {@link
   * ReplicaGroup#isReady}.
   */
  void handleLeadershipChange();

  /**
   * Returns whether the leader may slow its heartbeats from 200 ms to 1.5 s, once the log has not
   * grown for 2 s. The next proposal speeds them up again. This and the following must not block.
   */
  default boolean isIdle() {
    return false;
  }

  /** Returns whether a follower is told of a commit at once, or only with the next heartbeat. */
  default boolean announcesCommits() {
    return true;
  }

  /**
   * Returns a few bytes of soft state for the followers, or none. The leader calls it for each of
   * them with every heartbeat or append, at most every 100 ms.
   */
  default byte[] createHeartbeatAttachment() {
    return new byte[0];
  }

  /** Receives the current leader's attachment. Some are lost, and they can arrive out of order. */
  default void handleHeartbeatAttachment(byte[] attachment) {}
}
