package org.nareva.simulation;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.FailureDetector;
import org.nareva.aggregator.state.GroupTransitions;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Schedule;
import org.nareva.documents.RoundSpec;
import org.nareva.masking.Vectors;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SiteShares;

/** One term of one replica. Mirrors the aggregator's leader loop, action runner and intake. */
abstract class Leader {
  private static final int RETRY_DELAY_MILLIS = 100;
  private static final int MAX_WAKE_DELAY_MILLIS = 50;

  final String name;
  final World world;
  final Scheduler scheduler;
  final Group group;
  final Task loop;

  /** The applied state. It stops advancing when this leader is deposed. */
  GroupState state = GroupTransitions.INITIAL_STATE;

  long openedAtMillis;
  long phaseStartedAtMillis;

  private final Map<Action, Task> runningActions = new LinkedHashMap<>();
  private final FailureDetector detector;
  private long clockSkewMillis;
  private long wakeAtMillis = Long.MAX_VALUE;

  Leader(World world, Group group, String name) {
    this.world = world;
    this.group = group;
    this.name = name;
    scheduler = world.scheduler;
    loop = new Task(scheduler);
    detector =
        new FailureDetector(group.tier, world.roster.getSettings().schedule(), getNowNanos());
  }

  abstract List<String> getChildIds();

  abstract Set<Action> decideActions(Liveness liveness, PolicyClock clock);

  abstract CompletableFuture<?> performAction(Action action, Task task);

  abstract void verifyOffer(String childId, Offer offer, RoundSpec spec);

  /** Returns {@code view} without a spec that the child may not get, and with its directive. */
  abstract RoundView completeView(RoundView view, String childId, ChildReport report);

  /** Runs between a payload's arrival and its acceptance. */
  CompletableFuture<?> relayShares(Offer offer, Payload payload) {
    return CompletableFuture.completedFuture(null);
  }

  /** Runs between an acceptance and its receipt. */
  CompletableFuture<Boolean> confirmAcceptance(String childId, Offer offer) {
    return CompletableFuture.completedFuture(true);
  }

  /** Evaluates the policy soon. As in the leader loop, only events and deadlines do so. */
  final void raiseSignal() {
    scheduleEvaluation(scheduler.random.nextInt(1, MAX_WAKE_DELAY_MILLIS));
  }

  private void scheduleEvaluation(long delayMillis) {
    long atMillis = scheduler.getNowMillis() + delayMillis;
    if (atMillis < wakeAtMillis) {
      wakeAtMillis = atMillis;
      loop.runAfter(
          delayMillis,
          () -> {
            if (wakeAtMillis == atMillis) {
              evaluatePolicy();
            }
          });
    }
  }

  private void evaluatePolicy() {
    wakeAtMillis = Long.MAX_VALUE;
    if (scheduler.injectFault(Fault.SKEW_CLOCK, name)) {
      clockSkewMillis = scheduler.random.nextInt(-4000, 8000);
    } else if (scheduler.random.nextInt(10) == 0) {
      clockSkewMillis = 0;
    }
    var clock = new PolicyClock(getNowNanos() + TimeUnit.MILLISECONDS.toNanos(clockSkewMillis));
    Schedule schedule = world.roster.getSettings().schedule();
    reconcileActions(
        decideActions(
            detector.classifyChildren(getChildIds(), state.getRound(), schedule, clock), clock));
    scheduleEvaluation(
        clockSkewMillis == 0 ? clock.getTimeToDeadline().toMillis() + 1 : RETRY_DELAY_MILLIS);
  }

  final void recordActivity(String childId) {
    if (detector.recordActivity(childId, getNowNanos())) {
      raiseSignal();
    }
  }

  final Map<String, Duration> getContactAges() {
    return detector.getContactAges(getNowNanos());
  }

  final long getNowNanos() {
    return TimeUnit.MILLISECONDS.toNanos(scheduler.getNowMillis());
  }

  void stop() {
    loop.cancel();
    reconcileActions(Set.of());
  }

  void applyState(GroupState next, long nextOpenedAtMillis) {
    boolean newRound = next.getRound().getNumber() != state.getRound().getNumber();
    if (newRound) {
      openedAtMillis = nextOpenedAtMillis;
    }
    if (newRound || next.getRound().getPhase() != state.getRound().getPhase()) {
      phaseStartedAtMillis = scheduler.getNowMillis();
    }
    if (!next.getRound().getAssignment().equals(state.getRound().getAssignment())) {
      reconcileActions(Set.of());
    }
    state = next;
    raiseSignal();
  }

  CompletableFuture<GroupState> commitCommand(Command command) {
    return group.proposeCommand(this, command);
  }

  /** The stream is modelled as calls that each return the view, and may be lost or reordered. */
  final CompletableFuture<RoundView> handleReport(String childId, ChildReport report) {
    if (detector.recordReport(childId, report, getNowNanos())) {
      raiseSignal();
    }
    return CompletableFuture.completedFuture(completeView(createView(childId), childId, report));
  }

  final RoundView createView(String childId) {
    return Rounds.addChildFields(Rounds.createView(state.getRound()), state, childId);
  }

  /** Returns whether the offer is already accepted. */
  final CompletableFuture<Boolean> handleReserve(String childId, Offer offer) {
    recordActivity(childId);
    if (isAccepted(childId, offer)) {
      return confirmAcceptance(childId, offer);
    }
    Round round = state.getRound();
    Rounds.requireCollecting(round, offer.getRound());
    Child child = Rounds.getChild(round, childId);
    if (group.tier == Tier.REGIONAL && Rounds.hasReserved(child, offer) && !child.hasRefusal()) {
      return CompletableFuture.completedFuture(false);
    }
    Command.Builder command = Commands.forChild(offer.getRound(), childId);
    return CompletableFuture.completedFuture(world.verifySpec(round.getSpec()))
        .thenAccept(spec -> verifyOffer(childId, offer, spec))
        .thenCompose(_ -> commitCommand(command.setReserve(offer).build()))
        .thenApply(_ -> false)
        .exceptionallyCompose(
            failure ->
                Throwables.getRootCause(failure) instanceof RefusedException refusal
                        && !child.hasOffer()
                        && !refusal.isRetryable()
                        && refusal.getReason() != Reason.CONFLICTING_HEADER
                        && refusal.getReason() != Reason.ROUND_CLOSED
                    ? commitCommand(command.setReject(refusal.getRefusal()).build())
                        .thenCompose(_ -> CompletableFuture.failedFuture(refusal))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Commits the acceptance without the shell's own checks, so the state machine must refuse. */
  final CompletableFuture<Boolean> handleUpload(String childId, Offer offer, Payload payload) {
    recordActivity(childId);
    world.oracle.checkReceivedPayload(group.tier, offer, payload.vector());
    group.payloads.put(payload.reference(), payload);
    Command accept =
        Commands.forChild(offer.getRound(), childId).setAccept(payload.reference()).build();
    return relayShares(offer, payload)
        .thenCompose(_ -> commitCommand(accept))
        .thenCompose(_ -> confirmAcceptance(childId, offer));
  }

  /** Returns the sum of the accepted payloads, with their shares. */
  final Payload sumPayloads(Round round) {
    RoundSpec spec = world.verifySpec(round.getSpec());
    int[] sum = new int[spec.getPaddedLength()];
    List<SiteShares> shares = new ArrayList<>();
    for (Child child : Rounds.getAcceptedChildren(round)) {
      Payload payload = group.payloads.get(child.getOffer().getPayload());
      Vectors.add(spec.getModulus(), sum, 0, payload.vector(), 0, sum.length);
      shares.addAll(payload.shares());
    }
    return Payload.create(spec, sum, shares);
  }

  /** Mirrors the client: reserves and uploads at one replica, until there is a receipt. */
  static CompletableFuture<Boolean> deliverOffer(
      Task task,
      Supplier<Leader> discovery,
      String childId,
      Offer offer,
      Supplier<Payload> payloadReader) {
    return task.retryOperation(
        () -> {
          Leader target = discovery.get();
          return task.callOnce(childId + " Reserve", () -> target.handleReserve(childId, offer))
              .thenCompose(
                  accepted -> {
                    if (accepted) {
                      return CompletableFuture.completedFuture(true);
                    }
                    Payload payload = payloadReader.get();
                    return task.callOnce(
                        childId + " Upload", () -> target.handleUpload(childId, offer, payload));
                  });
        });
  }

  private boolean isAccepted(String childId, Offer offer) {
    if (state.getRound().getNumber() != offer.getRound()) {
      return false;
    }
    Child child = Rounds.getChild(state.getRound(), childId);
    return child.getAccepted() && Rounds.hasReserved(child, offer);
  }

  private void reconcileActions(Set<Action> required) {
    for (Action action : List.copyOf(runningActions.keySet())) {
      if (!required.contains(action)) {
        runningActions.remove(action).cancel();
      }
    }
    for (Action action : required) {
      Task task = new Task(scheduler);
      if (!(action instanceof Action.Accumulate)
          && runningActions.putIfAbsent(action, task) == null) {
        runWithRetry(action, task);
      }
    }
  }

  private void runWithRetry(Action action, Task task) {
    task.runOperation(
        () ->
            (action instanceof Action.Propose propose
                    ? commitCommand(propose.command())
                    : performAction(action, task))
                .thenApply(_ -> true),
        _ -> {},
        _ -> task.runAfter(RETRY_DELAY_MILLIS, () -> runWithRetry(action, task)));
  }
}
