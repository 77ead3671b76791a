package org.nareva.aggregator.health;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.state.HandoverPolicy;
import org.nareva.client.NodeProber;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.Reachability;
import org.nareva.protocol.v1.ReachabilityRequest;
import org.nareva.protocol.v1.RosterRequest;

/**
 * Makes a leader step down if a peer reaches the upstream nodes or witnesses that it cannot, or if
 * neither children nor peers reach its API port.
 */
public final class Handover implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int REQUIRED_CHECK_COUNT = 3;

  /** A child polls its leader, or else asks every replica for one, about once a second. */
  private static final Duration CHILD_WINDOW = Duration.ofSeconds(2);

  private static final Duration UPSTREAM_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration UPSTREAM_VALIDITY = Duration.ofSeconds(3);
  private static final Duration PEER_TIMEOUT = UPSTREAM_TIMEOUT.plusSeconds(1);

  private final LocalReplica replica;
  private final TierRole role;
  private final ChildMonitor children;
  private final Map<String, ManagedChannel> peers;
  private final Thread thread;
  private volatile long upstreamValidUntilNanos = System.nanoTime();
  private long witnessesValidUntilNanos = System.nanoTime();
  private volatile boolean foundNoBetterPeer;

  public Handover(LocalReplica replica, TierRole role, ChildMonitor children) {
    this.replica = replica;
    this.role = role;
    this.children = children;
    peers = replica.openPeerChannels();
    // It shares the handlers' carrier threads, so it also stalls when a backlog delays them.
    thread = Thread.ofVirtual().name("handover").start(this::run);
  }

  /** Runs a follower's three probes in parallel, so it blocks for at most 2 s. */
  Reachability measureReachability(String leaderId, ReachabilityRequest request)
      throws InterruptedException {
    try (var probes = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Boolean> upstream = probes.submit(() -> role.reachesUpstream(UPSTREAM_TIMEOUT));
      Future<Boolean> witnesses =
          probes.submit(() -> role.reachesWitnesses(request.getRecovering(), UPSTREAM_TIMEOUT));
      return Reachability.newBuilder()
          .setHasBlockedChildren(hearsChildren() && !reachesPeer(leaderId))
          .setReachesUpstream(upstream.get())
          .setReachesWitnesses(witnesses.get())
          .build();
    } catch (ExecutionException e) {
      throw LocalReplica.convertToRefusal(e);
    }
  }

  /** Returns whether this replica leads and reaches its upstream. It blocks for at most 2 s. */
  public boolean probeUpstream() {
    try {
      return replica.group.isLeader() && reachesUpstream();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Returns whether all children are disconnected, and may be connected to a peer instead. */
  public boolean mayBePartitionedFromChildren() {
    return !peers.isEmpty() && !foundNoBetterPeer && !hearsChildren();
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
    boolean isLeader = replica.group.isLeader();
    boolean recovering = replica.confirmation.needsRecovery();
    Reachability own =
        Reachability.newBuilder()
            .setReachesUpstream(isLeader && reachesUpstream())
            .setReachesWitnesses(isLeader && reachesWitnesses(recovering))
            .build();
    if (!isLeader || (own.getReachesUpstream() && own.getReachesWitnesses() && hearsChildren())) {
      foundNoBetterPeer = false;
      return 0;
    }
    Map<String, Reachability> replies = fetchPeerReachability(recovering);
    Optional<String> betterPeerId =
        replies.entrySet().stream()
            .filter(peer -> HandoverPolicy.isBetterLeader(peer.getValue(), own))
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

  private Map<String, Reachability> fetchPeerReachability(boolean recovering)
      throws InterruptedException {
    Map<String, Future<Reachability>> calls = new HashMap<>();
    peers.forEach(
        (id, channel) ->
            calls.put(
                id,
                AggregatorGrpc.newFutureStub(channel)
                    .withDeadlineAfter(PEER_TIMEOUT)
                    .getReachability(
                        ReachabilityRequest.newBuilder().setRecovering(recovering).build())));
    return NodeProber.collectReplies(calls);
  }

  private boolean reachesUpstream() throws InterruptedException {
    if (System.nanoTime() - upstreamValidUntilNanos >= 0) {
      if (!role.reachesUpstream(UPSTREAM_TIMEOUT)) {
        return false;
      }
      upstreamValidUntilNanos = System.nanoTime() + UPSTREAM_VALIDITY.toNanos();
    }
    return true;
  }

  private boolean reachesWitnesses(boolean recovering) throws InterruptedException {
    if (System.nanoTime() - witnessesValidUntilNanos >= 0) {
      if (!role.reachesWitnesses(recovering, UPSTREAM_TIMEOUT)) {
        return false;
      }
      witnessesValidUntilNanos = System.nanoTime() + UPSTREAM_VALIDITY.toNanos();
    }
    return true;
  }

  private boolean reachesPeer(String peerId) {
    ManagedChannel channel = peers.get(peerId);
    if (channel == null) {
      return false;
    }
    try {
      var _ =
          AggregatorGrpc.newBlockingStub(channel)
              .withDeadlineAfter(UPSTREAM_TIMEOUT)
              .getRoster(RosterRequest.newBuilder().setKnownVersion(Long.MAX_VALUE).build());
      return true;
    } catch (StatusRuntimeException _) {
      return false;
    }
  }

  private boolean hearsChildren() {
    return children.hearsChildren(CHILD_WINDOW);
  }
}
