package org.nareva.replication.payloads;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.nareva.replication.Futures;
import org.nareva.replication.Payloads;
import org.nareva.replication.consensus.RaftNode;
import org.nareva.replication.consensus.StateAdapter.PayloadUsage;
import org.nareva.storage.BlobId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's background work on its payloads. Each {@code run} method needs its own thread, and
 * ends only by an interrupt.
 */
public final class PayloadMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadMaintenance.class);
  private static final Duration CATCH_UP_INTERVAL = Duration.ofMillis(100);
  private static final Duration RECYCLING_INTERVAL = Duration.ofMillis(500);
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(2);
  private static final Duration FALLBACK_RETRY_DELAY = Duration.ofSeconds(5);

  /** 2,000 full-size versions need 4.5 MiB/s. */
  private static final Duration SCRUB_PASS_DURATION = Duration.ofHours(1);

  private static final long MIN_SCRUB_BYTES_PER_SECOND = 512 << 10;
  private static final long MAX_SCRUB_BYTES_PER_SECOND = 16 << 20;

  /** Limits the rate of small files. */
  private static final long MIN_SCRUB_SIZE = 64 << 10;

  private static final Duration SCRUB_PASS_INTERVAL = Duration.ofMinutes(10);

  private final String selfId;
  private final BlobStore store;
  private final Payloads payloads;
  private final PayloadBacklog backlog;
  private final PushBarrier barrier;
  private final RaftNode node;
  private final BooleanSupplier keepsInitialPayloads;
  private final Lock fetchAllLock = new ReentrantLock();
  private long nextFallbackNanos = System.nanoTime();

  public PayloadMaintenance(
      String selfId,
      BlobStore store,
      Payloads payloads,
      PayloadBacklog backlog,
      PushBarrier barrier,
      RaftNode node,
      BooleanSupplier keepsInitialPayloads) {
    this.keepsInitialPayloads = keepsInitialPayloads;
    this.selfId = selfId;
    this.store = store;
    this.payloads = payloads;
    this.backlog = backlog;
    this.barrier = barrier;
    this.node = node;
  }

  @FunctionalInterface
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  /** Makes the replica ready, and then repairs its payloads. */
  public void runRepair() throws InterruptedException {
    while (!node.isReady()) {
      Thread.sleep(
          tryStep("catch-up", this::catchUp) ? CATCH_UP_INTERVAL : STEP_INTERVAL.dividedBy(2));
    }
    repeatStep("repair", this::repairPayloads);
  }

  /** Starts before the replica is ready, so that a full disk can free space for the catch-up. */
  public void runDeletion() throws InterruptedException {
    while (true) {
      // The next round's uploads may start within a second of this round's end.
      Thread.sleep(store.hasRecyclablePayloads() ? RECYCLING_INTERVAL : STEP_INTERVAL);
      if (node.hasAppliedMark()) {
        var _ = tryStep("deletion", this::deleteUnused);
        var _ = tryStep("sweep", this::sweepDirectory);
        var _ = tryStep("quarantine", this::endQuarantine);
      } else {
        store.releaseArchived(backlog.archive);
      }
    }
  }

  public void runScrub() throws InterruptedException {
    repeatStep("scrub", this::scrubPayloads);
  }

  private void repeatStep(String name, Step step) throws InterruptedException {
    while (true) {
      Thread.sleep(STEP_INTERVAL);
      if (node.isReady()) {
        var _ = tryStep(name, step);
      }
    }
  }

  private boolean tryStep(String name, Step step) throws InterruptedException {
    try {
      step.run();
      return true;
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("{}: payload {} failed: {}", selfId, name, e.toString());
      return false;
    }
  }

  /** Fetches without a leader too, since an election may need this replica's vote first. */
  private void catchUp() throws IOException, InterruptedException {
    Optional<Set<BlobId>> pushedIds =
        node.hasAppliedMark() ? barrier.awaitPushes() : Optional.empty();
    int absentCount = backlog.fetchAtStart(pushedIds.orElse(Set.of())).size();
    if (pushedIds.isPresent()) {
      if (absentCount > 0) {
        LOGGER.warn("{}: {} payloads in use are on no answering peer", selfId, absentCount);
      }
      node.markReady();
    }
  }

  /**
   * Fetches every payload for which the leader may have counted a majority so far, before a change
   * of the voters. A call during another fails, so that a leader's retries do not accumulate.
   */
  public void fetchAllPayloads() throws IOException {
    Futures.runLocked(
        fetchAllLock,
        Duration.ZERO,
        () -> {
          Set<BlobId> pushedIds =
              (node.isReady() ? barrier.awaitPushes() : Optional.<Set<BlobId>>empty())
                  .orElseThrow(() -> new IOException(selfId + " has not caught up with the log"));
          List<BlobId> ids = new ArrayList<>(backlog.findMissing());
          if (!node.isLeader()) {
            ids.addAll(pushedIds);
          }
          try {
            backlog.fetchPayloads(ids, pushedIds, PayloadBacklog.MAX_PARALLEL_FETCHES);
            backlog.fetchArchive(PayloadBacklog.MAX_PARALLEL_FETCHES);
          } catch (InterruptedException e) {
            throw Futures.restoreInterrupt(e);
          }
          return ids;
        });
  }

  /** A push that starts after the barrier pins its payload after {@code startNanos}. */
  private void deleteUnused() throws IOException {
    long startNanos = System.nanoTime();
    if (findUnused(startNanos).isEmpty()) {
      return;
    }
    Optional<Set<BlobId>> pushedIds = barrier.awaitPushes();
    if (pushedIds.isPresent()) {
      for (BlobId id : findUnused(startNanos)) {
        if (!pushedIds.get().contains(id)) {
          store.deleteIfIdle(id, startNanos);
        }
      }
    }
  }

  private void endQuarantine() throws IOException {
    if (!keepsInitialPayloads.getAsBoolean()) {
      Set<BlobId> inUse = backlog.refreshUsage().inUse();
      store.endQuarantine(id -> inUse.contains(id) || backlog.archive.contains(id));
    }
  }

  /** Deletes the unused files that have no slot. It stops at a batch that must stay for now. */
  private void sweepDirectory() throws IOException {
    if (store.hasStartLease()
        || keepsInitialPayloads.getAsBoolean()
        || !store.needsSweep.getAndSet(false)) {
      return;
    }
    boolean isComplete = false;
    try {
      List<BlobId> batch = new ArrayList<>();
      isComplete =
          store.visitPayloads(
                  id -> {
                    batch.add(id);
                    return batch.size() < BlobStore.MAX_IDLE_SLOT_COUNT || sweepBatch(batch);
                  })
              && sweepBatch(batch);
    } finally {
      store.needsSweep.compareAndSet(false, !isComplete);
    }
  }

  private boolean sweepBatch(List<BlobId> batch) throws IOException {
    PayloadUsage usage = backlog.refreshUsage();
    batch.removeIf(id -> usage.inUse().contains(id) || backlog.archive.contains(id));
    store.acquirePins(batch).close();
    batch.clear();
    deleteUnused();
    return findUnused(System.nanoTime()).size() < BlobStore.MAX_IDLE_SLOT_COUNT;
  }

  private List<BlobId> findUnused(long sinceNanos) {
    // Read first, so that the usage includes every recovered command.
    boolean keepsInitial = keepsInitialPayloads.getAsBoolean();
    PayloadUsage usage = backlog.refreshUsage();
    return store.findUnused(backlog.archive, usage.inUse(), usage.reserved(), sinceNanos).stream()
        .filter(id -> !keepsInitial || !store.isInitial(id))
        .toList();
  }

  /** Obtains every missing payload, whether it never arrived, disappeared or is corrupt. */
  private void repairPayloads() throws IOException, InterruptedException {
    for (BlobId id : backlog.selectPayloadsToCheck()) {
      verifyPayload(id, /* rehash= */ false);
    }
    // A follower's backlog delays no commit, so it leaves the bandwidth to the pushes.
    boolean isLeader = node.isLeader();
    List<BlobId> ids = isLeader ? backlog.findMissing() : backlog.findOverdue();
    int parallelism = isLeader ? PayloadBacklog.MAX_PARALLEL_FETCHES : 1;
    backlog.fetchPayloads(ids, Set.of(), parallelism);
    backlog.fetchArchiveIfChanged(parallelism);
    List<BlobId> absentIds =
        backlog.findMissing().stream().filter(Set.copyOf(ids)::contains).toList();
    if (absentIds.isEmpty() || System.nanoTime() - nextFallbackNanos < 0) {
      return;
    }
    for (BlobId id : absentIds) {
      try {
        var _ = payloads.getFile(id);
      } catch (IOException e) {
        LOGGER.debug("cannot repair {} yet", id, e);
      }
    }
    nextFallbackNanos = System.nanoTime() + FALLBACK_RETRY_DELAY.toNanos();
  }

  /** Rehashes every payload in use once, at a limited rate, and sleeps until the next pass. */
  private void scrubPayloads() throws IOException, InterruptedException {
    // The archive's order is random, so restarts do not leave the same files unchecked.
    Iterable<BlobId> ids =
        Iterables.concat(backlog.refreshUsage().inUse(), backlog.archive::iterateIds);
    long bytesPerSecond = computeScrubRate(ids);
    for (BlobId id : ids) {
      if (backlog.refreshUsage().inUse().contains(id) || backlog.archive.contains(id)) {
        verifyPayload(id, /* rehash= */ true);
        Thread.sleep(computeScrubDelay(id, bytesPerSecond));
      }
    }
    Thread.sleep(SCRUB_PASS_INTERVAL);
  }

  /** Returns the bytes per second of a pass over {@code ids}. */
  static long computeScrubRate(Iterable<BlobId> ids) {
    long totalSize = Streams.stream(ids).mapToLong(PayloadMaintenance::getScrubSize).sum();
    return Math.clamp(
        totalSize / SCRUB_PASS_DURATION.toSeconds(),
        MIN_SCRUB_BYTES_PER_SECOND,
        MAX_SCRUB_BYTES_PER_SECOND);
  }

  static Duration computeScrubDelay(BlobId id, long bytesPerSecond) {
    return Duration.ofMillis(getScrubSize(id) * 1000 / bytesPerSecond);
  }

  private static long getScrubSize(BlobId id) {
    return Math.max(id.size(), MIN_SCRUB_SIZE);
  }

  private void verifyPayload(BlobId id, boolean rehash) throws IOException {
    // Files from before this start are left to the scrub, which limits its rate.
    if (rehash || store.isVerified(id) || !store.contains(id)) {
      try (BlobStore.Pin pin = store.acquirePin(id)) {
        if (!pin.getBlob().verify(rehash)) {
          backlog.addDamaged(id);
        }
      }
    }
  }
}
