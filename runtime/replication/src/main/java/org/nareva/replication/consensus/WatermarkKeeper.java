package org.nareva.replication.consensus;

import static org.nareva.replication.Watermarks.getEpochStart;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.NotLeaderException;
import org.nareva.replication.WatermarkStore;
import org.nareva.replication.WatermarkStore.Register;
import org.nareva.replication.WatermarkStore.Watermark;
import org.nareva.replication.Watermarks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes every call to the {@link WatermarkStore}: a leader's, and a starting replica's claim of an
 * epoch. verification/watermark.cpp checks the rules. Thread-safe.
 */
final class WatermarkKeeper implements Watermarks {
  private static final Logger LOGGER = LoggerFactory.getLogger(WatermarkKeeper.class);
  private static final Duration STORE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration READ_INTERVAL = Duration.ofSeconds(3);
  private static final Duration CLAIM_INTERVAL = Duration.ofMillis(200);

  private final String selfId;
  private final RaftNode node;
  private final long ownerId;
  private final Semaphore wakeUps = new Semaphore(0);
  private final Lock requestLock = new ReentrantLock();
  private volatile @Nullable WatermarkStore store;

  /** The last term in which this process, as the leader, has compared its log with the store. */
  private volatile long verifiedTerm;

  private volatile TermIndex storedEntry = TermIndex.INITIAL_VALUE;

  /** When the store last showed that it has a watermark. */
  private volatile long confirmedNanos = System.nanoTime();

  /** Valid for the life of this process. Only the thread of {@link #run} uses it. */
  private Register claim = Register.EMPTY;

  WatermarkKeeper(String selfId, RaftNode node) {
    this.selfId = selfId;
    this.node = node;
    ownerId = LogHistory.computeNonce(node.getCalls().getClientId().toByteString());
  }

  @Override
  public void setStore(WatermarkStore newStore) {
    store = newStore;
  }

  void wakeUp() {
    wakeUps.release();
  }

  /** Starts after an interval, in which peers that are starting too make a claim unnecessary. */
  void run() throws InterruptedException {
    Thread.sleep(STORE_INTERVAL);
    while (true) {
      try {
        if (store != null && node.isLeader()) {
          awaitStored();
          replaceLostWatermark();
        } else if (store != null && node.needsEpoch()) {
          restartWithMajority();
        }
      } catch (IOException | NotLeaderException e) {
        LOGGER.debug("{}: a call to the watermark store failed", selfId, e);
      }
      Duration interval = node.hasAppliedMark() ? STORE_INTERVAL : CLAIM_INTERVAL;
      if (wakeUps.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS)) {
        wakeUps.drainPermits();
      }
    }
  }

  /** The store can lose the watermark while this group is idle, and no commit would replace it. */
  private void replaceLostWatermark() throws IOException, InterruptedException {
    if (System.nanoTime() - confirmedNanos < READ_INTERVAL.toNanos()) {
      return;
    }
    if (getStore().update(Register.EMPTY).watermark() == null) {
      verifiedTerm = 0;
      awaitStored();
    }
    confirmedNanos = System.nanoTime();
  }

  /** The claim fences the absent replicas, so the watermark that it returns is final for them. */
  private void restartWithMajority() throws IOException, InterruptedException {
    if (claim.watermark() == null) {
      Register current = getStore().update(Register.EMPTY);
      claim = current.watermark() == null ? current : claimEpoch(current);
    }
    if (claim.watermark() != null) {
      node.takeMark(claim.term(), claim.watermark());
    }
  }

  private Register claimEpoch(Register current) throws IOException, InterruptedException {
    long term = getEpochStart(Math.max(current.term(), node.getTerm())) + TERMS_PER_EPOCH;
    var request = new Register(term, ownerId, null);
    Register reply = getStore().update(request);
    if (!reply.hasOwnerOf(request)) {
      throw new IOException("another replica has claimed term " + reply.term());
    }
    LOGGER.info("{}: claimed epoch {}", selfId, term / TERMS_PER_EPOCH);
    return reply;
  }

  @Override
  public void awaitStored() throws IOException, InterruptedException {
    TermIndex applied = node.getState().getLastAppliedTermIndex();
    requestLock.lockInterruptibly();
    try {
      if (verifiedTerm != node.getTerm() || storedEntry.compareTo(applied) < 0) {
        storeWith(getStore());
      }
    } finally {
      requestLock.unlock();
    }
  }

  @Override
  public void storeWith(WatermarkStore carrier) throws IOException, InterruptedException {
    long term = node.getTerm();
    if (verifiedTerm != term) {
      verifyTerm(term);
    }
    TermIndex applied = node.getState().getLastAppliedTermIndex();
    if (!node.isLeader() || applied.getTerm() != term) {
      throw new NotLeaderException(selfId + " is not the leader of term " + term);
    }
    var request = new Register(term, ownerId, new Watermark(term, applied.getIndex(), ownerId));
    Register reply = carrier.update(request);
    if (!reply.hasOwnerOf(request)) {
      throw endTerm(term, reply);
    }
    storedEntry = applied;
    confirmedNanos = System.nanoTime();
  }

  /** Reserves {@code term} at the store, so that no earlier leader's watermark arrives later. */
  private void verifyTerm(long term) throws IOException, InterruptedException {
    requestLock.lockInterruptibly();
    try {
      if (verifiedTerm == term) {
        return;
      }
      // From this entry on, the log shows who leads the term.
      if (!node.isLeader() || node.getCalls().commitStartEntry().term() != term) {
        throw new NotLeaderException(selfId + " is not the leader of term " + term);
      }
      var request = new Register(term, ownerId, null);
      Register reply = getStore().update(request);
      Watermark watermark = reply.watermark();
      if (!reply.hasOwnerOf(request)) {
        throw endTerm(term, reply);
      }
      if (watermark != null && !node.getState().hasApplied(watermark)) {
        if (getEpochStart(term) <= watermark.term()) {
          throw endTerm(term, reply);
        }
        LOGGER.warn("{}: no replica has {}; the group continues without it", selfId, watermark);
        getStore().handleLoss(term / TERMS_PER_EPOCH);
      }
      verifiedTerm = term;
    } finally {
      requestLock.unlock();
    }
  }

  /** Moves the group to a new epoch, unless the store's term is that of this leader's successor. */
  private NotLeaderException endTerm(long term, Register current)
      throws IOException, InterruptedException {
    var _ = node.getCalls().confirmReadIndex();
    if (node.getTerm() == term) {
      node.raiseTerm(claimEpoch(current).term());
    }
    return new NotLeaderException("the watermark store has ended term " + term);
  }

  private WatermarkStore getStore() {
    return Objects.requireNonNull(store, "the group has no watermark store");
  }
}
