package org.nareva.replication.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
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
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.function.CheckedSupplier;
import org.nareva.replication.Futures;

/**
 * Decides which votes, appends and snapshots reach Ratis, and which of its replies leave. An entry
 * is acknowledged only if the fence allows its leader, it is fsynced, and this replica has not
 * entered a later term in the meantime.
 */
final class RaftReceiver {
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(60);

  private final ElectionGate electionGate;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final StateAdapter state;
  private final Supplier<Fence> fence;
  private final Predicate<RequestVoteRequestProto> voteRule;
  private final Consumer<Throwable> fatalErrorHandler;

  /** Admits one append or snapshot chunk at a time. Heartbeats do not take it. */
  private final ReentrantLock logLock = new ReentrantLock();

  /** While Ratis replaces the log by a snapshot, it reports too low a last entry. */
  private final Object snapshotMonitor = new Object();

  RaftReceiver(
      ElectionGate electionGate,
      RaftServer.Division division,
      StateAdapter state,
      Supplier<Fence> fence,
      Predicate<RequestVoteRequestProto> voteRule,
      Consumer<Throwable> fatalErrorHandler) {
    this.electionGate = electionGate;
    this.server = division.getRaftServer();
    this.division = division;
    this.state = state;
    this.fence = fence;
    this.voteRule = voteRule;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  LogPosition getLogPosition() {
    synchronized (snapshotMonitor) {
      TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
      if (lastEntry == null) {
        SnapshotInfo snapshot = state.getLatestSnapshot();
        lastEntry = snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
      }
      return new LogPosition(Math.max(getTerm(), lastEntry.getTerm()), lastEntry);
    }
  }

  /**
   * {@code clientId} is that of this replica's proposals.
   *
   * @throws IOException from a candidacy until its first entry, since a foreign disk's entries of
   *     that term could not be compared yet
   */
  HistoryCheck.Report createReport(ClientId clientId) throws IOException {
    synchronized (snapshotMonitor) {
      LogPosition initial = getLogPosition();
      boolean isElecting =
          initial.lastEntry().getTerm() < initial.term() && !division.getInfo().isFollower();
      LogHistory history = state.readHistory(division.getRaftLog());
      LogPosition position = getLogPosition();
      if (fence.get().mark() != null && (isElecting || position.term() != initial.term())) {
        throw new IOException("the election of term " + position.term() + " has not ended");
      }
      if (division.getInfo().isLeader() && getTerm() == position.term()) {
        history.addLeader(position.term(), clientId);
      }
      // Read last: a report without a mark describes the disk as it was at the start.
      return new HistoryCheck.Report(position, fence.get().mark(), history);
    }
  }

  /**
   * Stands for election without a pre-vote, as in a leadership transfer. Returns false if this
   * replica is no longer a follower in the term of {@code position}.
   */
  boolean startElection(LogPosition position) throws IOException {
    if (position.lastEntry().getTerm() < position.term()) {
      return forceElection(
          () -> RatisRoles.startElection(division, position.term()), Duration.ZERO);
    }
    RaftPeerId leaderId =
        Objects.requireNonNullElse(division.getInfo().getLeaderId(), division.getId());
    TermIndex last = position.lastEntry();
    var request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(RaftSettings.createHeader(division, leaderId, division.getId()))
            // Ratis takes index 0 of term 0 for an empty log.
            .setLeaderLastEntry(
                TermIndex.valueOf(last.getTerm(), Math.max(0, last.getIndex())).toProto());
    return forceElection(() -> server.startLeaderElection(request.build()), Duration.ZERO)
        .getServerReply()
        .getSuccess();
  }

  /** Becomes a follower in {@code term}, if that is above this replica's own. */
  void raiseTerm(long term) throws IOException {
    var _ = electionGate.runCall(() -> callRatis(() -> RatisRoles.raiseTerm(division, term)));
  }

  byte[] handleTransfer(ByteBuffer message) throws IOException {
    var request = StartLeaderElectionRequestProto.parseFrom(message);
    checkRecipient(request.getServerRequest());
    return forceElection(() -> server.startLeaderElection(request), LOCK_TIMEOUT).toByteArray();
  }

  /**
   * Ratis appends outside its role lock, so a late append could truncate a new leader's log. Its
   * own timer waits for appends, but its call for an election does not.
   */
  private <T> T forceElection(CheckedSupplier<T, IOException> election, Duration lockTimeout)
      throws IOException {
    CheckedSupplier<T, IOException> start =
        () -> {
          electionGate.close();
          return callRatis(election);
        };
    return Futures.runLocked(logLock, lockTimeout, () -> electionGate.runCall(start));
  }

  byte[] handleVote(ByteBuffer message) throws IOException {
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
          () -> callRatis(() -> decideVote(request));
      return (request.getPreVote() ? call.get() : electionGate.runCall(call)).toByteArray();
    }
  }

  /**
   * Ratis rejects a candidate that is not in this log's voters, which a longer log may have added.
   */
  private RequestVoteReplyProto decideVote(RequestVoteRequestProto request) throws IOException {
    var candidateId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    if (division.getRaftConf().getCurrentPeers().stream()
        .anyMatch(peer -> peer.getId().equals(candidateId))) {
      return server.requestVote(request);
    }
    // The same log has the same voters.
    BooleanSupplier isLogAhead =
        () ->
            TermIndex.valueOf(request.getCandidateLastEntry())
                    .compareTo(getLogPosition().lastEntry())
                > 0;
    boolean isGranted =
        isLogAhead.getAsBoolean()
            && (request.getPreVote()
                || RatisRoles.voteInNewTerm(
                    division, request.getCandidateTerm(), candidateId, isLogAhead));
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(createRefusal(request.getServerRequest()).toBuilder().setSuccess(isGranted))
        .setTerm(getTerm())
        .build();
  }

  AppendEntriesReplyProto handleAppend(AppendEntriesRequestProto request) throws IOException {
    checkRecipient(request.getServerRequest());
    if (!fence.get().allowsLeader(request.getLeaderTerm())) {
      return createNotLeaderReply(request);
    }
    if (request.getEntriesCount() == 0) {
      return electionGate.runCall(() -> appendEntries(request));
    }
    if (getTerm() != request.getLeaderTerm() || !division.getInfo().isFollower()) {
      // Adopts the term within the gate, which must not be held across the entries' fsync.
      var reply =
          handleAppend(
              request.toBuilder()
                  .clearEntries()
                  .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                  .build());
      if (reply.getResult() != AppendResult.SUCCESS) {
        return reply;
      }
    }
    var reply = Futures.runLocked(logLock, LOCK_TIMEOUT, () -> appendEntries(request));
    // Ratis appends outside the lock under which it votes, so a vote can overtake an append.
    return electionGate.runCall(
        () -> getTerm() == request.getLeaderTerm() ? reply : createNotLeaderReply(request));
  }

  private AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    AppendEntriesReplyProto reply = callRatis(() -> server.appendEntries(request));
    RaftLog log = division.getRaftLog();
    if (reply.getResult() == AppendResult.INCONSISTENCY) {
      var _ = callRatis(() -> requireSameCommits(request));
      // Committed entries match the leader's, even where this replica has purged them.
      long nextIndex = Math.max(reply.getNextIndex(), log.getLastCommittedIndex() + 1);
      return reply.toBuilder().setNextIndex(nextIndex).build();
    }
    long previousIndex = request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1;
    long matchIndex = previousIndex + request.getEntriesCount();
    if (reply.getResult() == AppendResult.SUCCESS) {
      // Ratis does not wait for the fsync of an entry that its log already had in memory.
      checkFlushed(matchIndex);
    }
    return reply.toBuilder().setMatchIndex(matchIndex).build();
  }

  /**
   * A new epoch drops the commits after the watermark that only absent replicas have. Such a
   * replica cannot undo them, so it stops, and the {@link HistoryCheck} refuses its disk.
   */
  private boolean requireSameCommits(AppendEntriesRequestProto request) throws IOException {
    LogHistory applied = state.copyAppliedHistory();
    boolean hasConflict =
        (request.hasPreviousLog()
                && applied.hasOtherCommit(TermIndex.valueOf(request.getPreviousLog())))
            || request.getEntriesList().stream()
                .map(TermIndex::valueOf)
                .anyMatch(applied::hasOtherCommit);
    if (hasConflict && getTerm() == request.getLeaderTerm()) {
      throw new IOException(
          "the leader of term " + getTerm() + " lacks an entry that is applied here");
    }
    return true;
  }

  byte[] handleSnapshot(ByteBuffer message) throws IOException {
    InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(message);
    checkRecipient(request.getServerRequest());
    var reply = Futures.runLocked(logLock, LOCK_TIMEOUT, () -> installSnapshotChunk(request));
    if (electionGate.runCall(this::getTerm) != request.getLeaderTerm()) {
      throw new IOException("term " + request.getLeaderTerm() + " has ended");
    }
    return reply.toByteArray();
  }

  private InstallSnapshotReplyProto installSnapshotChunk(InstallSnapshotRequestProto request)
      throws IOException {
    // Heartbeats make this replica a follower in the leader's term.
    if (!fence.get().allowsLeader(request.getLeaderTerm())
        || getTerm() != request.getLeaderTerm()
        || !division.getInfo().isFollower()) {
      throw new IOException("not a follower in term " + request.getLeaderTerm());
    }
    TermIndex last = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
    RaftLog log = division.getRaftLog();
    if (log.getLastCommittedIndex() >= last.getIndex() || log.contains(last)) {
      checkFlushed(last.getIndex());
      return InstallSnapshotReplyProto.newBuilder()
          .setResult(InstallSnapshotResult.ALREADY_INSTALLED)
          .build();
    }
    if (request.getSnapshotChunk().getRequestIndex() == 0) {
      state.deletePartialSnapshots();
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
            .equals(division.getMemberId().getGroupId().toByteString())) {
      throw new IOException("the request is not addressed to " + division.getMemberId());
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

  /**
   * Returns the term that a refusal reports, so that the sender moves past the mark. Without a
   * mark, the stored term may be from another history, and must depose no leader.
   */
  private long getFencedTerm() {
    return fence.get().mark() == null ? 0 : Math.max(getTerm(), fence.get().getTerm());
  }

  private long getTerm() {
    return division.getInfo().getCurrentTerm();
  }
}
