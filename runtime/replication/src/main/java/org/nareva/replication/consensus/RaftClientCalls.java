package org.nareva.replication.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.nareva.replication.Futures;
import org.nareva.replication.NotLeaderException;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;

/** Blocking proposals and linearizable reads on the local Ratis server. */
public final class RaftClientCalls {
  private static final Duration LEADERSHIP_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SLOW_COMMIT_THRESHOLD = Duration.ofMillis(250);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(5);

  private final RaftServer.Division division;
  private final StateAdapter state;
  private final QuorumTracker quorum;
  private final PeerNetwork network;
  private final ClientId clientId = ClientId.randomId();

  RaftClientCalls(
      RaftServer.Division division, StateAdapter state, QuorumTracker quorum, PeerNetwork network) {
    this.division = division;
    this.state = state;
    this.quorum = quorum;
    this.network = network;
  }

  /**
   * Appends {@code data} in {@code term} or not at all, and waits until it is applied or the term
   * ends. Meanwhile it runs {@code slowCommitListener} if the commit is overdue. It has no timeout,
   * since the entry would stay in the log, and the caller's retry would add another.
   */
  public RaftClientReply commitEntry(ByteString data, long term, Runnable slowCommitListener) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(division.getId())
            .setGroupId(division.getMemberId().getGroupId())
            .setCallId(CallId.getAndIncrement())
            .setMessage(new StateAdapter.Proposal(data, term))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      checkLeaderInTerm(term);
      // The division appends on this thread; its server would pass the request to another.
      var pending = ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
      if (!Futures.awaitCompletion(pending, SLOW_COMMIT_THRESHOLD)) {
        slowCommitListener.run();
      }
      while (!Futures.awaitCompletion(pending, LEADERSHIP_CHECK_INTERVAL)) {
        checkLeaderInTerm(term);
      }
      RaftClientReply reply = Futures.await(pending);
      if (!reply.isSuccess()) {
        throw new NotLeaderException("the entry's commit is not confirmed", reply.getException());
      }
      return reply;
    } catch (IOException | IllegalStateException e) {
      throw new NotLeaderException("the entry's commit is not confirmed", e);
    }
  }

  ClientId getClientId() {
    return clientId;
  }

  /** Commits an entry without a command, and returns its position, which can be a peer's mark. */
  LogPosition commitStartEntry() {
    long term = division.getInfo().getCurrentTerm();
    ByteString data =
        EntryFormat.encodeStartEntry(EntryFormat.Header.create(state.getAppliedIndex()));
    long index = commitEntry(data, term, () -> {}).getLogIndex();
    return new LogPosition(term, TermIndex.valueOf(term, index));
  }

  /**
   * Returns an index that covers every commit before this call. Ratis's own linearizable read is
   * not used: it skips the heartbeats if the commit index is unchanged since the previous read, so
   * a deposed leader would answer from its old state.
   */
  public long confirmReadIndex() throws IOException {
    long term = division.getInfo().getCurrentTerm();
    checkLeaderInTerm(term);
    long readIndex = division.getRaftLog().getLastCommittedIndex();
    try {
      if (!quorum.confirmLeadership(term, QUORUM_TIMEOUT)) {
        throw new NotLeaderException("no majority confirms term " + term);
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    return readIndex;
  }

  public void awaitLinearizable() {
    long term = division.getInfo().getCurrentTerm();
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    if (leaderId == null) {
      throw new NotLeaderException(division.getId() + " knows no leader");
    }
    try {
      long readIndex =
          leaderId.equals(division.getId()) ? confirmReadIndex() : requestReadIndex(leaderId);
      if (!state.awaitApplied(term, readIndex, APPLY_TIMEOUT)) {
        throw new NotLeaderException(division.getId() + " has not applied entry " + readIndex);
      }
    } catch (IOException e) {
      throw new NotLeaderException("leader " + leaderId + " confirmed no read index", e);
    }
  }

  private long requestReadIndex(RaftPeerId leaderId) throws IOException {
    PeerClient leader = network.getPeer(leaderId.toString());
    return ByteBuffer.wrap(leader.call(PeerMethod.GET_READ_INDEX, new byte[0], QUORUM_TIMEOUT))
        .getLong();
  }

  byte[] handleReadIndex() throws IOException {
    return ByteBuffer.allocate(Long.BYTES).putLong(confirmReadIndex()).array();
  }

  /**
   * Starts to refuse proposals until {@code peerId} has the whole log and is elected. If that takes
   * over 3 s, the term's heartbeats stop, so that the followers elect a leader themselves.
   */
  public void transferLeadership(String peerId) {
    long term = division.getInfo().getCurrentTerm();
    var target = RaftPeerId.valueOf(peerId);
    if (!division.getInfo().isLeader() || target.equals(division.getId())) {
      return;
    }
    quorum.endTermAfter(term, TRANSFER_TIMEOUT);
    var request =
        new TransferLeadershipRequest(
            clientId,
            division.getId(),
            division.getMemberId().getGroupId(),
            CallId.getAndIncrement(),
            target,
            TRANSFER_TIMEOUT.toMillis());
    // Blocked file operations may hold every carrier of the virtual threads.
    var _ =
        Futures.startTask(
            Thread.ofPlatform().daemon(),
            () -> division.getRaftServer().transferLeadership(request));
  }

  private void checkLeaderInTerm(long term) {
    DivisionInfo info = division.getInfo();
    if (!info.isLeader() || !info.isLeaderReady() || info.getCurrentTerm() != term) {
      throw new NotLeaderException(division.getId() + " is not the leader of term " + term);
    }
  }
}
