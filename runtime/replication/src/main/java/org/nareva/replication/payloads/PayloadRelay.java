package org.nareva.replication.payloads;

import static org.nareva.replication.payloads.PayloadService.CHUNK_SIZE;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.nareva.replication.Futures;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerNetwork;
import org.nareva.storage.BlobId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards the uploads that a follower receives to a replica that is no copy target. A successor
 * would otherwise send it every unaccepted byte again before any upload could continue.
 *
 * <p>Nothing waits for a relay, no leader counts it, and its recipient does not fsync it. See
 * journal/performance/regional-takeover.md.
 */
public final class PayloadRelay {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadRelay.class);

  /** A third of a leader's pushes, so that a busy link or host serves the counted copies first. */
  private static final int MAX_CALL_COUNT = 4;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private final BlobStore store;
  private final PeerNetwork network;
  private final Predicate<BlobId> isUseful;
  private final Semaphore callPermits = new Semaphore(MAX_CALL_COUNT, /* fair= */ true);
  private final Set<BlobId> activeIds = ConcurrentHashMap.newKeySet();
  private volatile long retryNanos = System.nanoTime();

  /** A payload's relay ends once {@code isUseful} rejects it. */
  public PayloadRelay(BlobStore store, PeerNetwork network, Predicate<BlobId> isUseful) {
    this.store = store;
    this.network = network;
    this.isUseful = isUseful;
  }

  /** Relays {@code id} while it grows, unless that is in progress. Does not block. */
  void startRelay(BlobId id, String recipientId) {
    if (isEnabled() && activeIds.add(id)) {
      Thread.startVirtualThread(() -> runRelay(id, network.getPeer(recipientId)));
    }
  }

  private boolean isEnabled() {
    return System.nanoTime() - retryNanos >= 0;
  }

  private void runRelay(BlobId id, PeerClient recipient) {
    try (BlobStore.Pin pin = store.acquirePin(id)) {
      Blob blob = pin.getBlob();
      // An empty chunk returns the recipient's length.
      long offset = blob.getLength() > CHUNK_SIZE ? sendChunk(recipient, blob, 0, 0) : 0;
      while (offset < id.size()) {
        long end = Math.min(id.size(), (offset / CHUNK_SIZE + 1) * CHUNK_SIZE);
        blob.awaitLength(end, IDLE_TIMEOUT);
        if (blob.getLength() < end) {
          return;
        }
        offset = sendChunk(recipient, blob, offset, end);
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("relaying {} to {} failed", id, recipient.getId(), e);
      retryNanos = System.nanoTime() + RETRY_DELAY.toNanos();
    } finally {
      activeIds.remove(id);
    }
  }

  /** Returns the next offset, which is the payload's size if the relay must end. */
  private long sendChunk(PeerClient recipient, Blob blob, long offset, long end)
      throws IOException {
    callPermits.acquireUninterruptibly();
    try {
      if (isEnabled() && isUseful.test(blob.getId())) {
        long length =
            Futures.await(PayloadService.relayChunk(recipient, blob, offset, (int) (end - offset)))
                .length();
        if (length >= end) {
          return length;
        }
      }
      return blob.getId().size();
    } finally {
      callPermits.release();
    }
  }
}
