package org.nareva.replication.payloads;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.nareva.replication.Payloads;
import org.nareva.replication.consensus.EntryFormat;
import org.nareva.replication.consensus.StateAdapter.PayloadUsage;
import org.nareva.storage.BlobId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Background work on a replica that has caught up: deleting unused payloads, repairing damaged
 * ones, and rehashing stored ones. Each step has its own thread.
 */
public final class PayloadMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadMaintenance.class);
  private static final Duration FALLBACK_RETRY_DELAY = Duration.ofSeconds(5);

  /** A pass over 2,000 full-size versions takes 9 hours. */
  private static final long SCRUB_BYTES_PER_SECOND = 512 << 10;

  /** Limits the rate of small files. */
  private static final long MIN_SCRUB_SIZE = 64 << 10;

  private static final Duration SCRUB_PASS_INTERVAL = Duration.ofMinutes(10);

  private final BlobStore store;
  private final Payloads payloads;
  private final PayloadBacklog backlog;
  private final RaftLog log;
  private long nextFallbackNanos = System.nanoTime();

  public PayloadMaintenance(
      BlobStore store, Payloads payloads, PayloadBacklog backlog, RaftLog log) {
    this.store = store;
    this.payloads = payloads;
    this.backlog = backlog;
    this.log = log;
  }

  /**
   * Whoever appends an entry pins its payloads until it is in the log. So each entry's payloads are
   * pinned after {@code startNanos}, or found in the log, or reflected in {@code usage}.
   */
  public void deleteUnused() throws IOException {
    long startNanos = System.nanoTime();
    PayloadUsage usage = backlog.refreshUsage();
    Set<BlobId> needed = new HashSet<>(usage.inUse());
    // A restart resets the commit index to the last one in the fsynced log. As a leader, this
    // replica would then have to supply the payloads of every later entry.
    long durableCommitIndex = log.getSnapshotIndex();
    for (long index = log.getNextIndex() - 1;
        index > Math.min(usage.appliedIndex(), durableCommitIndex);
        index--) {
      LogEntryProto entry = log.get(index);
      if (entry == null) {
        return; // The log was truncated or purged during the scan.
      }
      needed.addAll(EntryFormat.readPayloads(entry));
      if (entry.hasMetadataEntry() && index <= log.getFlushIndex()) {
        durableCommitIndex =
            Math.max(durableCommitIndex, entry.getMetadataEntry().getCommitIndex());
      }
    }
    store.deleteUnused(backlog.archive, needed, usage.reserved(), startNanos);
  }

  /** Obtains every missing payload, whether it never arrived, disappeared or is corrupt. */
  public void repairPayloads(int parallelism) throws IOException, InterruptedException {
    for (BlobId id : backlog.selectPayloadsToCheck()) {
      verifyPayload(id, /* rehash= */ false);
    }
    if (backlog.fetchMissing(parallelism) == 0 || System.nanoTime() - nextFallbackNanos < 0) {
      return;
    }
    for (BlobId id : backlog.findMissing()) {
      try {
        var _ = payloads.getFile(id);
      } catch (IOException e) {
        LOGGER.debug("cannot repair {} yet", id, e);
      }
    }
    nextFallbackNanos = System.nanoTime() + FALLBACK_RETRY_DELAY.toNanos();
  }

  /** Rehashes every payload in use once, at a limited rate, and sleeps until the next pass. */
  public void scrubPayloads() throws IOException, InterruptedException {
    List<BlobId> ids = new ArrayList<>(backlog.refreshUsage().inUse());
    backlog.archive.iterateIds().forEachRemaining(ids::add);
    Collections.shuffle(ids); // Restarts must not leave the same files unchecked.
    for (BlobId id : ids) {
      verifyPayload(id, /* rehash= */ true);
      Thread.sleep(Math.max(id.size(), MIN_SCRUB_SIZE) * 1000 / SCRUB_BYTES_PER_SECOND);
    }
    Thread.sleep(SCRUB_PASS_INTERVAL);
  }

  private void verifyPayload(BlobId id, boolean rehash) throws IOException {
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      Blob blob = pin.getBlob();
      // Files from before this start are left to the scrub, which limits its rate.
      if ((rehash || blob.isVerified() || !store.contains(id)) && !blob.verify(rehash)) {
        backlog.addDamaged(id);
      }
    }
  }
}
