package org.nareva.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the peers after a missed heartbeat, and starts an election if {@link
 * FailoverStatus#isSuccessor} selects this replica. Ratis's own timer, which takes up to two
 * election timeouts and can split the vote, remains as the fallback. Used by one thread.
 */
final class FailoverMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private final GroupConfig config;
  private final List<PeerClient> peers;
  private final RaftServer.Division division;
  private final Supplier<Duration> silence;
  private final Supplier<FailoverStatus> localStatus;
  private final Map<String, Future<byte[]>> calls = new HashMap<>();
  private final Map<String, FailoverStatus> statuses = new HashMap<>();
  private final Set<String> failedPeerIds = new HashSet<>();

  FailoverMonitor(
      GroupConfig config,
      List<PeerClient> peers,
      RaftServer.Division division,
      Supplier<Duration> silence,
      Supplier<FailoverStatus> localStatus) {
    this.config = config;
    this.peers = peers;
    this.division = division;
    this.silence = silence;
    this.localStatus = localStatus;
  }

  /** Returns the time until the next step is due. */
  Duration runStep() throws IOException {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    Duration remaining =
        leaderId == null || !division.getInfo().isFollower()
            ? FailoverStatus.MISSED_HEARTBEAT
            : FailoverStatus.MISSED_HEARTBEAT.minus(silence.get());
    if (remaining.isPositive()) {
      calls.clear();
      statuses.clear();
      failedPeerIds.clear();
      return remaining;
    }
    peers.forEach(this::pollPeer);
    FailoverStatus self = localStatus.get();
    statuses.put(config.selfId(), self);
    boolean leaderGone =
        failedPeerIds.contains(leaderId.toString()) || statuses.containsKey(leaderId.toString());
    if (FailoverStatus.isSuccessor(config.selfId(), statuses, leaderGone, config.getMajority())) {
      startElection(leaderId, self);
    }
    return POLL_INTERVAL;
  }

  private void pollPeer(PeerClient peer) {
    Future<byte[]> call = calls.get(peer.getId());
    if (call != null) {
      if (!call.isDone()) {
        return;
      }
      if (call.state() == Future.State.SUCCESS) {
        statuses.put(peer.getId(), FailoverStatus.decode(call.resultNow()));
      } else {
        statuses.remove(peer.getId());
        failedPeerIds.add(peer.getId());
      }
    }
    calls.put(
        peer.getId(),
        peer.startCall(PeerMethod.GET_FAILOVER_STATUS, new byte[0], RaftSettings.ELECTION_TIMEOUT));
  }

  /**
   * Uses Ratis's call for a leadership transfer, which skips the pre-vote that the poll replaces.
   */
  private void startElection(RaftPeerId leaderId, FailoverStatus self) throws IOException {
    LOGGER.info(
        "{}: standing for election, {} ms after the last call from {}",
        config.selfId(),
        self.silence().toMillis(),
        leaderId);
    division
        .getRaftServer()
        .startLeaderElection(
            StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(
                    RaftRpcRequestProto.newBuilder()
                        .setRequestorId(leaderId.toByteString())
                        .setReplyId(division.getId().toByteString())
                        .setRaftGroupId(
                            RaftGroupIdProto.newBuilder()
                                .setId(division.getGroup().getGroupId().toByteString())))
                .setLeaderLastEntry(self.position().lastEntry().toProto())
                .build());
  }
}
