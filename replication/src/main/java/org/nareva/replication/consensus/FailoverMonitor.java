package org.nareva.replication.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.payloads.PayloadBacklog;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the peers after a missed heartbeat, and starts an election if {@link
 * FailoverStatus#isSuccessor} selects this replica. Ratis's own timer, which takes up to two
 * election timeouts and can split the vote, remains as the fallback. One thread calls {@link
 * #runStep}.
 */
public final class FailoverMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private final GroupConfig config;
  private final List<PeerClient> peers;
  private final RaftServer.Division division;
  private final RaftReceiver receiver;
  private final RatisTransport transport;
  private final PayloadBacklog backlog;
  private final BooleanSupplier isReady;
  private final Map<String, Future<byte[]>> calls = new HashMap<>();
  private final Map<String, FailoverStatus> statuses = new HashMap<>();
  private final Set<String> failedPeerIds = new HashSet<>();

  // Guarded by this object's monitor.
  private long countedContactNanos;
  private int missingPayloadCount;

  public FailoverMonitor(
      GroupConfig config,
      List<PeerClient> peers,
      RaftServer.Division division,
      RaftReceiver receiver,
      RatisTransport transport,
      PayloadBacklog backlog,
      BooleanSupplier isReady) {
    this.config = config;
    this.peers = peers;
    this.division = division;
    this.receiver = receiver;
    this.transport = transport;
    this.backlog = backlog;
    this.isReady = isReady;
  }

  public FailoverStatus getStatus() {
    LogPosition position = receiver.getLogPosition();
    long contactNanos = receiver.getLastContactNanos();
    return new FailoverStatus(
        getRole(position),
        Duration.ofNanos(System.nanoTime() - contactNanos),
        position,
        countMissingPayloads(contactNanos));
  }

  private FailoverStatus.Role getRole(LogPosition position) {
    if (division.getInfo().isLeader()) {
      return FailoverStatus.Role.LEADER;
    }
    if (!isReady.getAsBoolean()) {
      return FailoverStatus.Role.STARTING;
    }
    // Ratis starts an election on request only if the last entry is of the current term.
    boolean canStand =
        division.getInfo().getLeaderId() != null
            && position.lastEntry().getTerm() == position.term();
    return canStand && !transport.isAbstaining()
        ? FailoverStatus.Role.ELIGIBLE
        : FailoverStatus.Role.VOTER;
  }

  /** Counts once for each silence: a rank that changed between two polls could split the vote. */
  private synchronized int countMissingPayloads(long contactNanos) {
    if (contactNanos != countedContactNanos) {
      countedContactNanos = contactNanos;
      missingPayloadCount = backlog.findMissing().size();
    }
    return missingPayloadCount;
  }

  /** Returns the time until the next step is due. */
  public Duration runStep() throws IOException {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    Duration remaining =
        leaderId == null || !division.getInfo().isFollower()
            ? FailoverStatus.MISSED_HEARTBEAT
            : FailoverStatus.MISSED_HEARTBEAT.minusNanos(
                System.nanoTime() - receiver.getLastContactNanos());
    if (remaining.isPositive()) {
      calls.clear();
      statuses.clear();
      failedPeerIds.clear();
      return remaining;
    }
    peers.forEach(this::pollPeer);
    FailoverStatus self = getStatus();
    statuses.put(config.selfId(), self);
    boolean leaderGone =
        failedPeerIds.contains(leaderId.toString()) || statuses.containsKey(leaderId.toString());
    if (FailoverStatus.isSuccessor(config.selfId(), statuses, leaderGone, config.getMajority())) {
      // Ratis appends outside its role lock, so a late append could truncate a new leader's log.
      // Its own timer waits for appends, but its call for an election does not.
      receiver.runIfLogIdle(() -> startElection(leaderId, self));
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
