package org.nareva.replication.payloads;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.nareva.replication.consensus.EntryFormat;
import org.nareva.replication.peers.PeerClient;
import org.nareva.storage.BlobId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how many entries of an append a follower may acknowledge. It never waits for a payload.
 *
 * <p>An acknowledgement of an uncommitted entry counts as a copy of its payloads, so they must be
 * fsynced here. A committed entry already has its majority; {@link PayloadBacklog} fetches its
 * payloads later. Not thread-safe.
 */
public final class AppendAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(AppendAdmission.class);

  /** Within this time, the payload usually arrives or other replicas commit the entry. */
  private static final Duration FETCH_DELAY = Duration.ofMillis(300);

  private final BlobStore store;
  private final List<PeerClient> peers;
  private final Map<BlobId, Future<Boolean>> fetches = new HashMap<>();
  private long blockedIndex = -1;
  private long blockedSinceNanos;

  public AppendAdmission(BlobStore store, List<PeerClient> peers) {
    this.store = store;
    this.peers = peers;
  }

  /** The caller holds these pins from before {@link #countAdmissible} until after the append. */
  public BlobStore.Pins acquirePins(AppendEntriesRequestProto request) {
    return store.acquirePins(readPayloads(request.getEntriesList()));
  }

  /** Returns the number of leading entries to append, and starts fetches for the remainder. */
  public int countAdmissible(AppendEntriesRequestProto request) throws IOException {
    List<LogEntryProto> entries = request.getEntriesList();
    int count = 0;
    while (count < entries.size()
        && (entries.get(count).getIndex() <= request.getLeaderCommit()
            || hasPayloads(entries.get(count)))) {
      count++;
    }
    List<BlobId> pending = readPayloads(entries.subList(count, entries.size()));
    fetches.keySet().retainAll(pending);
    if (count < entries.size() && isFetchDue(entries.get(count), request.getLeaderTerm())) {
      pending.stream().filter(id -> !store.contains(id)).forEach(this::startFetch);
    }
    return count;
  }

  private boolean hasPayloads(LogEntryProto entry) throws IOException {
    try (BlobStore.Pins pins = store.acquirePins(EntryFormat.readPayloads(entry))) {
      for (Blob blob : pins.getBlobs()) {
        if (!blob.verify(false) && !isLost(blob.getId())) {
          return false;
        }
      }
      // Either the request is older than a cleanup, or every disk has lost the payload. A leader
      // cannot withdraw an entry, so refusing this one would stop the group forever.
      pins.getBlobs().stream()
          .filter(blob -> !blob.isComplete())
          .map(Blob::getId)
          .forEach(id -> LOGGER.warn("no replica has {}; appending its entry without it", id));
      return true;
    }
  }

  private boolean isLost(BlobId id) {
    Future<Boolean> fetch = fetches.get(id);
    return fetch != null && fetch.state() == Future.State.SUCCESS && !fetch.resultNow();
  }

  /** No leader pushes the payloads of an earlier term's entry, so those are fetched at once. */
  private boolean isFetchDue(LogEntryProto blocked, long leaderTerm) {
    if (blocked.getIndex() != blockedIndex) {
      blockedIndex = blocked.getIndex();
      blockedSinceNanos = System.nanoTime();
    }
    return blocked.getTerm() < leaderTerm
        || System.nanoTime() - blockedSinceNanos > FETCH_DELAY.toNanos();
  }

  private void startFetch(BlobId id) {
    Future<Boolean> earlier = fetches.get(id);
    if (earlier == null || (earlier.isDone() && !isLost(id))) {
      fetches.put(id, PayloadFetcher.startFetch(store, id, peers));
    }
  }

  private static List<BlobId> readPayloads(List<LogEntryProto> entries) {
    return entries.stream().flatMap(entry -> EntryFormat.readPayloads(entry).stream()).toList();
  }
}
