package org.nareva.replication.payloads;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.nareva.replication.PayloadArchive;
import org.nareva.replication.consensus.StateAdapter;
import org.nareva.replication.consensus.StateAdapter.PayloadUsage;
import org.nareva.replication.peers.PeerClient;
import org.nareva.storage.BlobId;

/**
 * The payloads that the applied state uses and that this disk lacks. Snapshots and committed
 * entries arrive without them, and files can be damaged.
 */
public final class PayloadBacklog {
  /** Bounds the work of one check. A pass over a larger archive takes several. */
  private static final int MAX_ARCHIVE_CHECKS = 64;

  private final BlobStore store;
  private final List<PeerClient> peers;
  private final int majority;
  private final StateAdapter state;
  final PayloadArchive archive;
  private final Set<BlobId> missing = new LinkedHashSet<>();

  /** The missing payloads that this disk has had. */
  private final Set<BlobId> damaged = ConcurrentHashMap.newKeySet();

  private Iterator<BlobId> checkCursor = Collections.emptyIterator();
  private PayloadUsage usage = new PayloadUsage(Long.MIN_VALUE, Set.of(), Set.of());
  private volatile long fetchedIndex = Long.MIN_VALUE;
  private volatile boolean wasEmpty;

  public PayloadBacklog(
      BlobStore store,
      List<PeerClient> peers,
      int majority,
      StateAdapter state,
      PayloadArchive archive) {
    this.archive = archive;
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
      List<BlobId> changedIds = archive.drainChanges();
      store.acquirePins(changedIds.stream().filter(id -> !archive.contains(id)).toList()).close();
      usage.inUse().stream().filter(id -> !known.contains(id)).forEach(changedIds::add);
      changedIds.stream().filter(id -> isInUse(id) && !store.contains(id)).forEach(missing::add);
    }
    return usage;
  }

  private synchronized boolean isInUse(BlobId id) {
    return usage.inUse().contains(id) || archive.isRequired(id);
  }

  public synchronized List<BlobId> findMissing() {
    var _ = refreshUsage();
    missing.removeIf(id -> !isInUse(id) || store.contains(id));
    damaged.retainAll(missing);
    return List.copyOf(missing);
  }

  /** Returns whether the backlog has been empty once, and no payload that arrived is gone. */
  public boolean hasAllPayloads() {
    for (BlobId id : selectPayloadsToCheck()) {
      if (!store.contains(id)) {
        addDamaged(id);
      }
    }
    if (findMissing().isEmpty()) {
      wasEmpty = true;
    }
    return wasEmpty && damaged.isEmpty();
  }

  /** Returns the payloads in use, with only the next few of the archive. */
  synchronized List<BlobId> selectPayloadsToCheck() {
    List<BlobId> ids = new ArrayList<>(refreshUsage().inUse());
    if (!checkCursor.hasNext()) {
      checkCursor = archive.iterateIds();
    }
    for (int count = 0; count < MAX_ARCHIVE_CHECKS && checkCursor.hasNext(); count++) {
      ids.add(checkCursor.next());
    }
    return ids;
  }

  synchronized void addDamaged(BlobId id) {
    var _ = refreshUsage();
    if (isInUse(id) && missing.add(id)) {
      damaged.add(id);
    }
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
    return ids.stream().filter(id -> isInUse(id) && !store.contains(id)).count();
  }

  private void fetchAll(List<BlobId> ids, List<PeerClient> sources, int parallelism)
      throws IOException, InterruptedException {
    Deque<Future<Boolean>> fetches = new ArrayDeque<>();
    try {
      for (BlobId id : ids) {
        var _ = refreshUsage();
        if (isInUse(id)) {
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
