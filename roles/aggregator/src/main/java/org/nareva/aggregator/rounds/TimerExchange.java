package org.nareva.aggregator.rounds;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.v1.LeaderTimers;
import org.nareva.aggregator.v1.Round;

/**
 * Sends a leader's timers to its followers in the Raft heartbeats. A restarted replica would
 * otherwise begin the period, the deadline and the grace period again. Thread-safe.
 */
final class TimerExchange {
  /** A successor's children first have to find it. */
  private static final long FAILOVER_MILLIS = 5000;

  private final AppliedState applied;
  private final ChildMonitor children;
  private volatile LeaderTimers inherited = LeaderTimers.getDefaultInstance();
  private volatile OptionalLong activeSinceNanos = OptionalLong.empty();
  final OutageDetector outages = new OutageDetector(System.nanoTime());

  TimerExchange(AppliedState applied, ChildMonitor children) {
    this.applied = applied;
    this.children = children;
  }

  /** Returns since when the round's phase has had a leader, with the predecessors' time. */
  long startTerm() {
    long millis = getInheritedMillis(applied.getCurrent().state().getRound());
    return setActiveTime(Math.max(0, millis - FAILOVER_MILLIS));
  }

  /** Returns the {@link System#nanoTime} that lies {@code millis} back. */
  long setActiveTime(long millis) {
    long sinceNanos = subtractFromNow(millis);
    activeSinceNanos = OptionalLong.of(sinceNanos);
    return sinceNanos;
  }

  void endTerm() {
    inherited = exportTimers();
    activeSinceNanos = OptionalLong.empty();
  }

  LeaderTimers exportTimers() {
    AppliedState.TimedState timed = applied.getCurrent();
    Round round = timed.state().getRound();
    OptionalLong sinceNanos = activeSinceNanos;
    long activeMillis =
        sinceNanos.isPresent() ? getMillisSince(sinceNanos.getAsLong()) : getInheritedMillis(round);
    return LeaderTimers.newBuilder()
        .setSilences(ByteString.copyFrom(children.exportSilences()))
        .setRound(round.getNumber())
        .setPhase(round.getPhase())
        .setRoundAgeMillis(getMillisSince(timed.openedAtNanos()))
        .setActiveMillis(Math.min(activeMillis, getMillisSince(timed.phaseStartedAtNanos())))
        .build();
  }

  void inheritTimers(LeaderTimers timers) {
    inherited = timers;
    outages.recordHeartbeat(System.nanoTime());
    children.inheritSilences(timers.getSilences().toByteArray());
    applied.adoptEarlierTimes(
        timers.getRound(),
        timers.getPhase(),
        subtractFromNow(timers.getRoundAgeMillis()),
        subtractFromNow(timers.getActiveMillis()));
  }

  private long getInheritedMillis(Round round) {
    LeaderTimers timers = inherited;
    return timers.getRound() == round.getNumber() && timers.getPhase() == round.getPhase()
        ? timers.getActiveMillis()
        : 0;
  }

  static long getMillisSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }

  static long subtractFromNow(long millis) {
    return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
