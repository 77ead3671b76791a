package org.nareva.aggregator;

import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import org.nareva.aggregator.state.HandoverPolicy;
import org.nareva.aggregator.state.Tier;
import org.nareva.client.NodeProber;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.Reachability;
import org.nareva.protocol.v1.ReachabilityRequest;

/** Makes a leader step down if a peer reaches the children or the upstream nodes that it cannot. */
final class Handover implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int REQUIRED_CHECK_COUNT = 3;

  /** A child polls its leader, or else asks every replica for one, about once a second. */
  private static final Duration CHILD_WINDOW = Duration.ofSeconds(2);

  private static final Duration UPSTREAM_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration UPSTREAM_VALIDITY = Duration.ofSeconds(3);
  private static final Duration PEER_TIMEOUT = UPSTREAM_TIMEOUT.plusSeconds(1);

  private final Replica replica;
  private final TierDuties duties;
  private final Presence presence;
  private final Map<String, ManagedChannel> peers;
  private final Thread thread;
  private volatile long upstreamValidUntilNanos = System.nanoTime();
  private volatile boolean foundNoBetterPeer;

  Handover(Replica replica, TierDuties duties, Presence presence) {
    this.replica = replica;
    this.duties = duties;
    this.presence = presence;
    peers = replica.openPeerChannels();
    // It shares the handlers' carrier threads, so it also stalls when a backlog delays them.
    thread = Thread.ofVirtual().name("handover").start(this::run);
  }

  Reachability measureReachability() throws InterruptedException {
    return createReachability(duties.reachesUpstream(UPSTREAM_TIMEOUT));
  }

  /** Returns whether this replica leads and reaches its upstream. It blocks for at most 2 s. */
  boolean probeUpstream() {
    try {
      return replica.group.isLeader() && reachesUpstream();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Returns whether most children are disconnected, and may be connected to a peer instead. */
  boolean mayBePartitionedFromChildren() {
    return !peers.isEmpty() && !foundNoBetterPeer && lacksChildren();
  }

  @Override
  public void close() {
    thread.interrupt();
    peers.values().forEach(ManagedChannel::shutdownNow);
  }

  private void run() {
    int checkCount = 0;
    try {
      while (!peers.isEmpty()) {
        Thread.sleep(CHECK_INTERVAL);
        try {
          checkCount = checkLeadership(checkCount);
        } catch (RuntimeException e) {
          foundNoBetterPeer = true;
          replica.listener.accept(new AggregatorEvent.StepFailed("Handover", e));
        }
      }
    } catch (InterruptedException e) {
      // The node is closing.
    }
  }

  /** Returns the number of consecutive checks, this one included, that found a better peer. */
  private int checkLeadership(int previousCount) throws InterruptedException {
    boolean reachesUpstream = replica.group.isLeader() && reachesUpstream();
    if (!replica.group.isLeader() || (reachesUpstream && !lacksChildren())) {
      foundNoBetterPeer = false;
      return 0;
    }
    Map<String, Reachability> replies = fetchPeerReachability();
    Reachability own = createReachability(reachesUpstream);
    Optional<String> betterPeerId =
        replies.entrySet().stream()
            .filter(peer -> HandoverPolicy.isBetterLeader(peer.getValue(), own, getChildCount()))
            .map(Map.Entry::getKey)
            .findAny();
    foundNoBetterPeer = betterPeerId.isEmpty();
    if (betterPeerId.isEmpty()) {
      return 0;
    }
    if (previousCount + 1 < REQUIRED_CHECK_COUNT) {
      return previousCount + 1;
    }
    replica.listener.accept(new AggregatorEvent.SteppingDown(betterPeerId.get(), own));
    replica.group.stepDown();
    return 0;
  }

  private Map<String, Reachability> fetchPeerReachability() throws InterruptedException {
    Map<String, Future<Reachability>> calls = new HashMap<>();
    peers.forEach(
        (id, channel) ->
            calls.put(
                id,
                AggregatorGrpc.newFutureStub(channel)
                    .withDeadlineAfter(PEER_TIMEOUT)
                    .getReachability(ReachabilityRequest.getDefaultInstance())));
    return NodeProber.collectReplies(calls);
  }

  private boolean reachesUpstream() throws InterruptedException {
    if (System.nanoTime() - upstreamValidUntilNanos >= 0) {
      if (!duties.reachesUpstream(UPSTREAM_TIMEOUT)) {
        return false;
      }
      upstreamValidUntilNanos = System.nanoTime() + UPSTREAM_VALIDITY.toNanos();
    }
    return true;
  }

  private Reachability createReachability(boolean reachesUpstream) {
    return Reachability.newBuilder()
        .setReachesUpstream(reachesUpstream)
        .setHeardChildCount(presence.countConnected(CHILD_WINDOW))
        .build();
  }

  private boolean lacksChildren() {
    return HandoverPolicy.lacksChildren(presence.countConnected(CHILD_WINDOW), getChildCount());
  }

  private int getChildCount() {
    Roster roster = replica.getRoster();
    return replica.tier == Tier.NATIONAL
        ? roster.getRegionIds().size()
        : roster.getSites(replica.config.getSelf().group()).size();
  }
}
