package org.nareva.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.nareva.storage.BlobId;

/**
 * One replica of a Raft group. Its futures complete within a bounded time; they fail with {@link
 * NotLeaderException}, or with an {@link IOException} for storage.
 */
public interface ReplicaGroup extends AutoCloseable {
  /** Locks the data directory and starts listening. Does not wait for the peers. */
  static ReplicaGroup start(GroupConfig config, ReplicatedState state) throws IOException {
    return RaftReplica.open(config, state);
  }

  /**
   * Makes {@code payloads} durable on a majority, commits {@code command}, and completes with the
   * result of {@link ReplicatedState#apply}. Leader only. Concurrent proposals commit in any order.
   */
  CompletableFuture<byte[]> propose(byte[] command, List<BlobId> payloads);

  /** Completes once the local state reflects every commit before this call. Any replica. */
  CompletableFuture<Void> awaitLinearizable();

  /** Returns whether this replica leads, has applied earlier terms, and has a live quorum. */
  boolean isLeader();

  /**
   * Returns the time since a majority last confirmed this replica as its leader, up to 1 minute.
   */
  Duration getQuorumAge();

  /** Returns the leader that this replica last heard from, or empty during an election. */
  Optional<String> findLeaderId();

  /** Makes {@code peerId} the leader, if this replica leads. Does not wait, and needs no disk. */
  void transferLeadership(String peerId);

  /**
   * Returns whether this replica has applied its start-up fence's mark and fetched its payloads.
   */
  boolean isReady();

  /** Returns whether this replica is ready, but neither leads nor has heard a leader in 5 s. */
  boolean isIsolated();

  /**
   * Returns whether this replica is ready, a voter and a whole copy. It becomes ready without
   * payloads that no reachable peer has. New payloads that are still on their way here do not
   * count.
   */
  boolean hasAllPayloads();

  /**
   * Returns whether it also has each required payload of the archive that only its peers stored.
   */
  boolean hasWholeArchive();

  /**
   * Returns why this replica does not join its group, with the operator's remedy: its disk, or a
   * peer's, is from another history. It then stays unready, and its peers can still read its files.
   */
  Optional<String> findRefusal();

  /** Returns why this starting replica has no leader although its peers answer, with the remedy. */
  Optional<String> findWaitCause();

  /** Returns the voters of this replica's log, which the leader changes to the listed replicas. */
  Voters getVoters();

  Watermarks getWatermarks();

  HealthProbes getHealthProbes();

  long getTerm();

  long getAppliedIndex();

  Payloads getPayloads();

  /**
   * Completes when the replica stops: normally after {@link #close}, and exceptionally after a
   * failure that needs a restart, such as a failed log write. The process should then exit with a
   * non-zero status.
   */
  CompletableFuture<Void> getTermination();

  @Override
  void close();
}
