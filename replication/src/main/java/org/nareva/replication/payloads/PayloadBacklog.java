package org.nareva.replication.payloads;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.nareva.replication.consensus.StateAdapter;
import org.nareva.replication.consensus.StateAdapter.PayloadUsage;
import org.nareva.replication.peers.PeerClient;
import org.nareva.storage.BlobId;

/**
 * The payloads that the applied state uses and that have not reached this disk. Snapshots and
 * committed entries arrive without them.
 */
public final class PayloadBacklog {
  private final BlobStore store;
  private final List<PeerClient> peers;
  private final int majority;
  private final StateAdapter state;
  private final Set<BlobId> missing = ConcurrentHashMap.newKeySet();
  private PayloadUsage usage = new PayloadUsage(Long.MIN_VALUE, Set.of(), Set.of());
  private volatile long fetchedIndex = Long.MIN_VALUE;
  private volatile boolean wasEmpty;

  public PayloadBacklog(BlobStore store, List<PeerClient> peers, int majority, StateAdapter state) {
    this.store = store;
    this.peers = peers;
    this.majority = majority;
    this.state = state;
  }

  /** Returns what the applied state needs. Only payloads that are newly in use are looked up. */
  synchronized PayloadUsage refreshUsage() {
    if (usage.appliedIndex() != state.getAppliedIndex()) {
      Set<BlobId> known = usage.inUse();
      usage = state.getPayloadUsage();
      missing.retainAll(usage.inUse());
      usage.inUse().stream()
          .filter(id -> !known.contains(id) && !store.contains(id))
          .forEach(missing::add);
    }
    return usage;
  }

  public List<BlobId> findMissing() {
    var _ = refreshUsage();
    missing.removeIf(store::contains);
    return List.copyOf(missing);
  }

  boolean isMissing(BlobId id) {
    return missing.contains(id);
  }

  /** Returns whether the backlog has been empty once, and no payload that arrived is gone. */
  public boolean hasAllPayloads() {
    if (!wasEmpty && findMissing().isEmpty()) {
      wasEmpty = true;
    }
    return wasEmpty
        && refreshUsage().inUse().stream().allMatch(id -> store.contains(id) || !isExpected(id));
  }

  private synchronized boolean isExpected(BlobId id) {
    return refreshUsage().inUse().contains(id) && !isMissing(id);
  }

  /** Returns whether {@link #fetchMissing} has succeeded for the current applied state. */
  public boolean isFetched() {
    return fetchedIndex == state.getAppliedIndex();
  }

  /**
   * Fetches each missing payload that an answering peer has. It needs no leader, and does not wait
   * for a payload that none of them has, so it cannot block an election forever.
   *
   * @return the number of payloads that no answering peer has
   * @throws IOException if a fetch fails, or if this replica and the answering peers are a minority
   */
  public long fetchMissing(int parallelism) throws IOException, InterruptedException {
    long appliedIndex = state.getAppliedIndex();
    List<BlobId> ids = new ArrayList<>(findMissing());
    Collections.shuffle(ids); // A fetch that always fails must not hold up the same others.
    if (!ids.isEmpty()) {
      List<PeerClient> sources = PayloadFetcher.findAnsweringPeers(ids.getFirst(), peers);
      fetchAll(ids, sources, parallelism);
      if (sources.size() < majority - 1) {
        throw new IOException(ids.size() + " payloads were missing, and no majority answers");
      }
    }
    fetchedIndex = appliedIndex;
    return ids.stream().filter(id -> isMissing(id) && !store.contains(id)).count();
  }

  private void fetchAll(List<BlobId> ids, List<PeerClient> sources, int parallelism)
      throws IOException, InterruptedException {
    Deque<Future<Boolean>> fetches = new ArrayDeque<>();
    try {
      for (BlobId id : ids) {
        if (refreshUsage().inUse().contains(id)) {
          fetches.add(PayloadFetcher.startFetch(store, id, sources));
        }
        if (fetches.size() == parallelism) {
          fetches.remove().get();
        }
      }
      for (Future<Boolean> fetch : fetches) {
        fetch.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }
}
