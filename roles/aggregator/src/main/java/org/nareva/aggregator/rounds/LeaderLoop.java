package org.nareva.aggregator.rounds;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.PolicyClock;

/**
 * Evaluates the tier's policy after every event and at its next deadline, while this replica leads.
 */
public final class LeaderLoop implements AutoCloseable {

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A later wake-up means that this process was paused and could not hear children. */
  private static final Duration STALL_THRESHOLD = Duration.ofSeconds(1);

  /** Bounds the loop's share of a core at a fifth, since events arrive faster with each child. */
  private static final int PAUSE_FACTOR = 4;

  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(50).toNanos();

  private final LocalReplica replica;
  private final Aggregation own;
  private final AdoptedRegions adopted;
  private final TimerExchange timers;
  private final Thread thread;

  public LeaderLoop(Aggregation own, AdoptedRegions adopted) {
    this.own = own;
    this.adopted = adopted;
    replica = own.replica;
    timers = new TimerExchange(replica.applied, own.children);
    var heartbeats = new HeartbeatExchange(replica, timers);
    replica.applied.setHeartbeatAttachment(
        heartbeats::createAttachment, heartbeats::handleAttachment);

    thread = Thread.ofPlatform().name("leader-loop").daemon().start(this::run);
  }

  private void run() {
    try {
      while (true) {
        Signal.Subscription change = replica.applied.viewChanged.subscribe();
        if (replica.group.isLeader()) {
          runLeaderTerm();
        } else {
          change.await(Duration.ofNanos(Long.MAX_VALUE));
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
    long activeSinceNanos = timers.startTerm();
    long lastActiveNanos = System.nanoTime();
    if (timers.outages.followsOutage(lastActiveNanos)) {
      own.role.recordOutage();
    }

    own.startTerm();
    try {
      while (replica.group.isLeader() && replica.group.getTerm() == term) {
        Signal.Subscription change = replica.applied.stateChanged.subscribe();
        var clock = new PolicyClock(System.nanoTime());
        lastActiveNanos = clock.getNowNanos();
        try {
          own.evaluatePolicy(term, activeSinceNanos, clock, Set.of(startTerm));
          adopted.evaluatePolicies(term, activeSinceNanos, clock);
        } catch (RuntimeException e) {
          replica.listener.accept(new AggregatorEvent.StepFailed("Decide", e));
          Thread.sleep(RETRY_DELAY);
          continue;
        }
        Duration timeout = clock.getTimeToDeadline();
        long evaluationNanos = System.nanoTime() - clock.getNowNanos();
        TimeUnit.NANOSECONDS.sleep(Math.min(PAUSE_FACTOR * evaluationNanos, MAX_PAUSE_NANOS));
        change.await(timeout.minusNanos(System.nanoTime() - clock.getNowNanos()));
        Duration stall = Duration.ofNanos(System.nanoTime() - clock.getNowNanos()).minus(timeout);
        if (stall.compareTo(STALL_THRESHOLD) > 0) {
          activeSinceNanos = timers.setActiveTime(0);
          if (stall.compareTo(OutageDetector.THRESHOLD) > 0) {
            own.role.recordOutage();
          }
        }
      }
    } finally {
      adopted.endTerm();
      own.endTerm();
      timers.endTerm();
      timers.outages.recordOwnTerm(lastActiveNanos);
      replica.listener.accept(new AggregatorEvent.LeadershipChanged(false, term));
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
