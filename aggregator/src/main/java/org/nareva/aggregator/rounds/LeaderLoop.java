package org.nareva.aggregator.rounds;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.health.Handover;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.transfers.RunningSum;
import org.nareva.aggregator.transfers.Uploads;
import org.nareva.aggregator.unmasking.WarmUp;

/**
 * Evaluates the tier's policy after every state change and timer tick, while this replica leads.
 */
public final class LeaderLoop implements AutoCloseable {
  private static final Duration LEADER_TICK = Duration.ofMillis(50);
  private static final Duration FOLLOWER_TICK = Duration.ofSeconds(1);

  /** A longer gap between ticks means that this process was paused and could not hear children. */
  private static final Duration STALL_THRESHOLD = Duration.ofSeconds(1);

  private final LocalReplica replica;
  private final TierRole role;
  private final RunningSum sum;
  private final Uploads uploads;
  private final WarmUp warmUp;
  private final Handover handover;
  private final ActionRunner runner;
  private final Thread thread;

  public LeaderLoop(
      LocalReplica replica, TierRole role, RunningSum sum, Uploads uploads, Handover handover) {
    this.replica = replica;
    this.role = role;
    this.sum = sum;
    this.uploads = uploads;
    warmUp = new WarmUp(replica);
    this.handover = handover;
    runner = new ActionRunner(this::perform, replica.listener);
    thread = Thread.ofPlatform().name("leader-loop").daemon().start(this::run);
  }

  private void run() {
    try {
      while (true) {
        Signal.Subscription change = replica.applied.viewChanged.subscribe();
        if (replica.group.isLeader()) {
          runLeaderTerm();
        } else {
          uploads.abortStale();
          change.await(FOLLOWER_TICK);
        }
      }
    } catch (InterruptedException e) {
      // The node is closing.
    }
  }

  private void runLeaderTerm() throws InterruptedException {
    long term = replica.group.getTerm();
    replica.listener.accept(new AggregatorEvent.LeadershipChanged(true, term));
    Action startTerm =
        new Action.Propose(Commands.forRound(0).setStartTerm(Commands.MARKER).build());
    long activeSinceNanos = System.nanoTime();
    long previousTickNanos = activeSinceNanos;
    role.setLeading(true);
    try {
      while (replica.group.isLeader() && replica.group.getTerm() == term) {
        Signal.Subscription change = replica.applied.stateChanged.subscribe();
        long now = System.nanoTime();
        if (now - previousTickNanos > STALL_THRESHOLD.toNanos()) {
          activeSinceNanos = now;
        }
        previousTickNanos = now;
        try {
          Set<Action> actions =
              new HashSet<>(
                  role.decide(
                      replica.applied.getCurrent(),
                      activeSinceNanos,
                      now,
                      handover.mayBePartitionedFromChildren()));
          actions.add(startTerm);
          runner.reconcile(actions);
        } catch (RuntimeException e) {
          replica.listener.accept(new AggregatorEvent.StepFailed("Decide", e));
          Thread.sleep(FOLLOWER_TICK);
        }
        uploads.abortStale();
        change.await(LEADER_TICK);
      }
    } finally {
      runner.reconcile(Set.of());
      role.setLeading(false);
      replica.listener.accept(new AggregatorEvent.LeadershipChanged(false, term));
    }
  }

  private void perform(Action action) throws IOException, InterruptedException {
    switch (action) {
      case Action.Propose propose -> {
        if (propose.command().hasSetSpec()) {
          // A region must not offer its sites a spec that its own roster contradicts.
          replica.getSpec(propose.command().getSetSpec());
        }
        replica.commit(propose.command());
      }
      case Action.Accumulate accumulate -> {
        warmUp.startOnce();
        sum.accumulate(accumulate.round());
      }
      case Action.Regional _, Action.National _ -> role.perform(action);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
