package org.nareva.client;

import com.google.common.collect.Comparators;
import io.grpc.Status;
import io.grpc.StatusException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nareva.client.ReplicaCall.Target;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.RoundView;
import org.nareva.transport.Refusals;

/** One {@code Subscribe} stream on one route. An overdue acknowledgement starts probes. */
final class SubscriptionCall {
  /** Every replica is asked this often, so that one leader cannot withhold a new roster. */
  private static final Duration ROSTER_PROBE_INTERVAL = Duration.ofMinutes(5);

  private static final Duration MAX_PROBE_DELAY = Duration.ofSeconds(2);

  private final Target target;
  private final LeaderTracker tracker;
  private final Upstream.Subscriber subscriber;
  private final RosterFetcher rosters;
  private final Runnable onProgress;
  private final AcknowledgementTimer acknowledgements = new AcknowledgementTimer();
  private final StallTimer stall;
  private long nextReportNanos = System.nanoTime();
  private long lastRosterProbeNanos = System.nanoTime();

  SubscriptionCall(
      Target target, Upstream.Subscriber subscriber, RosterFetcher rosters, Runnable onProgress) {
    this.target = target;
    this.tracker = target.tracker();
    this.subscriber = subscriber;
    this.rosters = rosters;
    this.onProgress = onProgress;
    stall = new StallTimer(target.replica());
  }

  /** Returns once the leader or the route to it has changed. */
  void run() throws StatusException, InterruptedException {
    try (var call =
        new ReplicaCall<>(target, AggregatorGrpc.getSubscribeMethod(), Operation.NO_TIMEOUT)) {
      while (!isSuperseded()) {
        if (call.canReceive()) {
          deliverView(call.receiveResponse());
        } else if (subscriber.hasNewReport() || System.nanoTime() - nextReportNanos >= 0) {
          sendReport(call);
        } else {
          tracker.waitUntil(
              () -> call.canReceive() || subscriber.hasNewReport() || isSuperseded(),
              Comparators.min(
                  checkAcknowledgement(), Duration.ofNanos(nextReportNanos - System.nanoTime())));
        }
      }
    } catch (StatusException failure) {
      Refusals.find(failure)
          .ifPresent(refusal -> rosters.observeRefusal(target.replica(), refusal));
      throw failure;
    }
  }

  private boolean isSuperseded() {
    LeaderTracker.Leader leader = tracker.getLeader();
    return leader != null
        && leader.term() >= target.term()
        && !leader.replica().equals(target.replica());
  }

  private void sendReport(ReplicaCall<ChildReport, RoundView> call) throws InterruptedException {
    ChildReport report = subscriber.takeReport();
    call.enqueueRequest(report);
    long now = System.nanoTime();
    nextReportNanos = now + TimeUnit.MILLISECONDS.toNanos(report.getIntervalMillis());
    acknowledgements.recordReport(now);
    if (now - lastRosterProbeNanos > ROSTER_PROBE_INTERVAL.toNanos()) {
      lastRosterProbeNanos = now;
      tracker.probeAll();
    }
    // Behind a relay, this probes the direct route.
    var _ = tracker.discoverLeader(Duration.ZERO);
  }

  /** Probes or fails if an acknowledgement is overdue, and returns the time to the next check. */
  private Duration checkAcknowledgement() throws StatusException {
    OptionalLong unansweredSinceNanos = acknowledgements.getUnansweredSinceNanos();
    if (unansweredSinceNanos.isEmpty()) {
      return Operation.NO_TIMEOUT;
    }
    Duration delay = Duration.ofNanos(System.nanoTime() - unansweredSinceNanos.getAsLong());
    Duration probeDelay =
        acknowledgements.computeTimeout(ReplicaCall.MIN_PROBE_DELAY, MAX_PROBE_DELAY);
    if (delay.compareTo(probeDelay) < 0) {
      return probeDelay.minus(delay);
    }
    // A heartbeat or its acknowledgement may be waiting behind a transfer.
    if (Comparators.min(delay, stall.measureStallTime()).compareTo(target.stallTimeout()) > 0) {
      throw Status.DEADLINE_EXCEEDED
          .withDescription("no heartbeat was acknowledged for " + delay.toMillis() + " ms")
          .asException();
    }
    tracker.probeForSuccessor(delay, /* monitoredRoute= */ null);
    return ReplicaCall.computeCheckInterval(delay);
  }

  private void deliverView(@Nullable RoundView view) throws StatusException, InterruptedException {
    if (view == null) {
      throw Status.UNAVAILABLE.withDescription("the leader ended the subscription").asException();
    }
    if (rosters.lacksRoster(view.getRosterVersion())) {
      rosters.fetchRoster(target.replica(), target.stallTimeout());
    }
    if (view.getRosterVersion() > rosters.getVersion()) {
      throw Status.UNAVAILABLE
          .withDescription("the leader has not sent roster " + view.getRosterVersion())
          .asException();
    }
    acknowledgements.recordAnswer(System.nanoTime());
    subscriber.handleView(view);
    onProgress.run();
  }
}
