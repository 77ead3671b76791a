package org.nareva.replication.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.Voters;
import org.nareva.replication.Watermarks;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the peers after a missed heartbeat or a closed connection, and starts an election if {@link
 * FailoverStatus#isSuccessor} selects this replica. Ratis's own timer, which takes seconds and can
 * split the vote, remains as the fallback. One thread calls {@link #runStep}.
 */
final class FailoverMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverMonitor.class);
  private static final long HEARTBEAT_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A leader that answers no poll within this time is lost. */
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(600);

  private final GroupConfig config;
  private final PeerNetwork network;
  private final RaftNode node;
  private final RaftReceiver receiver;
  private final PayloadHooks payloads;
  private final Runnable stepTrigger;
  private volatile long contactDeadlineNanos = System.nanoTime();
  private volatile @Nullable Poll poll;
  private volatile List<PeerClient> leaderlessPeers = List.of();

  /** The state of one silence, which began at {@code deadlineNanos}. */
  private final class Poll {
    final long deadlineNanos;

    /** A new leader's entries are in the log before its call counts as a contact. */
    final LogPosition position = receiver.getLogPosition();

    final Map<String, CompletableFuture<byte[]>> calls = new HashMap<>();
    final Map<String, FailoverStatus> statuses = new HashMap<>();

    /** Counted once: a rank that changed between two polls could split the vote. */
    final int missingPayloadCount = payloads.countMissing();

    final boolean isSlow = payloads.isSlowReplica();

    long nextCallNanos = System.nanoTime();
    volatile boolean isLeaderLost;

    Poll(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }

    boolean isCurrent(LogPosition currentPosition) {
      return deadlineNanos == contactDeadlineNanos && position.equals(currentPosition);
    }
  }

  FailoverMonitor(
      GroupConfig config,
      PeerNetwork network,
      RaftNode node,
      RaftReceiver receiver,
      PayloadHooks payloads,
      Runnable stepTrigger) {
    this.config = config;
    this.network = network;
    this.node = node;
    this.receiver = receiver;
    this.payloads = payloads;
    this.stepTrigger = stepTrigger;
  }

  /** Records a leader's call, which announces the next within {@code heartbeatInterval}. */
  void recordContact(Duration heartbeatInterval) {
    long oldDeadlineNanos = contactDeadlineNanos;
    contactDeadlineNanos = System.nanoTime() + heartbeatInterval.toNanos() + HEARTBEAT_MARGIN_NANOS;
    if (contactDeadlineNanos - oldDeadlineNanos < 0) {
      stepTrigger.run();
    }
  }

  /** Polls at once, since the peer that has closed a connection may be the leader. */
  void handleDisconnect() {
    long now = System.nanoTime();
    if (contactDeadlineNanos - now > 0) {
      contactDeadlineNanos = now;
      stepTrigger.run();
    }
  }

  FailoverStatus getStatus() {
    // A refused disk's term is from another history, and must delay no election.
    LogPosition position =
        node.findRefusal().isPresent() ? LogPosition.EMPTY : receiver.getLogPosition();
    FailoverStatus.Role role = node.getFailoverRole(position);
    Poll current = poll;
    // Without a poll of its own, a replica ranks as high as it could, so that its peers wait.
    return current == null || !current.isCurrent(position)
        ? new FailoverStatus(role, false, position, false, 0)
        : new FailoverStatus(
            role, current.isLeaderLost, position, current.isSlow, current.missingPayloadCount);
  }

  /** Returns the answering peers that have lost their leader, or none if a leader answers. */
  List<PeerClient> getLeaderlessPeers() {
    return leaderlessPeers;
  }

  /** Returns the nanoseconds until the next step is due. */
  long runStep() {
    long deadlineNanos = contactDeadlineNanos;
    long now = System.nanoTime();
    boolean hasQuorum = node.hasQuorum();
    if (hasQuorum || deadlineNanos - now > 0) {
      poll = null;
      leaderlessPeers = List.of();
      return hasQuorum ? Long.MAX_VALUE : deadlineNanos - now;
    }
    Poll current = poll;
    if (current == null || !current.isCurrent(receiver.getLogPosition())) {
      current = new Poll(deadlineNanos);
      poll = current;
    }
    List<PeerClient> peers = network.getPeers();
    collectReplies(current, peers);
    FailoverStatus self = getStatus();
    current.statuses.put(config.selfId(), self);
    Set<String> leaderlessIds = FailoverStatus.findLeaderlessIds(current.statuses);
    leaderlessPeers = peers.stream().filter(peer -> leaderlessIds.contains(peer.getId())).toList();
    followEpoch(FailoverStatus.getHighestTerm(current.statuses));
    // When a whole group starts, a peer without its mark is about to get it, and may outrank this
    // one.
    boolean isRankingFinal =
        node.isReady()
            || current.statuses.values().stream()
                .noneMatch(status -> status.role() == FailoverStatus.Role.STARTING);
    Voters voters = node.getVoters();
    Map<String, FailoverStatus> counted = new HashMap<>(current.statuses);
    counted
        .entrySet()
        .removeIf(
            each ->
                !voters.ids().contains(each.getKey())
                    && each.getValue().role() != FailoverStatus.Role.LEADER);
    if (isRankingFinal
        && counted.containsKey(config.selfId())
        && FailoverStatus.isSuccessor(config.selfId(), counted, voters.getMajority())) {
      startElection(self.position());
    }
    if (now - current.nextCallNanos >= 0) {
      current.nextCallNanos =
          now
              + Math.clamp(
                  (now - deadlineNanos) / 32, MIN_POLL_INTERVAL_NANOS, MAX_POLL_INTERVAL_NANOS);
      for (PeerClient peer : peers) {
        current.calls.computeIfAbsent(peer.getId(), _ -> startCall(peer));
      }
    }
    return current.nextCallNanos - now;
  }

  private CompletableFuture<byte[]> startCall(PeerClient peer) {
    var call = peer.startCall(PeerMethod.GET_FAILOVER_STATUS, new byte[0], POLL_TIMEOUT);
    var _ = call.whenComplete((_, _) -> stepTrigger.run());
    return call;
  }

  private void collectReplies(Poll current, List<PeerClient> peers) {
    Optional<String> leaderId = node.findLeaderId();
    // A leader polls only without a quorum, and Ratis may leave it in that role for good.
    if (leaderId.orElse(config.selfId()).equals(config.selfId())) {
      current.isLeaderLost = true;
    }
    for (PeerClient peer : peers) {
      CompletableFuture<byte[]> call = current.calls.get(peer.getId());
      if (call != null && call.isDone()) {
        var _ = current.calls.remove(peer.getId());
        FailoverStatus status =
            current.statuses.compute(
                peer.getId(),
                (_, _) ->
                    call.isCompletedExceptionally()
                        ? null
                        : FailoverStatus.decode(call.resultNow()));
        if (leaderId.equals(Optional.of(peer.getId()))) {
          current.isLeaderLost = status == null || status.role() != FailoverStatus.Role.LEADER;
        }
      }
    }
  }

  /** An election in a new epoch must begin at its first term. */
  private void followEpoch(long peerTerm) {
    Fence fence = node.getFence();
    long term = Watermarks.getEpochStart(Math.max(peerTerm, fence.getTerm()));
    try {
      if (fence.mark() != null && term > node.getTerm()) {
        receiver.raiseTerm(term);
      }
    } catch (IOException e) {
      LOGGER.debug("{}: cannot enter term {} yet", config.selfId(), term, e);
    }
  }

  private void startElection(LogPosition position) {
    try {
      if (receiver.startElection(position)) {
        LOGGER.info("{}: standing for election after term {}", config.selfId(), position.term());
      }
    } catch (IOException e) {
      LOGGER.debug("{}: cannot stand for election yet", config.selfId(), e);
    }
  }
}
