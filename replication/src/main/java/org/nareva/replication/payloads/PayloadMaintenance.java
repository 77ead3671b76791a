package org.nareva.replication.payloads;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.nareva.replication.consensus.EntryFormat;
import org.nareva.replication.consensus.StateAdapter.PayloadUsage;
import org.nareva.replication.peers.PeerClient;
import org.nareva.storage.BlobId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Background work on a replica that has caught up: deleting unused payloads, repairing damaged
 * ones, and rehashing stored ones. Each step has its own thread.
 */
public final class PayloadMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadMaintenance.class);
  private static final int MAX_CHECKS_PER_STEP = 500;
  private static final long SCRUB_BYTES_PER_SECOND = 4 << 20;
  private static final Duration SCRUB_PASS_INTERVAL = Duration.ofMinutes(10);

  private final BlobStore store;
  private final List<PeerClient> peers;
  private final PayloadBacklog backlog;
  private final RaftLog log;

  private Iterator<BlobId> checkCursor = Collections.emptyIterator();

  public PayloadMaintenance(
      BlobStore store, List<PeerClient> peers, PayloadBacklog backlog, RaftLog log) {
    this.store = store;
    this.peers = peers;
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
    store.deleteUnused(needed, usage.reserved(), startNanos);
  }

  /** Fetches the payloads in use whose files have disappeared, or have changed and are corrupt. */
  public void repairPayloads() {
    if (!checkCursor.hasNext()) {
      checkCursor = backlog.refreshUsage().inUse().iterator();
    }
    for (int count = 0; count < MAX_CHECKS_PER_STEP && checkCursor.hasNext(); count++) {
      BlobId id = checkCursor.next();
      if (Thread.currentThread().isInterrupted()
          || !backlog.refreshUsage().inUse().contains(id)
          || backlog.isMissing(id)) {
        continue;
      }
      try (BlobStore.Pin pin = store.acquirePin(id)) {
        // Files from before this start are left to the scrub, which limits its rate.
        if (pin.getBlob().isVerified() || !store.contains(id)) {
          PayloadFetcher.ensureComplete(pin.getBlob(), peers);
        }
      } catch (IOException e) {
        LOGGER.debug("cannot fetch {} yet", id, e);
      }
    }
  }

  /** Rehashes every payload in use once, at a limited rate, and sleeps until the next pass. */
  public void scrubPayloads() throws IOException, InterruptedException {
    List<BlobId> ids = List.copyOf(backlog.refreshUsage().inUse());
    for (BlobId id : ids) {
      Thread.sleep(id.size() * 1000 / SCRUB_BYTES_PER_SECOND);
      try (BlobStore.Pin pin = store.acquirePin(id)) {
        pin.getBlob().verify(true);
      }
    }
    Thread.sleep(SCRUB_PASS_INTERVAL);
  }
}
