package org.nareva.replication.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;

/** Connects Ratis's outgoing side to {@link PeerNetwork}, and fences this replica's candidacy. */
public final class RatisTransport implements ServerFactory, RaftServerRpc {
  private static final String PARAMETER_KEY = "nareva.transport";
  private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(3);

  /**
   * Shorter than Ratis's timeout, after which it repeats a forced election in a new term, without a
   * pre-vote and outside the {@link ElectionGate}. Failed calls make the candidate a follower.
   */
  private static final Duration FORCED_VOTE_TIMEOUT = RaftSettings.ELECTION_TIMEOUT;

  /** Ratis instantiates this class by name. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(PARAMETER_KEY, RatisTransport.class);
    }
  }

  private final GroupConfig config;
  private final PeerNetwork network;
  private final Predicate<RequestVoteRequestProto> voteRule;
  private final QuorumTracker quorum;
  private final ElectionGate electionGate = new ElectionGate(Duration.ofMillis(250));
  private final AtomicLong voteRequestCount = new AtomicLong();
  private volatile long abstentionEndNanos = System.nanoTime();
  private volatile long lastPreVoteTerm = -1;

  public RatisTransport(
      GroupConfig config,
      PeerNetwork network,
      Predicate<RequestVoteRequestProto> voteRule,
      QuorumTracker quorum) {
    this.config = config;
    this.network = network;
    this.voteRule = voteRule;
    this.quorum = quorum;
  }

  public Parameters createParameters() {
    Parameters parameters = new Parameters();
    parameters.put(PARAMETER_KEY, this, RatisTransport.class);
    return parameters;
  }

  /** Keeps this replica from standing for election for {@code duration}. It still votes. */
  public void abstainFromCandidacy(Duration duration) {
    abstentionEndNanos = System.nanoTime() + duration.toNanos();
  }

  boolean isAbstaining() {
    return System.nanoTime() - abstentionEndNanos < 0;
  }

  public ElectionGate getElectionGate() {
    return electionGate;
  }

  public long getVoteRequestCount() {
    return voteRequestCount.get();
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    voteRequestCount.incrementAndGet();
    if (request.getPreVote()) {
      lastPreVoteTerm = request.getCandidateTerm();
    } else {
      electionGate.reopen();
    }
    if (isAbstaining()) {
      throw new IOException(config.selfId() + " leaves this election to its peers");
    }
    // A candidate has voted for itself, so the rule for its vote applies.
    if (!voteRule.test(request)) {
      throw new IOException(
          config.selfId() + " may not stand for election before it has caught up");
    }
    boolean forced = request.getCandidateTerm() > lastPreVoteTerm + 1;
    Duration timeout = forced ? FORCED_VOTE_TIMEOUT : VOTE_TIMEOUT;
    byte[] reply =
        network
            .getPeer(request.getServerRequest().getReplyId().toStringUtf8())
            .call(PeerMethod.REQUEST_VOTE, request.toByteArray(), timeout);
    RequestVoteReplyProto vote = RequestVoteReplyProto.parseFrom(reply);
    if (request.getPreVote() && vote.getServerReply().getSuccess() && !electionGate.tryClose()) {
      throw new IOException(config.selfId() + " is answering another candidate or a leader");
    }
    // Ratis ignores a voter that shows an empty log. The fence has already judged that voter.
    return vote.toBuilder().clearLastEntry().build();
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    try {
      PeerClient peer = network.getPeer(follower.getId().toString());
      return new FollowerAppender(division, leader, follower, peer, quorum);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("FollowerAppender sends entries itself");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("FollowerAppender sends snapshots itself");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    throw new UnsupportedOperationException("leadership is never transferred to a named peer");
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return config.listenAddress();
  }

  // RaftReplica starts and closes the network, and PeerClient reconnects by itself.

  @Override
  public void start() {}

  @Override
  public void close() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}
}
