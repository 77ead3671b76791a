package org.nareva.replication.consensus;

import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.payloads.AppendAdmission;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's thread for one follower. It keeps at most one append and one heartbeat in flight, so
 * a follower that is busy with its disk still confirms the leader. A follower that lacks a payload
 * acknowledges only the entries before it; see {@link AppendAdmission}.
 *
 * <p>Unlike Ratis's appenders, it lowers the match index when the follower no longer has that
 * entry, which happens after the follower's disk was wiped or rolled back.
 */
final class FollowerAppender extends LogAppenderBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowerAppender.class);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(5);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long PAYLOAD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long METADATA_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(120);
  private static final int MAX_BATCH_SIZE = 256 * 1024;
  private static final long NO_INDEX = RaftLog.INVALID_LOG_INDEX;

  /** A call in flight. {@code lastIndex} is that of its last entry, or else of the previous one. */
  private record Call(CompletableFuture<byte[]> reply, long lastIndex, long sentNanos) {}

  private final PeerClient peer;
  private final QuorumTracker quorum;
  private final long term;
  private final Semaphore wakeUps = new Semaphore(0);
  private final AtomicBoolean heartbeatRequested = new AtomicBoolean(true);

  private @Nullable Call heartbeat;
  private @Nullable Call append;
  private @Nullable CompletableFuture<Long> snapshotTransfer;
  private long nextHeartbeatNanos = System.nanoTime();
  private long nextAppendNanos = System.nanoTime();
  private long nextMetadataNanos = System.nanoTime();
  private long announcedCommitIndex = NO_INDEX;

  /** The entry whose payload the follower lacks. Its commit ends the delay of the next append. */
  private long blockedIndex = Long.MAX_VALUE;

  FollowerAppender(
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower,
      PeerClient peer,
      QuorumTracker quorum) {
    super(division, leader, follower);
    this.peer = peer;
    this.quorum = quorum;
    term = division.getInfo().getCurrentTerm();
  }

  @Override
  public void run() throws InterruptedException {
    Runnable trigger = this::triggerHeartbeat;
    quorum.addHeartbeatTrigger(trigger);
    try {
      while (isRunning()) {
        long stepNanos = System.nanoTime();
        try {
          runStep();
        } catch (IOException | RuntimeException e) {
          // Ratis would restart a failed appender as a follower that counts toward no commit.
          LOGGER.debug("{}: replication step failed", this, e);
          nextAppendNanos = System.nanoTime() + RETRY_DELAY_NANOS;
        }
        if (wakeUps.tryAcquire(getIdleNanos(stepNanos), TimeUnit.NANOSECONDS)) {
          wakeUps.drainPermits();
        }
      }
    } finally {
      quorum.removeHeartbeatTrigger(trigger);
    }
  }

  private long getIdleNanos(long now) {
    long untilHeartbeat = nextHeartbeatNanos - now;
    long untilAppend = (nextAppendNanos - now > 0 ? nextAppendNanos : nextMetadataNanos) - now;
    return Math.min(
        untilHeartbeat > 0 ? untilHeartbeat : RETRY_DELAY_NANOS,
        untilAppend > 0 ? untilAppend : Long.MAX_VALUE);
  }

  private void runStep() throws IOException {
    if (heartbeat != null && heartbeat.reply.isDone()) {
      Call finished = heartbeat;
      heartbeat = null;
      handleReply(finished, false);
    }
    if (heartbeat == null && isHeartbeatDue()) {
      nextHeartbeatNanos = System.nanoTime() + RaftSettings.HEARTBEAT_INTERVAL.toNanos();
      TermIndex matched = getPrevious(getFollower().getMatchIndex() + 1);
      heartbeat = startCall(matched, List.of(), HEARTBEAT_TIMEOUT);
    }
    if (append != null && append.reply.isDone()) {
      Call finished = append;
      append = null;
      handleReply(finished, true);
      wakeUps.release();
    }
    if (snapshotTransfer != null && snapshotTransfer.isDone()) {
      CompletableFuture<Long> finished = snapshotTransfer;
      snapshotTransfer = null;
      recordMatch(Futures.await(finished, Duration.ZERO));
    }
    if (getRaftLog().getLastCommittedIndex() >= blockedIndex) {
      blockedIndex = Long.MAX_VALUE;
      nextAppendNanos = System.nanoTime();
    }
    if (append == null
        && snapshotTransfer == null
        && System.nanoTime() - nextAppendNanos >= 0
        && getFollower().getMatchIndex() < getRaftLog().getNextIndex() - 1) {
      startAppend();
    }
  }

  private boolean isHeartbeatDue() {
    long commitIndex =
        Math.min(getRaftLog().getLastCommittedIndex(), getFollower().getMatchIndex());
    return heartbeatRequested.getAndSet(false)
        || System.nanoTime() - nextHeartbeatNanos >= 0
        || (commitIndex > announcedCommitIndex && !hasAppendEntries());
  }

  private void startAppend() throws IOException {
    long nextIndex = getFollower().getNextIndex();
    TermIndex previous = getPrevious(nextIndex);
    if (nextIndex < getRaftLog().getStartIndex() || (previous == null && nextIndex > 0)) {
      snapshotTransfer = wakeOnCompletion(Futures.startTask(this::sendSnapshot));
      return;
    }
    List<LogEntryProto> entries = new ArrayList<>();
    long batchSize = 0;
    while (batchSize < MAX_BATCH_SIZE) {
      LogEntryProto entry = getRaftLog().get(nextIndex + entries.size());
      if (entry == null) {
        break;
      }
      entries.add(entry);
      batchSize += entry.getSerializedSize();
    }
    long now = System.nanoTime();
    // Ratis logs each commit index. No client waits for that entry, so it joins the next append.
    if (now - nextMetadataNanos < 0 && entries.stream().allMatch(LogEntryProto::hasMetadataEntry)) {
      return;
    }
    nextMetadataNanos = now + METADATA_DELAY_NANOS;
    append = startCall(previous, entries, APPEND_TIMEOUT);
  }

  private Call startCall(
      @Nullable TermIndex previous, List<LogEntryProto> entries, Duration timeout) {
    long sentNanos = System.nanoTime();
    long lastIndex = (previous == null ? NO_INDEX : previous.getIndex()) + entries.size();
    long commitIndex = getRaftLog().getLastCommittedIndex();
    // This throws if the term has changed, so the entries and commit index are this term's.
    AppendEntriesRequestProto request =
        getLeaderState()
            .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getDefault())
            .toBuilder()
            .setLeaderCommit(Math.min(commitIndex, lastIndex))
            .build();
    announcedCommitIndex = Math.max(announcedCommitIndex, request.getLeaderCommit());
    getFollower().updateLastRpcSendTime(entries.isEmpty());
    CompletableFuture<byte[]> reply =
        peer.startCall(PeerMethod.APPEND_ENTRIES, request.toByteArray(), timeout);
    return new Call(wakeOnCompletion(reply), lastIndex, sentNanos);
  }

  private void handleReply(Call call, boolean isAppend) throws IOException {
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(Futures.await(call.reply, Duration.ZERO));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      // Not the inherited method, which takes the lock that a step-down holds while it waits for
      // this thread to end.
      getLeaderState().onFollowerTerm(getFollower(), reply.getTerm());
      throw new IOException(peer.getId() + " is in term " + reply.getTerm());
    }
    FollowerInfo follower = getFollower();
    follower.updateLastRpcResponseTime();
    quorum.recordConfirmation(peer.getId(), term, call.sentNanos);
    getLeaderState().onFollowerCommitIndex(follower, reply.getFollowerCommit());
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      if (isAppend) {
        recordMatch(reply.getMatchIndex());
        if (reply.getMatchIndex() < call.lastIndex) {
          blockedIndex = reply.getMatchIndex() + 1;
          nextAppendNanos = System.nanoTime() + PAYLOAD_POLL_NANOS;
        }
      }
      return;
    }
    if (reply.getNextIndex() <= follower.getMatchIndex()) {
      follower.setSnapshotIndex(NO_INDEX); // The only way to lower Ratis's match index.
      announcedCommitIndex = NO_INDEX;
    } else if (!isAppend) {
      return;
    }
    follower.setNextIndex(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
  }

  private void recordMatch(long index) {
    getFollower().updateMatchIndex(index);
    getFollower().setNextIndex(index + 1);
    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
  }

  /** Returns the snapshot's index once the follower has everything up to it. */
  private long sendSnapshot() throws IOException {
    SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
    if (snapshot == null || !peer.isResponsive()) {
      throw new IOException("no snapshot can be sent to " + peer.getId());
    }
    // Ratis closes the snapshot file only at the end of the iteration, so it always runs through.
    IOException failure = null;
    for (InstallSnapshotRequestProto request :
        newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
      try {
        if (failure == null) {
          sendSnapshotChunk(request);
        }
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return snapshot.getIndex();
  }

  private void sendSnapshotChunk(InstallSnapshotRequestProto request) throws IOException {
    if (request.getLeaderTerm() != term) {
      throw new IOException("term " + term + " has ended");
    }
    byte[] reply =
        peer.callBulk(
            PeerMethod.INSTALL_SNAPSHOT, () -> Unpooled.wrappedBuffer(request.toByteArray()));
    InstallSnapshotResult result = InstallSnapshotReplyProto.parseFrom(reply).getResult();
    if (result != InstallSnapshotResult.SUCCESS
        && result != InstallSnapshotResult.ALREADY_INSTALLED) {
      throw new IOException(peer.getId() + " answered a snapshot chunk with " + result);
    }
  }

  private <T> CompletableFuture<T> wakeOnCompletion(CompletableFuture<T> future) {
    var _ = future.whenComplete((_, _) -> wakeUps.release());
    return future;
  }

  @Override
  public void notifyLogAppender() {
    wakeUps.release();
  }

  @Override
  public void triggerHeartbeat() {
    heartbeatRequested.set(true);
    wakeUps.release();
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
