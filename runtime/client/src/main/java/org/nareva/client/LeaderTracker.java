package org.nareva.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.ReplicaStatus;

/**
 * Tracks the leader of a group: the replica that claims leadership with the highest term. While the
 * leader is unreachable, the route to it goes through a follower.
 *
 * <p>It owns no thread. Callers start probes, which never block, and each answer takes effect as it
 * arrives, so an unresponsive replica delays nobody.
 */
final class LeaderTracker {
  /** A claim of leadership, and the route to the claimant. */
  record Leader(Replica replica, long term) {}

  private static final long MIN_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int PROBE_INTERVAL_DIVISOR = 5;

  /** A leader that answers a probe slowly is left alone for this multiple of that latency. */
  private static final int PROBE_PAUSE_FACTOR = 8;

  private static final long MAX_PROBE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** One slower answer may follow an outage. Two in a row show an overload. */
  private static final long OVERLOAD_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long OVERLOAD_PROBE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** Covers the TCP and TLS handshakes and the call, at a round trip of 6 s. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(25);

  private static final Duration DIRECT_PROBE_INTERVAL = Duration.ofSeconds(1);

  private final Supplier<List<Replica>> replicas;
  private final boolean usesRelays;
  private final RelaySelector relays = new RelaySelector();
  private final Set<Replica> failedProbes = ConcurrentHashMap.newKeySet();
  private final BiConsumer<Replica, ReplicaStatus> statusListener;
  private final AtomicReference<@Nullable Leader> leader = new AtomicReference<>();
  private final Set<Replica> probesInFlight = ConcurrentHashMap.newKeySet();
  private final Set<Thread> waitingThreads = ConcurrentHashMap.newKeySet();

  /** When the leader last showed progress, or its peers were last probed for a successor. */
  private final AtomicLong lastActivityNanos = new AtomicLong(System.nanoTime());

  private volatile long probePauseEndNanos = System.nanoTime();
  private volatile long lastProbeLatencyNanos;
  private volatile @Nullable Throwable lastProbeFailure;
  private volatile long lastDirectProbeNanos = System.nanoTime();

  LeaderTracker(
      Supplier<List<Replica>> replicas,
      boolean usesRelays,
      BiConsumer<Replica, ReplicaStatus> statusListener) {
    this.usesRelays = usesRelays;
    this.statusListener = statusListener;
    this.replicas = replicas;
  }

  List<Replica> getReplicas() {
    return replicas.get();
  }

  @Nullable Leader getLeader() {
    return leader.get();
  }

  @Nullable Throwable getLastProbeFailure() {
    return lastProbeFailure;
  }

  boolean isLeader(Replica replica) {
    Leader current = leader.get();
    return current != null && current.replica().equals(replica);
  }

  /** Returns whether another member is known to lead. */
  boolean isFollower(Replica replica) {
    Leader current = leader.get();
    return current != null && !current.replica().id().equals(replica.id());
  }

  /** Returns whether a replica other than {@code replica} leads with a term above {@code term}. */
  boolean hasSuccessor(Replica replica, long term) {
    Leader current = leader.get();
    return current != null && current.term() > term && !current.replica().equals(replica);
  }

  /** Returns whether the connection of {@code route} is unresponsive, and the leader's is not. */
  boolean hasBetterRoute(Replica route) {
    Leader current = leader.get();
    return current != null
        && !current.replica().equals(route)
        && route.isUnresponsive()
        && !current.replica().isUnresponsive();
  }

  /** Returns whether a leader is known, and its connection has not fallen silent during a call. */
  boolean hasResponsiveLeader() {
    Leader current = leader.get();
    return current != null && !current.replica().isUnresponsive();
  }

  /** Returns the known leader, or probes and waits up to {@code timeout} for one. */
  @Nullable Leader discoverLeader(Duration timeout) throws InterruptedException {
    if (leader.get() == null) {
      probeAll();
      waitUntil(() -> leader.get() != null, timeout);
    }
    Leader current = leader.get();
    if (current != null
        && current.replica().relay() != null
        && System.nanoTime() - lastDirectProbeNanos >= DIRECT_PROBE_INTERVAL.toNanos()) {
      lastDirectProbeNanos = System.nanoTime();
      findReplica(current.replica().id()).ifPresent(this::startProbe);
    }
    return current;
  }

  void probeAll() {
    getReplicas().forEach(this::startProbe);
  }

  /** Makes the next call discover the leader again. Calls in flight continue. */
  void invalidateLeader(Replica replica) {
    Replica relay = replica.relay();
    if (relay != null) {
      relays.recordFailure(relay.id(), System.nanoTime());
    }
    leader.updateAndGet(known -> known != null && known.replica().equals(replica) ? null : known);
  }

  /** Records that {@code replica} answered or consumed data, which makes probing unnecessary. */
  void recordProgress(Replica replica) {
    if (isLeader(replica)) {
      lastActivityNanos.set(System.nanoTime());
    }
  }

  /**
   * Probes for a successor of a leader that has left a call waiting for {@code waitTime}. The
   * interval grows with that time, since the leader may only be overloaded. It omits {@code
   * monitoredRoute}, whose transport detects a stalled connection by itself. For that, any other
   * route needs the probe.
   */
  void probeForSuccessor(Duration waitTime, @Nullable Replica monitoredRoute) {
    long now = System.nanoTime();
    long last = lastActivityNanos.get();
    long intervalNanos =
        Math.clamp(
            waitTime.toNanos() / PROBE_INTERVAL_DIVISOR,
            MIN_PROBE_INTERVAL_NANOS,
            MAX_PROBE_INTERVAL_NANOS);
    boolean isPaused = now - probePauseEndNanos < 0 && hasResponsiveLeader();
    if (!isPaused && now - last >= intervalNanos && lastActivityNanos.compareAndSet(last, now)) {
      getReplicas().stream().filter(each -> !each.equals(monitoredRoute)).forEach(this::startProbe);
    }
  }

  /**
   * Parks until {@code condition} holds or {@code timeout} passes. The condition is evaluated again
   * when the leader changes or the thread is unparked.
   */
  boolean waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    waitingThreads.add(Thread.currentThread());
    try {
      while (!Thread.interrupted()) {
        if (condition.getAsBoolean()) {
          return true;
        }
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
          return false;
        }
        LockSupport.parkNanos(this, remainingNanos);
      }
      throw new InterruptedException();
    } finally {
      waitingThreads.remove(Thread.currentThread());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  private void startProbe(Replica replica) {
    if (!probesInFlight.add(replica)) {
      return;
    }
    long startNanos = System.nanoTime();
    try {
      replica
          .requestStatus(PROBE_TIMEOUT)
          .whenComplete(
              (status, failure) -> {
                if (failure != null) {
                  lastProbeFailure = failure;
                  failedProbes.add(replica);
                } else {
                  failedProbes.remove(replica);
                  statusListener.accept(replica, status);
                  if (status.getLeader()) {
                    if (isLeader(replica)) {
                      pauseProbes(startNanos);
                    }
                    acceptClaim(new Leader(replica, status.getTerm()));
                  } else if (usesRelays) {
                    considerRelay(replica, status);
                  }
                }
                probesInFlight.remove(replica);
              });
    } catch (RuntimeException failure) {
      probesInFlight.remove(replica);
      throw failure;
    }
  }

  private void pauseProbes(long probeStartNanos) {
    long now = System.nanoTime();
    long latencyNanos = now - probeStartNanos;
    long pauseNanos = computePauseNanos(latencyNanos, lastProbeLatencyNanos);
    lastProbeLatencyNanos = latencyNanos;
    probePauseEndNanos = now + ThreadLocalRandom.current().nextLong(pauseNanos / 2, pauseNanos + 1);
  }

  static long computePauseNanos(long latencyNanos, long previousLatencyNanos) {
    return Math.min(latencyNanos, previousLatencyNanos) > OVERLOAD_LATENCY_NANOS
        ? OVERLOAD_PROBE_PAUSE_NANOS
        : Math.min(PROBE_PAUSE_FACTOR * latencyNanos, MAX_PROBE_PAUSE_NANOS);
  }

  private Optional<Replica> findReplica(String id) {
    return getReplicas().stream().filter(replica -> replica.id().equals(id)).findAny();
  }

  /** Routes through {@code follower} if the leader that it names has no working route. */
  private void considerRelay(Replica follower, ReplicaStatus status) {
    Replica named = findReplica(status.getLeaderId()).orElse(null);
    if (named == null
        || named.equals(follower)
        || !(named.isUnresponsive() || failedProbes.contains(named))) {
      relays.withdrawOffer(follower.id());
    } else if (relays.recordOffer(follower.id(), System.nanoTime())) {
      acceptClaim(new Leader(named.createRouteThrough(follower), status.getTerm()));
    }
  }

  private void acceptClaim(Leader claim) {
    leader.updateAndGet(known -> known == null || isPreferred(claim, known) ? claim : known);
    waitingThreads.forEach(LockSupport::unpark);
  }

  private static boolean isPreferred(Leader claim, Leader known) {
    return claim.term() == known.term()
        ? claim.replica().relay() == null || known.replica().isUnresponsive()
        : claim.term() > known.term();
  }
}
