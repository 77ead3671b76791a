package org.nareva.aggregator.rounds;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.AdmissionPolicy;
import org.nareva.aggregator.state.GrantPolicy;
import org.nareva.aggregator.state.GrantPolicy.Decision;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.PayloadSizes;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.RegionalPolicy;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.UploadMeter;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.RoundSubscription;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundDirective;

/**
 * A regional leader's answers to the grant requests in its sites' heartbeats. A request that cannot
 * be granted waits here at no cost, until the leader loop has its answer. Thread-safe, and never
 * blocks.
 */
final class GrantHandler {
  private record IssuedGrant(long round, long processId, long issuedAtNanos) {}

  /** Every validity of {@code policy} counts from {@code createdAtNanos}. */
  private record Snapshot(
      Round round, GrantPolicy policy, long lastCommitNanos, long createdAtNanos) {}

  /** A snapshot scans all sites, so their heartbeats share one for this long for each site. */
  private static final long SHARING_NANOS_PER_SITE = 20_000;

  final UploadMeter meter = new UploadMeter(System.nanoTime());

  private final LocalReplica replica;
  private final ChildMonitor children;
  private final Supplier<RoundSubscription> subscription;
  private final Supplier<Liveness> liveness;

  /** By site, in this term. */
  private final Map<String, IssuedGrant> lastGrants = new HashMap<>();

  /** By site, the requests whose last answer was a retryable refusal. */
  private final Map<String, GrantRequest> waitingRequests = new TreeMap<>();

  /** Of {@link #admissionRound}, which is 0 until a round collects in this term. */
  private AdmissionPolicy admission = new AdmissionPolicy(1, List.of(), /* mayAssumeRate= */ true);

  private long admissionRound;

  private final Object sharingLock = new Object();

  /** Guarded by {@link #sharingLock}. */
  private @Nullable Snapshot sharedSnapshot;

  GrantHandler(
      LocalReplica replica,
      ChildMonitor children,
      Supplier<RoundSubscription> subscription,
      Supplier<Liveness> liveness) {
    this.replica = replica;
    this.children = children;
    this.subscription = subscription;
    this.liveness = liveness;
  }

  synchronized void startTerm() {
    lastGrants.clear();
    waitingRequests.clear();
    admissionRound = 0;
    synchronized (sharingLock) {
      sharedSnapshot = null;
    }
  }

  /**
   * Returns an issuer that decides all its requests on the state at the first.
   *
   * @param isShared whether a recent snapshot of the same round suffices, which shortens a grant
   */
  RoundRole.GrantIssuer createIssuer(boolean isShared) {
    Supplier<Snapshot> snapshot =
        Suppliers.memoize(isShared ? this::getSharedSnapshot : this::takeSnapshot);
    return (siteId, request, receivedAtNanos) ->
        answerRequest(snapshot.get(), siteId, request, receivedAtNanos);
  }

  /** Admits the waiting sites whose uploads fit, and returns the capacity to report. */
  synchronized OptionalInt admitSites(GroupState state, PolicyClock clock) {
    Round round = state.getRound();
    RoundSubscription national = subscription.get();
    if (round.getPhase() != Phase.PHASE_COLLECTING
        || national.getView().getRound() != round.getNumber()) {
      meter.setLacksCapacity(false);
      return OptionalInt.empty();
    }
    if (admissionRound != round.getNumber()) {
      admissionRound = round.getNumber();
      long size = PayloadSizes.estimateRelease(round, Rounds.parseSpec(round).getDimension());
      admission = new AdmissionPolicy(size, state.getRecentRoundsList(), !admission.isOverloaded());
      meter.startRound(size, clock.getNowNanos());
    }
    admission.update(
        new AdmissionPolicy.Inputs(
            round,
            liveness.get(),
            meter.getSnapshot(System.nanoTime()),
            replica.getSchedule().deadline(),
            Duration.ofNanos(clock.getNowNanos() - national.getOpenedAtNanos()),
            () -> takeSnapshot().policy().findDenial().isEmpty(),
            national.isConnected(GrantPolicy.MAX_EVIDENCE_AGE)),
        clock);
    meter.setLacksCapacity(admission.getCapacity().isPresent());
    return admission.getCapacity();
  }

  /** Returns the commits that waiting requests need. One of them serves all renewals. */
  synchronized Set<Action> decideCommits() {
    Liveness sites = liveness.get();
    waitingRequests
        .entrySet()
        .removeIf(
            entry -> !sites.getReport(entry.getKey()).getGrantRequest().equals(entry.getValue()));
    if (waitingRequests.isEmpty()) {
      return Set.of();
    }
    subscription.get().signalNextDirective();
    Snapshot snapshot = takeSnapshot();
    Set<Action> actions = new HashSet<>();
    for (var entry : waitingRequests.entrySet()) {
      try {
        if (decideGrant(snapshot, entry.getKey(), entry.getValue())
            instanceof Decision.Uncommitted(var command, boolean isRenewal)) {
          if (!isRenewal) {
            actions.add(new Action.Propose(command));
          } else if (actions.isEmpty()) {
            actions.add(new Action.RenewGrant(command, snapshot.lastCommitNanos()));
          }
        }
      } catch (RefusedException _) {
        // The site gets the refusal from answerRequest.
      }
    }
    return actions;
  }

  private synchronized Grant answerRequest(
      Snapshot snapshot, String siteId, GrantRequest request, long receivedAtNanos) {
    Grant.Builder answer = Grant.newBuilder().setRound(request.getRound());
    try {
      switch (decideGrant(snapshot, siteId, request)) {
        case Decision.Granted(Duration validity) -> {
          lastGrants.put(
              siteId,
              new IssuedGrant(request.getRound(), request.getProcessId(), System.nanoTime()));
          long expiryNanos = snapshot.createdAtNanos() + validity.toNanos();
          answer.setValidityMillis(TimeUnit.NANOSECONDS.toMillis(expiryNanos - receivedAtNanos));
        }
        case Decision.Uncommitted _ -> deny(answer, "the region has not committed it yet");
        case Decision.Denied(String cause) -> {
          deny(answer, cause);
          if (admissionRound == request.getRound()) {
            answer.setProbeNumber(admission.getProbeNumber(siteId));
          }
        }
      }
    } catch (RefusedException e) {
      answer.setRefusal(e.getRefusal());
    }
    if (!RefusedException.isRetryable(answer.getRefusal())) {
      waitingRequests.remove(siteId);
    } else if (!request.equals(waitingRequests.put(siteId, request))) {
      replica.applied.stateChanged.raise();
    }
    return answer.build();
  }

  private static void deny(Grant.Builder answer, String cause) {
    answer.setRefusal(
        RefusedException.createRefusal(Reason.ROUND_NOT_READY, "no grant, because " + cause));
  }

  private Decision decideGrant(Snapshot snapshot, String siteId, GrantRequest request) {
    Round round = snapshot.round();
    Decision decision =
        snapshot.policy().decideGrant(siteId, request, getOtherGrantAge(round, siteId, request));
    if (!(decision instanceof Decision.Denied)) {
      // Under a roster that contradicts the spec, the reservation would be refused.
      var _ = replica.getSpec(round.getSpec());
    }
    return admissionRound == round.getNumber()
        ? admission.restrictDecision(siteId, decision)
        : decision instanceof Decision.Denied ? decision : AdmissionPolicy.QUEUED;
  }

  private Snapshot getSharedSnapshot() {
    synchronized (sharingLock) {
      Snapshot snapshot = sharedSnapshot;
      if (snapshot == null || !isCurrent(snapshot)) {
        snapshot = takeSnapshot();
        sharedSnapshot = snapshot;
      }
      return snapshot;
    }
  }

  private boolean isCurrent(Snapshot snapshot) {
    return snapshot.lastCommitNanos() == replica.applied.getAppliedAtNanos()
        && snapshot.round().equals(replica.getRound())
        && System.nanoTime() - snapshot.createdAtNanos()
            < SHARING_NANOS_PER_SITE * snapshot.round().getChildrenCount();
  }

  private Snapshot takeSnapshot() {
    long nowNanos = System.nanoTime();
    long lastCommitNanos = replica.applied.getAppliedAtNanos();
    Round round = replica.getRound();
    RoundDirective directive = subscription.get().getDirective();
    boolean isCurrent =
        directive.getRound() == round.getNumber()
            && RegionalPolicy.mayOfferSpec(round, subscription.get().getView());
    var inputs =
        new GrantPolicy.Inputs(
            isCurrent
                ? Duration.ofMillis(directive.getLeaseMillis())
                    .minusNanos(nowNanos - directive.getReportSentAtNanos())
                : Duration.ZERO,
            isCurrent && !directive.getDenial().isEmpty()
                ? directive.getDenial()
                : "the national leader has not just confirmed the round",
            replica.home.isStorageUnavailable || replica.work.hasOverdueOperation(),
            liveness.get(),
            children.getContactAges(),
            Duration.ofNanos(nowNanos - lastCommitNanos));
    return new Snapshot(round, new GrantPolicy(round, inputs), lastCommitNanos, nowNanos);
  }

  /** A previous leader may have renewed a committed grant just now. */
  private Duration getOtherGrantAge(Round round, String siteId, GrantRequest request) {
    Rounds.requireCollecting(round, request.getRound());
    IssuedGrant last = lastGrants.get(siteId);
    if (last == null || last.round() != round.getNumber()) {
      long granteeId = Rounds.getChild(round, siteId).getGranteeId();
      last = new IssuedGrant(round.getNumber(), granteeId, System.nanoTime());
      lastGrants.put(siteId, last);
    }
    return last.processId() == 0 || last.processId() == request.getProcessId()
        ? Duration.ofNanos(Long.MAX_VALUE)
        : Duration.ofNanos(System.nanoTime() - last.issuedAtNanos());
  }
}
