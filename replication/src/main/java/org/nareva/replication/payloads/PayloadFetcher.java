package org.nareva.replication.payloads;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.CorruptPayloadException;
import org.nareva.replication.Futures;
import org.nareva.replication.payloads.PayloadService.PayloadStatus;
import org.nareva.replication.peers.PeerClient;
import org.nareva.storage.BlobId;

/** Copies payloads and prefixes from peers. The caller holds a pin on the payload. */
final class PayloadFetcher {
  private static final Duration PUSH_TIMEOUT = Duration.ofMillis(300);
  private static final Duration MINORITY_TIMEOUT = Duration.ofMillis(50);
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(60);

  /** Keeps the result until the leader repeats its append, or the fetch is retried. */
  private static final Duration FETCH_LEASE = Duration.ofSeconds(2);

  /** A peer's answer to a status request; {@code status} is null if the call failed. */
  record Answer(PeerClient peer, @Nullable PayloadStatus status) {
    long getLength() {
      return status == null ? 0 : status.length();
    }
  }

  private PayloadFetcher() {}

  /** Runs {@link #ensureComplete} on another thread, which pins and leases the payload. */
  static Future<Boolean> startFetch(BlobStore store, BlobId id, List<PeerClient> sources) {
    return Futures.startTask(
        () -> {
          try (BlobStore.Pin pin = store.acquirePin(id)) {
            try {
              return ensureComplete(pin.getBlob(), sources);
            } finally {
              pin.extendLease(FETCH_LEASE);
            }
          }
        });
  }

  /** Returns the peers that answer a status request for {@code id}, whatever their answer is. */
  static List<PeerClient> findAnsweringPeers(BlobId id, List<PeerClient> peers)
      throws InterruptedException {
    BlockingQueue<Answer> answers = requestStatuses(id, peers);
    List<PeerClient> answering = new ArrayList<>();
    for (int index = 0; index < peers.size(); index++) {
      Answer answer = answers.take();
      if (answer.status() != null) {
        answering.add(answer.peer());
      }
    }
    return answering;
  }

  /**
   * Makes {@code blob} complete and intact. Returns false if every one of {@code sources} answers
   * that it has no copy.
   *
   * @throws IOException if the payload is still missing and a source may have it
   */
  static boolean ensureComplete(Blob blob, List<PeerClient> sources) throws IOException {
    if (blob.verify(false)) {
      return true;
    }
    try {
      if (!blob.fetchLock.tryLock(LOCK_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new IOException("another fetch of " + blob.getId() + " is still in progress");
      }
      try {
        // A running push delivers the same bytes, but it may share its link with many others.
        if (blob.isGrowing(PUSH_TIMEOUT)) {
          blob.awaitLength(blob.getId().size(), PUSH_TIMEOUT);
        }
        return blob.seal() || fetchFromAny(blob, sources);
      } finally {
        blob.fetchLock.unlock();
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  private static boolean fetchFromAny(Blob blob, List<PeerClient> sources)
      throws IOException, InterruptedException {
    BlockingQueue<Answer> answers = requestStatuses(blob.getId(), sources);
    IOException failure = null;
    for (int index = 0; index < sources.size(); index++) {
      Answer answer = answers.take();
      if (answer.status() == null) {
        failure = new IOException(answer.peer().getId() + " did not answer for " + blob.getId());
      } else if (answer.status().complete()) {
        try {
          fetchWhole(blob, answer.peer());
          return true;
        } catch (IOException e) {
          failure = e;
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
    return false;
  }

  private static void fetchWhole(Blob blob, PeerClient peer) throws IOException {
    boolean resumes = blob.getLength() > 0;
    try {
      fetchPrefix(blob, peer, blob.getId().size());
    } catch (CorruptPayloadException e) {
      if (!resumes) {
        throw e;
      }
      fetchPrefix(blob, peer, blob.getId().size()); // The local prefix may have been the bad part.
    }
    if (!blob.seal()) {
      throw new IOException(peer.getId() + " no longer has " + blob.getId());
    }
  }

  /** Extends the local prefix to {@code length}, or as far as {@code peer}'s prefix reaches. */
  static void fetchPrefix(Blob blob, PeerClient peer, long length) throws IOException {
    for (long offset = blob.getLength(); offset < length; ) {
      byte[] chunk = PayloadService.readChunk(peer, blob.getId(), offset);
      if (chunk.length == 0) {
        return;
      }
      offset = blob.append(offset, ByteBuffer.wrap(chunk));
    }
  }

  /**
   * Returns the peer with the longest prefix. All but the last {@code maxMajorityLag} bytes of an
   * upload is on a majority, so once a majority has answered, the other peers get only a short
   * time.
   */
  static Optional<Answer> findLongestPrefix(BlobId id, List<PeerClient> peers, int majority)
      throws IOException {
    BlockingQueue<Answer> queue = requestStatuses(id, peers);
    List<PeerClient> pendingPeers = new ArrayList<>(peers);
    List<Answer> answers = new ArrayList<>();
    try {
      while (!pendingPeers.isEmpty()) {
        boolean mayWait = pendingPeers.stream().anyMatch(PeerClient::isResponsive);
        Answer answer =
            answers.size() < majority - 1
                ? queue.take()
                : queue.poll(mayWait ? MINORITY_TIMEOUT.toNanos() : 0, TimeUnit.NANOSECONDS);
        if (answer == null) {
          break;
        }
        pendingPeers.remove(answer.peer());
        if (answer.status() != null) {
          answers.add(answer);
        }
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    return answers.stream().max(Comparator.comparingLong(Answer::getLength));
  }

  /** The queue receives one answer for each peer, within the call's deadline. */
  private static BlockingQueue<Answer> requestStatuses(BlobId id, List<PeerClient> peers) {
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    for (PeerClient peer : peers) {
      var _ =
          PayloadService.requestStatus(peer, id)
              .orTimeout(2 * PayloadService.STATUS_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
              .whenComplete((status, error) -> answers.add(new Answer(peer, status)));
    }
    return answers;
  }
}
