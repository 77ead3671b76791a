package org.nareva.replication.payloads;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.Monitors;
import org.nareva.replication.NotLeaderException;
import org.nareva.replication.payloads.PayloadService.PayloadStatus;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerLoad;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one payload, as it grows, to just enough peers for a majority. Each of these targets relays
 * it to one of the other peers, and is replaced by one if it is slow or fails. A target has its own
 * virtual thread, which reads from the local file, so a dead peer delays nobody else.
 */
final class PayloadPush {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadPush.class);
  private static final Duration PARTIAL_CHUNK_DELAY = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);
  private static final long LARGE_BACKLOG_SIZE = 2L * PayloadService.CHUNK_SIZE;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Blob blob;
  private final int requiredPeerCount;
  private final Runnable idleListener;

  // Guarded by this object's monitor. The first requiredPeerCount peers are the targets.
  private final List<PeerClient> peers;
  private final Map<PeerClient, PayloadStatus> statuses = new HashMap<>();
  private final Set<PeerClient> activePeers = new HashSet<>();

  /** Peers that were down during a part of the push, so a switch to one would repeat that part. */
  private final Set<PeerClient> skippedPeers = new HashSet<>();

  private int userCount;
  private long progressCount;
  private long corruptionCount;

  PayloadPush(Blob blob, List<PeerClient> peers, int majority, Runnable idleListener) {
    this.blob = blob;
    this.peers = new ArrayList<>(peers);
    this.requiredPeerCount = majority - 1;
    this.idleListener = idleListener;
  }

  synchronized Set<String> getTargetIds() {
    return peers.stream()
        .limit(requiredPeerCount)
        .map(PeerClient::getId)
        .collect(Collectors.toSet());
  }

  /** Failed peers are retried until each user has called {@link #removeUser}. */
  synchronized void addUser() {
    userCount++;
    updateTargets();
  }

  private synchronized void updateTargets() {
    for (int other = requiredPeerCount; other < peers.size(); other++) {
      for (int target = 0; target < requiredPeerCount; target++) {
        if (shouldReplace(peers.get(target), peers.get(other))) {
          Collections.swap(peers, target, other);
        }
      }
    }
    for (PeerClient peer : peers.subList(0, requiredPeerCount)) {
      if (!hasCompleted(peer) && activePeers.add(peer)) {
        Thread.startVirtualThread(() -> runPush(peer));
      }
    }
  }

  private boolean shouldReplace(PeerClient target, PeerClient other) {
    PeerLoad.Estimate current = target.estimateLoad();
    return !hasCompleted(target)
        && other.estimateLoad().isBetterThan(current)
        && !(current.available() && skippedPeers.contains(other));
  }

  private boolean hasCompleted(PeerClient peer) {
    PayloadStatus status = statuses.get(peer);
    return status != null && status.complete();
  }

  /** Returns the peer to which {@code target} should relay the bytes before {@code end}. */
  private synchronized @Nullable PeerClient selectRelayTarget(PeerClient target, long end) {
    int index = peers.indexOf(target) + requiredPeerCount;
    if (index >= peers.size()) {
      return null;
    }
    PeerClient other = peers.get(index);
    if (!other.isResponsive()) {
      skippedPeers.add(other);
      return null;
    }
    PayloadStatus status = statuses.get(other);
    return status == null || status.length() < end ? other : null;
  }

  void removeUser() {
    synchronized (this) {
      userCount--;
    }
    idleListener.run();
  }

  synchronized boolean isIdle() {
    return userCount == 0 && activePeers.isEmpty();
  }

  /**
   * Waits until enough peers for a majority satisfy {@code condition}.
   *
   * @throws NotLeaderException once {@code isLeader} is false, or if no peer makes progress
   */
  synchronized void awaitMajority(Predicate<PayloadStatus> condition, BooleanSupplier isLeader)
      throws IOException {
    BooleanSupplier reached =
        () -> statuses.values().stream().filter(condition).count() >= requiredPeerCount;
    long seenProgress = progressCount;
    long seenCorruptions = corruptionCount;
    long lastProgressNanos = System.nanoTime();
    try {
      while (!Monitors.waitUntil(this, reached, POLL_INTERVAL)) {
        updateTargets();
        if (seenCorruptions != corruptionCount) {
          throw new IOException("the local copy of " + blob.getId() + " was corrupt");
        }
        if (seenProgress != progressCount) {
          seenProgress = progressCount;
          lastProgressNanos = System.nanoTime();
        }
        if (!isLeader.getAsBoolean()
            || System.nanoTime() - lastProgressNanos > STALL_TIMEOUT.toNanos()) {
          throw new NotLeaderException("no majority is receiving " + blob.getId());
        }
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  private void runPush(PeerClient peer) {
    // Up to one chunk, asking for the peer's length would cost as much as it can save.
    PayloadStatus status =
        blob.getLength() < PayloadService.CHUNK_SIZE ? new PayloadStatus(0, false) : null;
    ChunkPipeline pipeline = new ChunkPipeline(peer, blob, 0);
    long longestLength = 0;
    boolean catchingUp = false;
    try {
      do {
        try {
          boolean probing = status == null;
          status = pushNextChunk(peer, pipeline, status);
          // Bytes that a peer rejected and receives again are not progress.
          recordStatus(peer, status, status.length() > longestLength);
          longestLength = Math.max(longestLength, status.length());
          long backlogSize = blob.getLength() - status.length();
          if (catchingUp && backlogSize <= LARGE_BACKLOG_SIZE) {
            catchingUp = false;
            peer.catchUpQueue.release();
          } else if (!catchingUp && probing && backlogSize > LARGE_BACKLOG_SIZE) {
            catchingUp = peer.catchUpQueue.tryAcquire(backlogSize, CATCH_UP_TIMEOUT);
          }
        } catch (IOException e) {
          LOGGER.debug("pushing {} failed", blob.getId(), e);
          if (status != null) {
            checkLocalCopy();
          }
          status = null;
          pipeline = new ChunkPipeline(peer, blob, 0);
          Thread.sleep(RETRY_DELAY);
        }
      } while (continueOrStop(peer, status));
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts a push thread", e);
    } finally {
      if (catchingUp) {
        peer.catchUpQueue.release();
      }
    }
    idleListener.run();
  }

  /** A peer fails a chunk if the content has the wrong hash, which no retry would change. */
  private void checkLocalCopy() {
    try {
      if (blob.isComplete() && !blob.verify(true)) {
        synchronized (this) {
          corruptionCount++;
        }
      }
    } catch (IOException e) {
      LOGGER.warn("cannot verify {}: {}", blob.getId(), e.toString());
    }
  }

  private PayloadStatus pushNextChunk(
      PeerClient peer, ChunkPipeline pipeline, @Nullable PayloadStatus status)
      throws IOException, InterruptedException {
    if (status == null) {
      return pipeline.sendChunks(0, null); // An empty chunk returns the peer's length.
    }
    long size = blob.getId().size();
    if (pipeline.isEmpty()) {
      blob.awaitLength(pipeline.getChunkEnd(), PARTIAL_CHUNK_DELAY);
      if (blob.getLength() <= status.length() && status.length() < size) {
        return status;
      }
    }
    long length = blob.getLength();
    return pipeline.sendChunks(length, selectRelayTarget(peer, length));
  }

  private synchronized void recordStatus(PeerClient peer, PayloadStatus status, boolean progress) {
    statuses.put(peer, status);
    progressCount += progress ? 1 : 0;
    notifyAll();
  }

  /** Without users, a push goes on only while the peer answers and lacks local bytes. */
  private synchronized boolean continueOrStop(PeerClient peer, @Nullable PayloadStatus status) {
    if (userCount > 0) {
      updateTargets();
    }
    boolean unfinished =
        status == null
            ? userCount > 0
            : !status.complete() && (userCount > 0 || status.length() < blob.getLength());
    boolean proceed = unfinished && peers.indexOf(peer) < requiredPeerCount;
    if (!proceed) {
      activePeers.remove(peer);
    }
    return proceed;
  }
}
