package org.nareva.aggregator.transfers;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.CombinationPlanner;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.PlanRequest;
import org.nareva.protocol.v1.SummaryStep;
import org.nareva.protocol.v1.SummaryStep.Kind;

/**
 * Runs the national leader's {@link CombinationPlanner}, and holds each queued region's call until
 * it has a step. A region admits every upload. Thread-safe.
 */
final class SummaryQueue {
  /** The planner's timeouts are evaluated with each call, so this is also their resolution. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private static final SummaryStep WAIT = SummaryStep.getDefaultInstance();
  private static final SummaryStep UPLOAD_OWN =
      SummaryStep.newBuilder().setKind(Kind.KIND_UPLOAD_OWN).build();

  private final LocalReplica replica;
  private final Map<String, CompletableFuture<SummaryStep>> pendingCalls = new HashMap<>();
  private CombinationPlanner planner = new CombinationPlanner();
  private long roundNumber;
  private long term;

  SummaryQueue(LocalReplica replica) {
    this.replica = replica;
  }

  /** Returns whether a child that has reserved its payload may upload it now. */
  boolean admitUpload(String childId, boolean isRepeated) {
    if (replica.tier == Tier.REGIONAL) {
      return true;
    }
    synchronized (this) {
      assignSteps();
      return planner.admitUpload(childId, isRepeated);
    }
  }

  /** Records that the last byte of the child's upload has arrived. */
  synchronized void releaseSlot(String childId) {
    planner.releaseSlot(childId);
    answerCalls();
  }

  /** Answers the calls for which a change of the state has made a step available. */
  synchronized void answerCalls() {
    if (!pendingCalls.isEmpty()) {
      assignSteps();
    }
  }

  /** The caller must then check whether the region is accepted, or the round has ended. */
  SummaryStep awaitStep(String regionId, String replicaId, PlanRequest request)
      throws InterruptedException {
    var step = new CompletableFuture<SummaryStep>();
    synchronized (this) {
      Round round = refreshPlanner();
      Rounds.requirePhase(round, request.getRound(), Phase.PHASE_COLLECTING, Phase.PHASE_ENDED);
      Child region = Rounds.getChild(round, regionId);
      if (!region.hasOffer() || !Rounds.isUndecided(region)) {
        return UPLOAD_OWN; // Reserve then gives the receipt or the refusal.
      }
      planner.recordRequest(regionId, replicaId, request, System.nanoTime());
      pendingCalls.put(regionId, step);
      assignSteps();
    }
    return GroupFailures.awaitResult(
        step.completeOnTimeout(WAIT, POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
  }

  private Round refreshPlanner() {
    Round round = replica.getRound();
    long currentTerm = replica.group.getTerm();
    if (round.getNumber() != roundNumber || currentTerm != term) {
      roundNumber = round.getNumber();
      term = currentTerm;
      planner = new CombinationPlanner();
    }
    return round;
  }

  private void assignSteps() {
    Round round = refreshPlanner();
    Set<String> decidedIds = new HashSet<>();
    for (Child region : round.getChildrenList()) {
      if (!Rounds.isUndecided(region)) {
        decidedIds.add(region.getId());
      }
    }
    // The round awaits a slow holder anyway, so only the deadline makes its other regions urgent.
    Duration grace = replica.getSchedule().grace();
    Duration timeout =
        round.getPhase() == Phase.PHASE_COLLECTING ? grace.multipliedBy(2) : grace.dividedBy(2);
    planner.assignSteps(decidedIds, timeout, System.nanoTime());
    pendingCalls.forEach(
        (regionId, call) -> {
          SummaryStep step = decidedIds.contains(regionId) ? UPLOAD_OWN : planner.getStep(regionId);
          if (step.getKind() != Kind.KIND_WAIT) {
            call.complete(step);
          }
        });
    pendingCalls.values().removeIf(CompletableFuture::isDone);
  }
}
