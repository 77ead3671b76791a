package org.nareva.replication.payloads;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nareva.replication.PayloadArchive;
import org.nareva.replication.ReplicatedState;
import org.nareva.replication.Voters;
import org.nareva.replication.consensus.StateAdapter;
import org.nareva.replication.consensus.StateAdapter.PayloadUsage;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerNetwork;
import org.nareva.storage.BlobId;

/**
 * The payloads that the applied state uses and that this disk lacks. Snapshots and committed
 * entries arrive without them, and files can be damaged.
 */
public final class PayloadBacklog {
  static final int MAX_PARALLEL_FETCHES = 8;

  /** Bounds the work of one check. A pass over a larger archive takes several. */
  private static final int MAX_ARCHIVE_CHECKS = 64;

  /** Bounds the archived payloads that are fetched at once, or remembered as missing. */
  private static final int BATCH_SIZE = 1024;

  private final BlobStore store;
  private final PeerNetwork network;
  private final Supplier<Voters> voters;
  private final StateAdapter state;
  final PayloadArchive archive;
  private final Duration copyDelay;

  /** When a follower fetches each missing payload, in {@link System#nanoTime}. */
  private final Map<BlobId, Long> missing = new LinkedHashMap<>();

  /** The missing payloads that this disk has had, or may have had before its start. */
  private final Set<BlobId> damaged = ConcurrentHashMap.newKeySet();

  /** Whether the archive may have absent payloads that no fetch has tried. */
  private final AtomicBoolean needsScan = new AtomicBoolean();

  /** The scans that {@code needsScan} has caused, and that have not ended. */
  private final AtomicInteger scanCount = new AtomicInteger();

  private Iterator<BlobId> checkCursor = Collections.emptyIterator();
  private PayloadUsage usage = new PayloadUsage(Long.MIN_VALUE, Set.of(), Set.of());
  private volatile long fetchedIndex = Long.MIN_VALUE;

  public PayloadBacklog(
      BlobStore store,
      PeerNetwork network,
      Supplier<Voters> voters,
      StateAdapter state,
      ReplicatedState application) {
    archive = application.getArchive();
    copyDelay = application.getBackgroundCopyDelay();
    this.store = store;
    this.network = network;
    this.voters = voters;
    this.state = state;
  }

  /** Returns what the applied state needs. Only payloads that are newly in use are looked up. */
  synchronized PayloadUsage refreshUsage() {
    if (usage.appliedIndex() != state.getAppliedIndex()) {
      Set<BlobId> known = usage.inUse();
      usage = state.getPayloadUsage();
      PayloadArchive.Changes changes = archive.drainChanges();
      if (!changes.isComplete()) {
        needsScan.set(true);
        store.needsSweep.set(true);
      }
      List<BlobId> changedIds = new ArrayList<>(changes.ids());
      store.acquirePins(changedIds.stream().filter(id -> !archive.contains(id)).toList()).close();
      usage.inUse().stream().filter(id -> !known.contains(id)).forEach(changedIds::add);
      for (BlobId id : changedIds) {
        if (isInUse(id)) {
          store.endLease(id);
          if (store.contains(id)) {
            continue;
          }
          if (hasRoomFor(id)) {
            missing.put(id, System.nanoTime() + (archive.isRequired(id) ? 0 : copyDelay.toNanos()));
          } else {
            needsScan.set(true);
          }
        }
      }
    }
    return usage;
  }

  private synchronized boolean hasRoomFor(BlobId id) {
    return usage.inUse().contains(id) || missing.size() < usage.inUse().size() + BATCH_SIZE;
  }

  private synchronized boolean isInUse(BlobId id) {
    return usage.inUse().contains(id) || archive.isRequired(id);
  }

  /** Returns the missing payloads in use, and a bounded number of the archive's. */
  public synchronized List<BlobId> findMissing() {
    var _ = refreshUsage();
    missing.keySet().removeIf(id -> !isInUse(id) || store.contains(id));
    damaged.retainAll(missing.keySet());
    return List.copyOf(missing.keySet());
  }

  /** Returns the missing payloads that a follower should fetch now. */
  synchronized List<BlobId> findOverdue() {
    long now = System.nanoTime();
    return findMissing().stream()
        .filter(id -> damaged.contains(id) || now - missing.getOrDefault(id, now) >= 0)
        .toList();
  }

  /** Returns whether this disk has every payload for which a leader may have counted it. */
  public boolean hasAllPayloads() {
    for (BlobId id : selectPayloadsToCheck()) {
      if (!store.contains(id)) {
        addDamaged(id);
      }
    }
    return findMissing().stream().noneMatch(damaged::contains);
  }

  public boolean hasWholeArchive() {
    var _ = refreshUsage();
    return !needsScan.get()
        && scanCount.get() == 0
        && findMissing().stream().noneMatch(archive::isRequired);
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
    if (isInUse(id) && hasRoomFor(id) && missing.putIfAbsent(id, System.nanoTime()) == null) {
      damaged.add(id);
    }
  }

  /** Returns whether {@link #fetchAtStart} has succeeded for the current applied state. */
  public boolean isFetched() {
    return fetchedIndex == state.getAppliedIndex();
  }

  /** Fetches every missing payload and {@code pushedIds}, and returns those still missing. */
  List<BlobId> fetchAtStart(Set<BlobId> pushedIds) throws IOException, InterruptedException {
    long appliedIndex = state.getAppliedIndex();
    List<BlobId> ids = findMissing();
    damaged.addAll(ids);
    if (fetchedIndex == Long.MIN_VALUE
        && Iterators.any(
            Iterators.limit(archive.iterateIds(), MAX_ARCHIVE_CHECKS), this::isAbsent)) {
      needsScan.set(true); // The directory may have been emptied.
    }
    fetchPayloads(
        Stream.concat(ids.stream(), pushedIds.stream()).toList(), pushedIds, MAX_PARALLEL_FETCHES);
    fetchArchiveIfChanged(MAX_PARALLEL_FETCHES);
    fetchedIndex = appliedIndex;
    return findMissing().stream().filter(damaged::contains).toList();
  }

  private boolean isAbsent(BlobId id) {
    return !store.contains(id) && archive.isRequired(id);
  }

  /** Calls {@link #fetchArchive} if {@link #findMissing} has omitted payloads. */
  void fetchArchiveIfChanged(int parallelism) throws IOException, InterruptedException {
    if (!needsScan.get()) {
      return;
    }
    scanCount.incrementAndGet();
    try {
      needsScan.set(false);
      fetchArchive(parallelism);
    } catch (IOException | RuntimeException e) {
      needsScan.set(true);
      throw e;
    } finally {
      scanCount.decrementAndGet();
    }
  }

  /** Checks the whole archive, and fetches what this disk lacks as {@link #fetchPayloads} does. */
  void fetchArchive(int parallelism) throws IOException, InterruptedException {
    Iterator<BlobId> absentIds = Iterators.filter(archive.iterateIds(), this::isAbsent);
    for (var batches = Iterators.partition(absentIds, BATCH_SIZE); batches.hasNext(); ) {
      List<BlobId> ids = batches.next();
      fetchPayloads(ids, Set.of(), parallelism);
      ids.stream().filter(id -> !store.contains(id)).forEach(this::addDamaged);
      store.releaseArchived(archive);
    }
  }

  /**
   * Fetches each of {@code payloadIds} that is still in use or pushed, and that an answering peer
   * has. It needs no leader, and does not wait for the others, so it cannot block an election
   * forever.
   *
   * @throws IOException if a fetch fails, or if this replica and the answering peers are a minority
   */
  void fetchPayloads(List<BlobId> payloadIds, Set<BlobId> pushedIds, int parallelism)
      throws IOException, InterruptedException {
    List<BlobId> ids = new ArrayList<>(payloadIds);
    Collections.shuffle(ids); // A fetch that always fails must not hold up the same others.
    if (!ids.isEmpty()) {
      List<PeerClient> peers = network.getPeers();
      List<PeerClient> sources = PayloadFetcher.findAnsweringPeers(ids.getFirst(), peers);
      fetchAll(ids, pushedIds, sources, parallelism);
      // The voters of an old disk may have left the group.
      if (sources.size() < peers.size() && !voters.get().isMajorityWith(sources.stream())) {
        throw new IOException(ids.size() + " payloads were missing, and no majority answers");
      }
    }
  }

  private void fetchAll(
      List<BlobId> ids, Set<BlobId> pushedIds, List<PeerClient> sources, int parallelism)
      throws IOException, InterruptedException {
    Deque<Future<Boolean>> fetches = new ArrayDeque<>();
    try {
      for (BlobId id : ids) {
        var _ = refreshUsage();
        if (isInUse(id) || pushedIds.contains(id)) {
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
