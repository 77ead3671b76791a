package org.nareva.replication.consensus;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.function.Predicate;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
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
import org.nareva.replication.ReplicatedState;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;

/** Connects Ratis's outgoing side to {@link PeerNetwork}, and fences this replica's candidacy. */
final class RatisTransport implements ServerFactory, RaftServerRpc {
  private static final String PARAMETER_KEY = "nareva.transport";

  /** Shorter than Ratis's timeout, after which an isolated candidate would raise its term again. */
  private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(2);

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
  private final ReplicatedState application;
  private final ElectionGate electionGate;

  RatisTransport(
      GroupConfig config,
      PeerNetwork network,
      ReplicatedState application,
      Predicate<RequestVoteRequestProto> voteRule,
      QuorumTracker quorum,
      ElectionGate electionGate) {
    this.config = config;
    this.network = network;
    this.application = application;
    this.voteRule = voteRule;
    this.quorum = quorum;
    this.electionGate = electionGate;
  }

  Parameters createParameters() {
    Parameters parameters = new Parameters();
    parameters.put(PARAMETER_KEY, this, RatisTransport.class);
    return parameters;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (!voteRule.test(request)) {
      throw new IOException(
          config.selfId() + " may not stand for election before it has caught up");
    }
    var vote =
        RequestVoteReplyProto.parseFrom(
            getRecipient(request.getServerRequest())
                .call(PeerMethod.REQUEST_VOTE, request.toByteArray(), VOTE_TIMEOUT));
    if (request.getPreVote() && vote.getServerReply().getSuccess()) {
      electionGate.close();
    }
    // Ratis ignores a voter that shows an empty log. The fence has already judged that voter.
    // Only the roster removes a replica, so no voter shuts a candidate down.
    return vote.toBuilder().clearLastEntry().clearShouldShutdown().build();
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    PeerClient peer = network.getPeer(follower.getId().toString());
    return new FollowerAppender(division, leader, follower, peer, quorum, application);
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
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        getRecipient(request.getServerRequest())
            .call(PeerMethod.START_ELECTION, request.toByteArray(), VOTE_TIMEOUT));
  }

  private PeerClient getRecipient(RaftRpcRequestProto header) {
    return network.getPeer(header.getReplyId().toStringUtf8());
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
