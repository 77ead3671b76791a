package org.nareva.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.PayloadService.PayloadStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one payload to every peer as it grows. Each peer has its own virtual thread, which reads
 * from the local file, so a slow or dead peer holds no buffer and delays nobody.
 */
final class PayloadPush {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadPush.class);
  private static final Duration PARTIAL_CHUNK_DELAY = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final Blob blob;
  private final List<PeerClient> peers;
  private final int requiredPeerCount;
  private final Runnable idleListener;

  // Guarded by this object's monitor.
  private final Map<PeerClient, PayloadStatus> statuses = new HashMap<>();
  private final Set<PeerClient> activePeers = new HashSet<>();
  private int userCount;
  private long progressCount;
  private long corruptionCount;

  PayloadPush(Blob blob, List<PeerClient> peers, int majority, Runnable idleListener) {
    this.blob = blob;
    this.peers = peers;
    this.requiredPeerCount = majority - 1;
    this.idleListener = idleListener;
  }

  Blob getBlob() {
    return blob;
  }

  /** Failed peers are retried until each user has called {@link #removeUser}. */
  synchronized void addUser() {
    userCount++;
    for (PeerClient peer : peers) {
      if (activePeers.add(peer)) {
        statuses.remove(peer); // The peer may have lost its copy since it reported it.
        Thread.startVirtualThread(() -> runPush(peer));
      }
    }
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
    PayloadStatus status = null;
    long longestLength = 0;
    try {
      do {
        try {
          status = pushNextChunk(peer, status);
          // Bytes that a peer rejected and receives again are not progress.
          recordStatus(peer, status, status.length() > longestLength);
          longestLength = Math.max(longestLength, status.length());
        } catch (IOException e) {
          LOGGER.debug("pushing {} failed", blob.getId(), e);
          if (status != null) {
            checkLocalCopy();
          }
          status = null;
          Thread.sleep(RETRY_DELAY);
        }
      } while (continueOrStop(peer, status));
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts a push thread", e);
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

  private PayloadStatus pushNextChunk(PeerClient peer, @Nullable PayloadStatus status)
      throws IOException, InterruptedException {
    if (status == null) {
      return PayloadService.pushChunk(peer, blob, 0, 0);
    }
    long size = blob.getId().size();
    long chunkEnd = Math.min(size, status.length() + PayloadService.CHUNK_SIZE);
    blob.awaitLength(chunkEnd, PARTIAL_CHUNK_DELAY);
    if (blob.getLength() <= status.length() && status.length() < size) {
      return status;
    }
    return PayloadService.pushChunk(peer, blob, status.length(), PayloadService.CHUNK_SIZE);
  }

  private synchronized void recordStatus(PeerClient peer, PayloadStatus status, boolean progress) {
    statuses.put(peer, status);
    progressCount += progress ? 1 : 0;
    notifyAll();
  }

  /** Without users, a push goes on only while the peer answers and lacks local bytes. */
  private synchronized boolean continueOrStop(PeerClient peer, @Nullable PayloadStatus status) {
    boolean proceed =
        status == null
            ? userCount > 0
            : !status.complete() && (userCount > 0 || status.length() < blob.getLength());
    if (!proceed) {
      activePeers.remove(peer);
    }
    return proceed;
  }
}
