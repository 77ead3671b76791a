package org.nareva.replication.payloads;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerLoad;
import org.nareva.storage.BlobId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards pushed bytes from a follower to the peer that the leader names. No commit waits for a
 * relay. After a failure it resumes with the next chunk, or its target fetches the payload.
 */
public final class PayloadRelays {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadRelays.class);

  private record Relay(BlobId id, PeerClient target) {}

  private final BlobStore store;
  private final LongSupplier currentTerm;

  /** Relays queue here instead of at the peer, so that the end of a term cancels queued chunks. */
  private final Semaphore permits = new Semaphore(PeerLoad.MAX_CALLS, true);

  /** Where each running relay ends. Later local bytes may have come from its own target. */
  private final Map<Relay, Long> limits = new HashMap<>();

  public PayloadRelays(BlobStore store, LongSupplier currentTerm) {
    this.store = store;
    this.currentTerm = currentTerm;
  }

  /** Extends {@code target}'s prefix to {@code end}, starting at {@code offset}. Does not wait. */
  synchronized void relayRange(BlobId id, long offset, long end, PeerClient target) {
    Relay relay = new Relay(id, target);
    if (!limits.containsKey(relay)) {
      Thread.startVirtualThread(() -> runRelay(relay, offset));
    }
    limits.merge(relay, end, Math::max);
  }

  private void runRelay(Relay relay, long offset) {
    try (BlobStore.Pin pin = store.acquirePin(relay.id)) {
      ChunkPipeline pipeline = new ChunkPipeline(relay.target, pin.getBlob(), offset);
      long term = currentTerm.getAsLong();
      long length = offset;
      for (long limit; (limit = getLimitOrEnd(relay, length)) > length; ) {
        permits.acquireUninterruptibly();
        try {
          if (currentTerm.getAsLong() != term) {
            // The new leader needs this link, and copies what its commits require.
            throw new IOException("term " + term + " has ended");
          }
          length = pipeline.sendChunks(limit, null).length();
        } finally {
          permits.release();
        }
      }
    } catch (IOException e) {
      LOGGER.debug("relaying {} failed", relay.id, e);
      var _ = getLimitOrEnd(relay, Long.MAX_VALUE);
    }
  }

  /** Returns the relay's limit, and ends the relay if {@code length} has reached it. */
  private synchronized long getLimitOrEnd(Relay relay, long length) {
    long limit = Objects.requireNonNull(limits.get(relay));
    if (length >= limit) {
      limits.remove(relay);
    }
    return limit;
  }
}
