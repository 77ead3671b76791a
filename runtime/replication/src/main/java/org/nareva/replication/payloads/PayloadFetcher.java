package org.nareva.replication.payloads;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.CorruptPayloadException;
import org.nareva.replication.Futures;
import org.nareva.replication.payloads.PayloadService.PayloadStatus;
import org.nareva.replication.peers.PeerClient;
import org.nareva.storage.BlobId;

/** Copies payloads and prefixes from peers. The caller holds a pin on the payload. */
final class PayloadFetcher {
  private static final Duration PUSH_TIMEOUT = Duration.ofMillis(300);
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(60);
  private static final int READ_AHEAD_COUNT = 4;

  /** A peer's answer to a status request; {@code status} is null if the call failed. */
  record Answer(PeerClient peer, @Nullable PayloadStatus status) {
    long getLength() {
      return status == null ? 0 : status.length();
    }

    /** An equally slow peer may share the bottleneck, where a repeated read only adds load. */
    boolean canReplace(Answer source) {
      return getLength() == source.getLength()
          && 2 * peer.reads.estimateLatencyNanos() < source.peer.reads.estimateLatencyNanos();
    }
  }

  private PayloadFetcher() {}

  /** Runs {@link #ensureComplete} on another thread, which pins the payload. */
  static Future<Boolean> startFetch(BlobStore store, BlobId id, List<PeerClient> sources) {
    return Futures.startTask(
        () -> {
          try (BlobStore.Pin pin = store.acquirePin(id)) {
            return ensureComplete(pin.getBlob(), sources);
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

  /** Returns the ids of the peers that have not denied having a complete copy of {@code id}. */
  static Set<String> findPossibleHolders(BlobId id, List<PeerClient> peers)
      throws InterruptedException {
    BlockingQueue<Answer> answers = requestStatuses(id, peers);
    Set<String> holderIds = new HashSet<>();
    for (int index = 0; index < peers.size(); index++) {
      Answer answer = answers.take();
      if (answer.status() == null || answer.getLength() == id.size()) {
        holderIds.add(answer.peer().getId());
      }
    }
    return holderIds;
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
      } else if (answer.getLength() == blob.getId().size()) {
        try {
          fetchWhole(
              blob,
              answer.peer(),
              () -> answers.stream().anyMatch(other -> other.canReplace(answer)));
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

  private static void fetchWhole(Blob blob, PeerClient peer, BooleanSupplier hasAlternative)
      throws IOException {
    boolean resumes = blob.getLength() > 0;
    try {
      fetchPrefix(blob, peer, blob.getId().size(), hasAlternative);
    } catch (CorruptPayloadException e) {
      if (!resumes) {
        throw e;
      }
      fetchPrefix(
          blob,
          peer,
          blob.getId().size(),
          hasAlternative); // The local prefix may have been the bad part.
    }
    if (!blob.seal()) {
      throw new IOException(peer.getId() + " no longer has " + blob.getId());
    }
  }

  /** Extends the local prefix to {@code length}, or as far as {@code peer}'s prefix reaches. */
  private static void fetchPrefix(
      Blob blob, PeerClient peer, long length, BooleanSupplier hasAlternative) throws IOException {
    Deque<CompletableFuture<byte[]>> chunks = new ArrayDeque<>();
    long requestedEnd = blob.getLength();
    try {
      for (long offset = requestedEnd; offset < length; offset += PayloadService.CHUNK_SIZE) {
        // The peer verifies its copy before the first chunk.
        while (requestedEnd < length && chunks.size() < (offset == 0 ? 1 : READ_AHEAD_COUNT)) {
          chunks.add(PayloadService.requestChunk(peer, blob.getId(), requestedEnd));
          requestedEnd += PayloadService.CHUNK_SIZE;
        }
        byte[] chunk =
            PayloadService.awaitChunk(peer, blob.getId(), chunks.element(), hasAlternative);
        var _ = chunks.remove();
        long newLength = blob.append(offset, ByteBuffer.wrap(chunk));
        if (newLength >= length || newLength < offset + PayloadService.CHUNK_SIZE) {
          return;
        }
      }
    } finally {
      chunks.forEach(chunk -> chunk.cancel(false));
    }
  }

  /**
   * Fetches the longest prefix among peers that complete a majority. All but the last {@code
   * MAX_MAJORITY_LAG} bytes of an upload are on some replica of every majority, so the next peer
   * that answers can replace a slow one.
   */
  static void fetchLongestPrefix(Blob blob, List<PeerClient> peers, int requiredPeerCount)
      throws IOException {
    BlockingQueue<Answer> answers = requestStatuses(blob.getId(), peers);
    Queue<Answer> longestFirst =
        new PriorityQueue<>(Comparator.comparingLong(Answer::getLength).reversed());
    BooleanSupplier hasAlternative =
        () -> answers.stream().anyMatch(other -> other.status() != null);
    for (int index = 0; index < peers.size(); index++) {
      try {
        Answer answer = answers.take();
        if (answer.status() != null) {
          longestFirst.add(answer);
        }
        if (longestFirst.size() == requiredPeerCount) {
          Answer source = longestFirst.remove();
          fetchPrefix(blob, source.peer(), source.getLength(), hasAlternative);
          return;
        }
      } catch (IOException e) {
        if (!hasAlternative.getAsBoolean()) {
          throw e;
        }
      } catch (InterruptedException e) {
        throw Futures.restoreInterrupt(e);
      }
    }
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
