package org.nareva.replication.consensus;

import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.ReplicatedState;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates the log to one follower. It keeps at most one append and one heartbeat in flight, so a
 * follower that is busy with its disk still confirms the leader.
 *
 * <p>A step runs on whichever thread has appended an entry or received a reply, one at a time and
 * without blocking. The appender's own thread is only the timer of heartbeats.
 */
final class FollowerAppender extends LogAppenderBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowerAppender.class);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(5);
  private static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long ATTACHMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long FIRST_FSYNC_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_BATCH_SIZE = 256 * 1024;
  private static final long NO_INDEX = RaftLog.INVALID_LOG_INDEX;

  private record Call(CompletableFuture<byte[]> reply, long sentNanos) {}

  final long term;
  private final long startNanos = System.nanoTime();
  private final PeerClient peer;
  private final QuorumTracker quorum;
  private final ReplicatedState application;
  private final RaftRpcRequestProto header;
  private final AtomicInteger requestedStepCount = new AtomicInteger();
  private final AtomicBoolean heartbeatRequested = new AtomicBoolean(true);
  private volatile @Nullable Thread timer;
  private volatile long timerNanos = System.nanoTime();
  private volatile long confirmedNanos = timerNanos - HEARTBEAT_TIMEOUT.toNanos();
  private volatile long expiryNanos = timerNanos + HEARTBEAT_TIMEOUT.toNanos();

  // Used only within a step.
  private @Nullable Call heartbeat;
  private @Nullable Call append;
  private @Nullable CompletableFuture<Long> snapshotTransfer;
  private long nextHeartbeatNanos = timerNanos;
  private long nextAttachmentNanos = timerNanos;
  private long lastGrowthNanos = timerNanos;
  private long lastLogIndex = NO_INDEX;
  private long announcedCommitIndex = NO_INDEX;

  /** After a failure, appends wait for the next successful heartbeat. */
  private boolean isPaused;

  /**
   * Falls when the follower's disk was wiped or rolled back. Ratis's own never does, which is safe:
   * the fence makes that follower vote as if it still had what it acknowledged.
   */
  private long matchIndex = NO_INDEX;

  FollowerAppender(
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower,
      PeerClient peer,
      QuorumTracker quorum,
      ReplicatedState application) {
    super(division, leader, follower);
    this.peer = peer;
    this.quorum = quorum;
    this.application = application;
    term = division.getInfo().getCurrentTerm();
    header = RaftSettings.createHeader(division, division.getId(), follower.getId());
  }

  String getPeerId() {
    return peer.getId();
  }

  /** Returns when the last request that the follower has accepted was sent. */
  long getConfirmedNanos() {
    return confirmedNanos;
  }

  /** Returns until when the follower counts toward the quorum without a further reply. */
  long getExpiryNanos() {
    return expiryNanos;
  }

  @Override
  public void run() {
    timer = Thread.currentThread();
    quorum.addAppender(this);
    try {
      while (isRunning() && !Thread.interrupted()) {
        notifyLogAppender();
        LockSupport.parkNanos(Math.max(timerNanos - System.nanoTime(), 1_000_000));
      }
    } finally {
      timer = null;
      quorum.removeAppender(this);
    }
  }

  /** Runs a step, or leaves it to the thread that is running one. */
  @Override
  public void notifyLogAppender() {
    if (timer == null || requestedStepCount.getAndIncrement() > 0) {
      return;
    }
    for (int count = 1; count > 0; count = requestedStepCount.addAndGet(-count)) {
      runGuarded(this::collectReplies);
      runGuarded(this::startAppendIfDue);
      runGuarded(this::startHeartbeatIfDue);
      scheduleTimer();
    }
  }

  /** Ratis would restart a failed appender as a follower that counts toward no commit. */
  private void runGuarded(CheckedRunnable<IOException> action) {
    try {
      action.run();
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("{}: replication step failed", this, e);
      isPaused = true;
    }
  }

  private void collectReplies() throws IOException {
    if (heartbeat != null && heartbeat.reply.isDone()) {
      Call call = heartbeat;
      heartbeat = null;
      runGuarded(() -> handleReply(call, false));
    }
    if (append != null && append.reply.isDone()) {
      Call call = append;
      append = null;
      handleReply(call, true);
    }
    if (snapshotTransfer != null && snapshotTransfer.isDone()) {
      CompletableFuture<Long> transfer = snapshotTransfer;
      snapshotTransfer = null;
      recordMatch(Futures.await(transfer));
    }
  }

  private void scheduleTimer() {
    long now = System.nanoTime();
    long dueNanos = getHeartbeatDueNanos();
    if (dueNanos - now <= 0) {
      dueNanos = now + (heartbeat == null ? 0 : HEARTBEAT_TIMEOUT.toNanos());
    }
    boolean isEarlier = dueNanos - timerNanos < 0;
    timerNanos = dueNanos;
    if (isEarlier) {
      LockSupport.unpark(timer);
    }
  }

  private boolean hasUnannouncedCommit() {
    return Math.min(getRaftLog().getLastCommittedIndex(), matchIndex) > announcedCommitIndex;
  }

  private long getHeartbeatDueNanos() {
    return application.announcesCommits() && hasUnannouncedCommit()
        ? startNanos
        : nextHeartbeatNanos;
  }

  private void startHeartbeatIfDue() throws IOException {
    long now = System.nanoTime();
    if (heartbeat == null
        && (heartbeatRequested.getAndSet(false) || now - getHeartbeatDueNanos() >= 0)) {
      heartbeat = startCall(getPrevious(matchIndex + 1), List.of(), HEARTBEAT_TIMEOUT);
    }
  }

  private void startAppendIfDue() throws IOException {
    RaftLog log = getRaftLog();
    if (lastLogIndex != log.getNextIndex() - 1) {
      lastLogIndex = log.getNextIndex() - 1;
      lastGrowthNanos = System.nanoTime();
    }
    if (append != null || snapshotTransfer != null || isPaused || matchIndex >= lastLogIndex) {
      return;
    }
    long nextIndex = getFollower().getNextIndex();
    TermIndex previous = getPrevious(nextIndex);
    if (nextIndex < log.getStartIndex() || (previous == null && nextIndex > 0)) {
      startSnapshotTransfer(NO_INDEX);
      return;
    }
    List<LogEntryProto> entries = new ArrayList<>();
    long batchSize = 0;
    while (batchSize < MAX_BATCH_SIZE) {
      long index = nextIndex + entries.size();
      LogEntryProto entry;
      try {
        entry = log.get(index);
      } catch (RaftLogIOException e) {
        LOGGER.warn("{}: sending a snapshot instead of entry {}: {}", this, index, e.toString());
        startSnapshotTransfer(index);
        return;
      }
      if (entry == null) {
        break;
      }
      entries.add(entry);
      batchSize += entry.getSerializedSize();
    }
    append = startCall(previous, entries, APPEND_TIMEOUT);
  }

  private void startSnapshotTransfer(long minIndex) {
    snapshotTransfer = stepOnCompletion(Futures.startTask(() -> sendSnapshot(minIndex)));
  }

  private Call startCall(
      @Nullable TermIndex previous, List<LogEntryProto> entries, Duration timeout)
      throws IOException {
    long now = System.nanoTime();
    boolean isIdle = now - lastGrowthNanos > IDLE_DELAY_NANOS && application.isIdle();
    nextHeartbeatNanos = now + RaftSettings.getHeartbeatInterval(isIdle).toNanos();
    long lastIndex = (previous == null ? NO_INDEX : previous.getIndex()) + entries.size();
    long commitIndex = getRaftLog().getLastCommittedIndex();
    // Checked last, so that the entries and the commit index are this term's.
    if (getServer().getInfo().getCurrentTerm() != term
        || !getServer().getInfo().isLeader()
        || quorum.hasTermEnded(term)) {
      throw new IOException("term " + term + " has ended");
    }
    // Ratis cannot transfer a leadership before its first commit, so the followers must time out.
    if (now - startNanos > FIRST_FSYNC_TIMEOUT_NANOS
        && getRaftLog().getFlushIndex() < matchIndex
        && !getServer().getInfo().isLeaderReady()) {
      throw new IOException("the first entry of term " + term + " is not fsynced");
    }
    announcedCommitIndex =
        Math.max(announcedCommitIndex, Math.min(commitIndex, Math.max(lastIndex, matchIndex)));
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(header)
            .setLeaderTerm(term)
            .setLeaderCommit(Math.min(commitIndex, lastIndex))
            .addAllEntries(entries);
    if (previous != null) {
      request.setPreviousLog(previous.toProto());
    }
    ByteString attachment = ByteString.EMPTY;
    if (now - nextAttachmentNanos >= 0) {
      nextAttachmentNanos = now + ATTACHMENT_INTERVAL_NANOS;
      attachment = ByteString.copyFrom(application.createHeartbeatAttachment());
    }
    byte[] message = new AppendMessage(request.build(), isIdle, attachment).encode();
    return new Call(
        stepOnCompletion(peer.startCall(PeerMethod.APPEND_ENTRIES, message, timeout)), now);
  }

  private void handleReply(Call call, boolean isAppend) throws IOException {
    AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(Futures.await(call.reply));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      // Not the inherited method, which takes the lock that a step-down holds.
      getLeaderState().onFollowerTerm(getFollower(), reply.getTerm());
      throw new IOException(peer.getId() + " is in term " + reply.getTerm());
    }
    recordConfirmation(call);
    isPaused = false;
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      if (isAppend) {
        recordMatch(reply.getMatchIndex());
      }
      return;
    }
    if (reply.getNextIndex() <= matchIndex) {
      matchIndex = NO_INDEX;
      announcedCommitIndex = NO_INDEX;
    } else if (!isAppend) {
      return;
    }
    getFollower().setNextIndex(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
  }

  private void recordConfirmation(Call call) {
    getFollower().updateLastRpcResponseTime();
    if (call.sentNanos - confirmedNanos > 0) {
      confirmedNanos = call.sentNanos;
    }
    long oldExpiryNanos = expiryNanos;
    expiryNanos = nextHeartbeatNanos + HEARTBEAT_TIMEOUT.toNanos();
    quorum.handleConfirmation(System.nanoTime() - oldExpiryNanos >= 0);
  }

  private void recordMatch(long index) {
    matchIndex = index;
    getFollower().updateMatchIndex(index);
    getFollower().updateNextIndex(index + 1);
    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
  }

  /** Returns the snapshot's index once the follower has everything up to it. */
  private long sendSnapshot(long minIndex) throws IOException {
    SnapshotInfo snapshot =
        ((StateAdapter) getServer().getStateMachine()).prepareSnapshot(minIndex);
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
    // Ratis attaches its latest voters. With an index after the snapshot's, the next append would
    // remove them, and return the follower to voters from before the snapshot.
    InstallSnapshotRequestProto.Builder chunk = request.toBuilder();
    LogEntryProto.Builder voters = chunk.getLastRaftConfigurationLogEntryProtoBuilder();
    voters.setIndex(
        Math.min(voters.getIndex(), chunk.getSnapshotChunk().getTermIndex().getIndex()));
    if (!chunk.getSnapshotChunk().getDone()) {
      chunk.clearLastRaftConfigurationLogEntryProto();
    }
    byte[] reply =
        peer.callBulk(
            PeerMethod.INSTALL_SNAPSHOT, () -> Unpooled.wrappedBuffer(chunk.build().toByteArray()));
    InstallSnapshotResult result = InstallSnapshotReplyProto.parseFrom(reply).getResult();
    if (result != InstallSnapshotResult.SUCCESS
        && result != InstallSnapshotResult.ALREADY_INSTALLED) {
      throw new IOException(peer.getId() + " answered a snapshot chunk with " + result);
    }
  }

  private <T> CompletableFuture<T> stepOnCompletion(CompletableFuture<T> future) {
    var _ = future.whenComplete((_, _) -> notifyLogAppender());
    return future;
  }

  @Override
  public void triggerHeartbeat() {
    heartbeatRequested.set(true);
    notifyLogAppender();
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
