package org.nareva.replication.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.function.CheckedRunnable;
import org.apache.ratis.util.function.CheckedSupplier;
import org.nareva.replication.Futures;
import org.nareva.replication.payloads.AppendAdmission;
import org.nareva.replication.payloads.BlobStore;

/**
 * Decides which votes, appends and snapshots reach Ratis, and which of its replies leave. An entry
 * is acknowledged only if the fence allows its leader, {@link AppendAdmission} admits it, it is
 * fsynced, and this replica has not entered a later term in the meantime.
 */
public final class RaftReceiver {
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(60);

  private final ElectionGate electionGate;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final StateAdapter state;
  private final Supplier<Fence> fence;
  private final Predicate<RequestVoteRequestProto> voteRule;
  private final AppendAdmission admission;
  private final Consumer<Throwable> fatalErrorHandler;

  /** Admits one append or snapshot chunk at a time. Heartbeats do not take it. */
  private final ReentrantLock logLock = new ReentrantLock();

  /** While Ratis replaces the log by a snapshot, it reports too low a last entry. */
  private final Object snapshotMonitor = new Object();

  private volatile long lastContactNanos = System.nanoTime();

  public RaftReceiver(
      ElectionGate electionGate,
      RaftServer.Division division,
      StateAdapter state,
      Supplier<Fence> fence,
      Predicate<RequestVoteRequestProto> voteRule,
      AppendAdmission admission,
      Consumer<Throwable> fatalErrorHandler) {
    this.electionGate = electionGate;
    this.server = division.getRaftServer();
    this.division = division;
    this.state = state;
    this.fence = fence;
    this.voteRule = voteRule;
    this.admission = admission;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  /** Returns when this replica last accepted a leader's call or granted a vote. */
  long getLastContactNanos() {
    return lastContactNanos;
  }

  public LogPosition getLogPosition() {
    synchronized (snapshotMonitor) {
      synchronized (division) {
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        if (lastEntry == null) {
          SnapshotInfo snapshot = state.getLatestSnapshot();
          lastEntry = snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
        }
        return new LogPosition(Math.max(getTerm(), lastEntry.getTerm()), lastEntry);
      }
    }
  }

  /**
   * Runs {@code action} unless an append or a snapshot chunk is in progress, and keeps them out
   * meanwhile.
   */
  void runIfLogIdle(CheckedRunnable<IOException> action) throws IOException {
    if (logLock.tryLock()) {
      try {
        action.run();
      } finally {
        logLock.unlock();
      }
    }
  }

  public byte[] handleVote(ByteBuffer message) throws IOException {
    RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(message);
    checkRecipient(request.getServerRequest());
    synchronized (snapshotMonitor) {
      if (!voteRule.test(request)) {
        return RequestVoteReplyProto.newBuilder()
            .setServerReply(createRefusal(request.getServerRequest()))
            .setTerm(getFencedTerm())
            .build()
            .toByteArray();
      }
      CheckedSupplier<RequestVoteReplyProto, IOException> call =
          () -> callRatis(() -> server.requestVote(request));
      RequestVoteReplyProto reply = request.getPreVote() ? call.get() : electionGate.runCall(call);
      if (reply.getServerReply().getSuccess()) {
        lastContactNanos = System.nanoTime();
      }
      return reply.toByteArray();
    }
  }

  public byte[] handleAppend(ByteBuffer message) throws IOException {
    AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(message);
    checkRecipient(request.getServerRequest());
    if (request.getEntriesCount() == 0) {
      return appendEntries(request).toByteArray();
    }
    acquireLogLock();
    try {
      // Term and log are checked first, so that no payload is fetched for a rejected append.
      AppendEntriesReplyProto check =
          appendEntries(
              request.toBuilder()
                  .clearEntries()
                  .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                  .build());
      if (check.getResult() != AppendResult.SUCCESS) {
        return check.toByteArray();
      }
      try (BlobStore.Pins _ = admission.acquirePins(request)) {
        var entries = request.getEntriesList().subList(0, admission.countAdmissible(request));
        return appendEntries(request.toBuilder().clearEntries().addAllEntries(entries).build())
            .toByteArray();
      }
    } finally {
      logLock.unlock();
    }
  }

  private AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    if (!fence.get().allowsLeader(request.getLeaderTerm())) {
      return createNotLeaderReply(request);
    }
    CheckedSupplier<AppendEntriesReplyProto, IOException> call =
        () -> callRatis(() -> server.appendEntries(request));
    // An append with entries follows one without, which has already adopted the leader's term.
    AppendEntriesReplyProto reply =
        request.getEntriesCount() == 0 ? electionGate.runCall(call) : call.get();
    if (reply.getResult() != AppendResult.NOT_LEADER) {
      lastContactNanos = System.nanoTime();
    }
    RaftLog log = division.getRaftLog();
    if (reply.getResult() == AppendResult.INCONSISTENCY) {
      // Committed entries match the leader's, even where this replica has purged them.
      long nextIndex = Math.max(reply.getNextIndex(), log.getLastCommittedIndex() + 1);
      return reply.toBuilder().setNextIndex(nextIndex).build();
    }
    // Ratis appends outside the lock under which it votes, so a vote can overtake an append.
    synchronized (division) {
      if (getTerm() != request.getLeaderTerm()) {
        return createNotLeaderReply(request);
      }
    }
    long previousIndex = request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1;
    long matchIndex = previousIndex + request.getEntriesCount();
    if (reply.getResult() == AppendResult.SUCCESS) {
      // Ratis does not wait for the fsync of an entry that its log already had in memory.
      checkFlushed(matchIndex);
    }
    return reply.toBuilder().setMatchIndex(matchIndex).build();
  }

  public byte[] handleSnapshot(ByteBuffer message) throws IOException {
    InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(message);
    checkRecipient(request.getServerRequest());
    acquireLogLock();
    try {
      // Heartbeats make this replica a follower in the leader's term.
      if (!fence.get().allowsLeader(request.getLeaderTerm())
          || getTerm() != request.getLeaderTerm()
          || !division.getInfo().isFollower()) {
        throw new IOException("not a follower in term " + request.getLeaderTerm());
      }
      InstallSnapshotReplyProto reply = installSnapshotChunk(request);
      if (getTerm() != request.getLeaderTerm()) {
        throw new IOException("term " + request.getLeaderTerm() + " has ended");
      }
      return reply.toByteArray();
    } finally {
      logLock.unlock();
    }
  }

  private InstallSnapshotReplyProto installSnapshotChunk(InstallSnapshotRequestProto request)
      throws IOException {
    TermIndex last = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
    RaftLog log = division.getRaftLog();
    if (log.getLastCommittedIndex() >= last.getIndex() || log.contains(last)) {
      checkFlushed(last.getIndex());
      return InstallSnapshotReplyProto.newBuilder()
          .setResult(InstallSnapshotResult.ALREADY_INSTALLED)
          .build();
    }
    if (!request.getSnapshotChunk().getDone()) {
      return server.installSnapshot(request);
    }
    synchronized (snapshotMonitor) {
      if (log.getNextIndex() > last.getIndex()) {
        // These entries conflict with a committed one. Ratis would keep them, and those before.
        callRatis(() -> Futures.await(log.truncate(last.getIndex()), RELOAD_TIMEOUT));
      }
      InstallSnapshotReplyProto reply = server.installSnapshot(request);
      if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
        callRatis(() -> state.awaitInstallation(last.getIndex(), RELOAD_TIMEOUT));
      }
      return reply;
    }
  }

  /** After a failed write, Ratis's memory is ahead of its disk, so the replica has to stop. */
  private <T> T callRatis(CheckedSupplier<T, IOException> call) throws IOException {
    try {
      return call.get();
    } catch (IOException e) {
      fatalErrorHandler.accept(e);
      throw e;
    }
  }

  private void checkFlushed(long index) throws IOException {
    if (division.getRaftLog().getFlushIndex() < index) {
      throw new IOException("entry " + index + " is not fsynced yet");
    }
  }

  private void checkRecipient(RaftRpcRequestProto request) throws IOException {
    if (!request.getReplyId().equals(division.getId().toByteString())
        || !request
            .getRaftGroupId()
            .getId()
            .equals(division.getGroup().getGroupId().toByteString())) {
      throw new IOException("the request is not addressed to " + division.getMemberId());
    }
  }

  private void acquireLogLock() throws IOException {
    try {
      if (!logLock.tryLock(LOCK_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new IOException("an earlier append is still in progress");
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  private AppendEntriesReplyProto createNotLeaderReply(AppendEntriesRequestProto request) {
    return AppendEntriesReplyProto.newBuilder()
        .setServerReply(createRefusal(request.getServerRequest()))
        .setResult(AppendResult.NOT_LEADER)
        .setTerm(getFencedTerm())
        .build();
  }

  private static RaftRpcReplyProto createRefusal(RaftRpcRequestProto request) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(request.getRequestorId())
        .setReplyId(request.getReplyId())
        .setRaftGroupId(request.getRaftGroupId())
        .build();
  }

  /** Returns the term that a refusal reports, so that the sender moves past the mark. */
  private long getFencedTerm() {
    return Math.max(getTerm(), fence.get().getTerm());
  }

  private long getTerm() {
    return division.getInfo().getCurrentTerm();
  }
}
