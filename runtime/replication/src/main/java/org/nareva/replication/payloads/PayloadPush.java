package org.nareva.replication.payloads;

import static org.nareva.replication.payloads.PayloadService.CHUNK_SIZE;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.CopySource;
import org.nareva.replication.Futures;
import org.nareva.replication.Monitors;
import org.nareva.replication.NotLeaderException;
import org.nareva.replication.payloads.PayloadService.PayloadStatus;
import org.nareva.replication.peers.PeerClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one payload to the {@link CopyTargets} as it grows, and counts their copies during one
 * term. Each target has a virtual thread that reads from the local file, so a dead one delays no
 * other.
 */
final class PayloadPush {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadPush.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration TARGET_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Consecutive chunks travel on different connections. */
  private static final Duration REORDER_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration DIRECT_COPY_POLL = Duration.ofMillis(150);
  private static final int MAX_DIRECT_COPY_POLL_COUNT = 6;

  /** An uploader whose copy needs longer for a chunk has no bandwidth to spare, or has failed. */
  private static final Duration OFFLOAD_CHUNK_TIMEOUT = Duration.ofMillis(750);

  final CopyOffload offload = new CopyOffload();

  private final Blob blob;
  private final Supplier<@Nullable CopySource> copySource;
  private final CopyTargets targets;
  private final BooleanSupplier isLeading;
  private final boolean expectsDirectCopies;
  private final long createdNanos = System.nanoTime();
  private final Map<PeerClient, Long> lastPushNanos = new ConcurrentHashMap<>();

  // Guarded by this object's monitor.
  private final Map<PeerClient, Long> storedLengths = new HashMap<>();
  private final Set<PeerClient> durablePeers = new HashSet<>();
  private final Set<PeerClient> activePeers = new HashSet<>();
  private long lastProgressNanos = System.nanoTime();
  private int userCount;

  /**
   * Sends nothing before {@link #addUser}.
   *
   * @param isLeading whether this replica still leads in the push's term
   * @param expectsDirectCopies whether the uploader also sends the payload to the followers
   * @param copySource returns the uploader, if it does so on request
   */
  PayloadPush(
      Blob blob,
      CopyTargets targets,
      BooleanSupplier isLeading,
      boolean expectsDirectCopies,
      Supplier<@Nullable CopySource> copySource) {
    this.copySource = copySource;
    this.blob = blob;
    this.targets = targets;
    this.isLeading = isLeading;
    this.expectsDirectCopies = expectsDirectCopies;
  }

  synchronized void addUser() {
    userCount++;
    startTargets();
  }

  /** Returns whether that was the last user, which ends the push. */
  synchronized boolean removeUser() {
    return --userCount == 0;
  }

  /** Returns whether a majority has the first {@code length} bytes, which need not be fsynced. */
  synchronized boolean isStored(long length) {
    return length <= 0
        || targets.isMajorityWith(
            storedLengths.entrySet().stream()
                .filter(each -> each.getValue() >= length)
                .map(Map.Entry::getKey));
  }

  void awaitStored(long length) throws IOException {
    awaitMajority(() -> isStored(length));
  }

  /** Waits until a majority has fsynced the payload, which must be complete here. */
  void awaitDurable() throws IOException {
    awaitMajority(() -> targets.isMajorityWith(durablePeers.stream()) || !blob.isComplete());
    if (!blob.isComplete()) {
      throw new IOException("the local copy of " + blob.getId() + " was corrupt");
    }
  }

  private synchronized void awaitMajority(BooleanSupplier condition) throws IOException {
    long startNanos = System.nanoTime();
    try {
      while (!Monitors.waitUntil(this, condition, TARGET_CHECK_INTERVAL)) {
        startTargets();
        long now = System.nanoTime();
        if (!isLeading.getAsBoolean()
            || userCount == 0
            || Math.min(now - startNanos, now - lastProgressNanos) > STALL_TIMEOUT.toNanos()) {
          throw new NotLeaderException("no majority is receiving " + blob.getId());
        }
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  /** Returns the targets that still need the payload, each of which now has a thread. */
  private synchronized List<PeerClient> startTargets() {
    if (userCount == 0
        || targets.isMajorityWith(durablePeers.stream())
        || !isLeading.getAsBoolean()) {
      return List.of();
    }
    List<PeerClient> unfinished = new ArrayList<>(targets.selectTargets());
    unfinished.removeAll(durablePeers);
    for (PeerClient peer : unfinished) {
      if (activePeers.add(peer)) {
        Thread.startVirtualThread(() -> runTarget(peer));
      }
    }
    return unfinished;
  }

  private synchronized boolean continueOrStop(PeerClient peer) {
    return startTargets().contains(peer) || !activePeers.remove(peer);
  }

  private void runTarget(PeerClient peer) {
    // Up to one chunk, asking for the peer's length would cost as much as it can save.
    boolean isNew = !expectsDirectCopies && blob.getLength() < CHUNK_SIZE;
    for (; continueOrStop(peer); isNew = false) {
      try {
        sendChunks(peer, isNew ? 0 : fetchStoredLength(peer));
      } catch (IOException | RuntimeException e) {
        LOGGER.debug("pushing {} failed", blob.getId(), e);
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  /** Waits for a direct copy while it grows, so that its bytes do not arrive twice. */
  private long fetchStoredLength(PeerClient peer) throws IOException {
    long size = blob.getId().size();
    if (!expectsDirectCopies) {
      return Futures.await(sendChunk(peer, 0, 0, Duration.ZERO)).length();
    }
    long length = 0;
    for (int count = 0;
        count < MAX_DIRECT_COPY_POLL_COUNT && awaitLocalLength(peer, size);
        count++) {
      long previousLength = length;
      length = Futures.await(sendChunk(peer, size, size, DIRECT_COPY_POLL)).length();
      if (length == previousLength) {
        break;
      }
    }
    return length;
  }

  /** Sends ahead of the replies, so that one payload can fill a link with a long delay. */
  private void sendChunks(PeerClient peer, long startOffset) throws IOException {
    long size = blob.getId().size();
    Deque<Future<Boolean>> replies = new ArrayDeque<>();
    try {
      for (long offset = startOffset, end = -1; end < size; offset = end) {
        end = Math.min(size, (offset / CHUNK_SIZE + 1) * CHUNK_SIZE);
        if (!awaitLocalLength(peer, end)) {
          return;
        }
        CopySource source = copySource.get();
        if (source != null
            && replies.stream().allMatch(Future::isDone)
            && offload.tryStartCopy(
                peer.estimateQueuedPushNanos(), size - offset, blob.getLength() - offset)) {
          sendChunks(peer, awaitCopy(peer, source, offset));
          return;
        }
        long expectedLength = end;
        replies.add(
            sendChunk(peer, offset, end, replies.isEmpty() ? Duration.ZERO : REORDER_TIMEOUT)
                .thenApply(status -> status.length() >= expectedLength));
        while (!replies.isEmpty() && (end == size || replies.element().isDone())) {
          if (!Futures.await(replies.remove())) {
            throw new IOException(peer.getId() + " has lost its prefix");
          }
        }
      }
    } catch (IOException e) {
      // A peer fails the last chunk of a corrupt file, which no retry would change.
      blob.verify(/* rehash= */ true);
      throw e;
    }
  }

  /**
   * Waits while the uploader's own copy progresses, and returns its length. Only a later push
   * counts it.
   */
  private long awaitCopy(PeerClient peer, CopySource source, long startOffset) throws IOException {
    long size = blob.getId().size();
    long length = startOffset;
    source.startCopy(peer.getId(), startOffset);
    try {
      for (long end = length; length >= end && length < size && startTargets().contains(peer); ) {
        end = Math.min(size, length + CHUNK_SIZE);
        Duration timeout =
            Comparators.max(
                OFFLOAD_CHUNK_TIMEOUT, Duration.ofNanos(peer.estimateQueuedPushNanos()));
        length = PayloadService.awaitLength(peer, blob.getId(), end, timeout);
        recordLength(peer, length);
      }
      return length;
    } finally {
      if (length < size) {
        source.stopCopy();
      }
      offload.endCopy();
    }
  }

  /** Returns false once {@code peer} no longer needs the payload. */
  private boolean awaitLocalLength(PeerClient peer, long length) throws IOException {
    while (startTargets().contains(peer)) {
      if (blob.getLength() >= length) {
        return true;
      }
      blob.awaitLength(length, IDLE_CHECK_INTERVAL);
    }
    return false;
  }

  private CompletableFuture<PayloadStatus> sendChunk(
      PeerClient peer, long offset, long end, Duration gapTimeout) throws IOException {
    CompletableFuture<PayloadStatus> reply =
        PayloadService.pushChunk(
            peer,
            blob,
            offset,
            (int) (end - offset),
            gapTimeout,
            lastPushNanos.getOrDefault(peer, createdNanos));
    lastPushNanos.put(peer, System.nanoTime());
    return reply.thenApply(status -> recordStatus(peer, status, end));
  }

  private synchronized void recordLength(PeerClient peer, long length) {
    if (length > storedLengths.getOrDefault(peer, 0L)) {
      storedLengths.put(peer, length);
      lastProgressNanos = System.nanoTime();
    }
    notifyAll();
  }

  private synchronized PayloadStatus recordStatus(PeerClient peer, PayloadStatus status, long end) {
    // A peer that loses a counted copy must find the whole payload here when it starts again.
    if (status.complete() && end == blob.getId().size()) {
      durablePeers.add(peer);
    }
    recordLength(peer, status.length());
    return status;
  }
}
