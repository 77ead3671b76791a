package org.nareva.client;

import com.google.common.collect.Comparators;
import io.grpc.Status;
import io.grpc.StatusException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.client.LeaderTracker.Leader;
import org.nareva.client.ReplicaCall.Target;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.transport.Refusals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The retry loop of one request to a group: selects a replica for each attempt. Used once. */
final class Operation {
  /** One attempt at one replica. A {@link StatusException} may be retried; {@code E} never is. */
  @FunctionalInterface
  interface Attempt<T, E extends Exception> {
    T call(Target target) throws E, StatusException, InterruptedException;
  }

  static final Duration NO_TIMEOUT = Duration.ofDays(100 * 365);

  /** Long enough for a full flow-control window of 1 MiB to drain at 0.4 Mbit/s. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /**
   * Reads can go elsewhere, so their timeout starts short, and doubles in case the link is slow.
   */
  private static final Duration INITIAL_READ_STALL_TIMEOUT = Duration.ofSeconds(4);

  private static final Logger LOGGER = LoggerFactory.getLogger(Operation.class);

  private final String name;
  private final LeaderTracker tracker;
  private final BooleanSupplier isClosed;
  private final Backoff backoff;
  private final Duration timeout;
  private long lastProgressNanos = System.nanoTime();
  private @Nullable Throwable lastFailure;
  private final Set<Reason> loggedReasons = EnumSet.noneOf(Reason.class);

  Operation(
      String name,
      LeaderTracker tracker,
      BooleanSupplier isClosed,
      Backoff backoff,
      Duration timeout) {
    this.name = name;
    this.tracker = tracker;
    this.isClosed = isClosed;
    this.backoff = backoff;
    this.timeout = timeout;
  }

  /** Returns {@code limit}, or the time that the operation has left if that is shorter. */
  Duration limitTimeout(Duration limit) {
    return Comparators.min(limit, timeout.minusNanos(System.nanoTime() - lastProgressNanos));
  }

  /** Restarts the timeout and the backoff, so that a long transfer does not count as an outage. */
  void recordProgress() {
    lastProgressNanos = System.nanoTime();
  }

  /** Repeats {@code attempt} at the leader. */
  <T, E extends Exception> T callLeader(Attempt<T, E> attempt) throws E, InterruptedException {
    while (true) {
      Leader leader = tracker.discoverLeader(computeDelay());
      if (leader == null) {
        continue;
      }
      Replica replica = leader.replica();
      try {
        return attempt.call(
            new Target(tracker, replica, leader.term(), Duration.ZERO, STALL_TIMEOUT));
      } catch (StatusException failure) {
        Optional<RefusedException> refusal = Refusals.find(failure);
        if (refusal.isPresent() && !refusal.get().isRetryable()) {
          throw refusal.get();
        }
        lastFailure = failure;
        if (refusal.isEmpty() || refusal.get().getReason() == Reason.NOT_LEADER) {
          tracker.invalidateLeader(replica);
        }
        Duration delay = computeDelay();
        if (refusal.filter(Operation::isBusy).isPresent()) {
          delay =
              limitTimeout(
                  backoff.computeBusyDelay(
                      Duration.ofNanos(System.nanoTime() - lastProgressNanos)));
        }
        tracker.waitUntil(() -> tracker.hasSuccessor(replica, leader.term()), delay);
      }
    }
  }

  /**
   * Repeats {@code attempt} at each replica in turn, preferring the leader, which is known to be
   * alive and has everything committed. {@code NOT_FOUND} is final only from the leader.
   */
  <T, E extends Exception> T callAnyReplica(Attempt<T, E> attempt) throws E, InterruptedException {
    Set<Replica> failedReplicas = new HashSet<>();
    Duration stallTimeout = INITIAL_READ_STALL_TIMEOUT;
    while (true) {
      if (failedReplicas.containsAll(tracker.getReplicas())) {
        failedReplicas.clear();
        Thread.sleep(computeDelay());
      }
      Duration delay = computeDelay();
      Leader leader = tracker.discoverLeader(failedReplicas.isEmpty() ? delay : Duration.ZERO);
      Replica replica =
          Stream.concat(
                  Stream.ofNullable(leader).map(Leader::replica), tracker.getReplicas().stream())
              .filter(candidate -> !failedReplicas.contains(candidate))
              .findFirst()
              .orElseThrow();
      long term = leader == null ? -1 : leader.term();
      Duration limit = limitTimeout(stallTimeout);
      try {
        return attempt.call(new Target(tracker, replica, term, limit.dividedBy(4), limit));
      } catch (StatusException failure) {
        Optional<RefusedException> refusal = Refusals.find(failure);
        if (refusal.isPresent() && isFinalForRead(refusal.get(), replica)) {
          throw refusal.get();
        }
        boolean isTimeout = failure.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED;
        // An attempt that this client has ended itself must not hide the cause.
        boolean isAbandoned =
            isTimeout
                || (refusal.isEmpty() && failure.getStatus().getCode() == Status.Code.ABORTED);
        lastFailure = isAbandoned && lastFailure != null ? lastFailure : failure;
        failedReplicas.add(replica);
        if (isTimeout) {
          // The wait has probed for a successor. A new discovery would suspend the heartbeat.
          stallTimeout = Comparators.min(stallTimeout.multipliedBy(2), STALL_TIMEOUT);
        } else if (refusal.isEmpty() || refusal.get().getReason() == Reason.NOT_LEADER) {
          tracker.invalidateLeader(replica);
        }
      }
    }
  }

  private static boolean isBusy(RefusedException refusal) {
    return refusal.getReason() == Reason.BUSY || refusal.getReason() == Reason.ROUND_NOT_READY;
  }

  private boolean isFinalForRead(RefusedException refusal, Replica replica) {
    return refusal.getReason() == Reason.NOT_FOUND
        ? tracker.isLeader(replica)
        : !refusal.isRetryable();
  }

  /** Returns the next delay, or throws if the operation may not continue. */
  private Duration computeDelay() {
    if (isClosed.getAsBoolean()) {
      throw new UnavailableException(name + " failed: the client is closed", null);
    }
    Duration failureDuration = Duration.ofNanos(System.nanoTime() - lastProgressNanos);
    Duration delay = limitTimeout(backoff.computeDelay(failureDuration));
    if (!delay.isPositive()) {
      throw new UnavailableException(
          "%s got no answer within %d ms: %s"
              .formatted(name, timeout.toMillis(), describeFailure()),
          lastFailure);
    }
    if (Backoff.isOutage(failureDuration)
        && loggedReasons.add(
            findProbeRefusal()
                .map(RefusedException::getReason)
                .orElse(Reason.REASON_UNSPECIFIED))) {
      LOGGER.warn(
          "{} is still retrying after {} s: {}",
          name,
          failureDuration.toSeconds(),
          describeFailure());
    }
    return delay;
  }

  /**
   * Replicas that return from an upgrade refuse the probes, so no later attempt names the cause.
   */
  private Optional<RefusedException> findProbeRefusal() {
    return Optional.ofNullable(tracker.getLeader() == null ? tracker.getLastProbeFailure() : null)
        .flatMap(Refusals::find);
  }

  private String describeFailure() {
    if (lastFailure != null && findProbeRefusal().isEmpty()) {
      return String.valueOf(lastFailure.getMessage());
    }
    Throwable probeFailure = tracker.getLastProbeFailure();
    return probeFailure == null
        ? "no replica is the leader"
        : "no leader was found; last probe failure: " + probeFailure.getMessage();
  }
}
