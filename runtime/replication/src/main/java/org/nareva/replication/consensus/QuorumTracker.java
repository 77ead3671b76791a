package org.nareva.replication.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.nareva.replication.Monitors;
import org.nareva.replication.Voters;

/** Tells from the followers' replies whether a majority still follows this leader. */
final class QuorumTracker {
  private static final Duration MAX_CONFIRMATION_AGE = Duration.ofMinutes(1);

  private record TermEnd(long term, long nanos) {}

  private final Supplier<Voters> voters;
  private final Runnable renewalListener;
  private final Set<FollowerAppender> appenders = ConcurrentHashMap.newKeySet();
  private volatile TermEnd termEnd = new TermEnd(-1, 0);

  /**
   * {@code renewalListener} runs when a confirmation is renewed after its expiry, or a term gets an
   * end.
   */
  QuorumTracker(Supplier<Voters> voters, Runnable renewalListener) {
    this.voters = voters;
    this.renewalListener = renewalListener;
  }

  void addAppender(FollowerAppender appender) {
    appenders.add(appender);
    renewalListener.run();
  }

  void removeAppender(FollowerAppender appender) {
    appenders.remove(appender);
  }

  synchronized void handleConfirmation(boolean wasExpired) {
    notifyAll();
    if (wasExpired) {
      renewalListener.run();
    }
  }

  /**
   * Stops all calls to the followers in {@code term}, {@code delay} after the first such request.
   */
  void endTermAfter(long term, Duration delay) {
    if (termEnd.term != term) {
      termEnd = new TermEnd(term, System.nanoTime() + delay.toNanos());
      renewalListener.run();
    }
  }

  boolean hasTermEnded(long term) {
    TermEnd end = termEnd;
    return end.term == term && System.nanoTime() - end.nanos >= 0;
  }

  /** Lets Ratis make {@code peerId} a voter, for which it waits until this flag is set. */
  void admitReplica(long term, String peerId) throws IOException {
    appenders.stream()
        .filter(each -> each.term == term && each.getPeerId().equals(peerId))
        .findAny()
        .orElseThrow(() -> new IOException("term " + term + " sends no log to " + peerId))
        .getFollower()
        .setAttemptedToInstallSnapshot();
  }

  void triggerHeartbeats() {
    appenders.forEach(FollowerAppender::triggerHeartbeat);
  }

  /** Returns the time until the quorum of {@code term} expires; not positive if it has. */
  long getRemainingNanos(long term) {
    long now = System.nanoTime();
    long remainingNanos = getMajorityValue(term, appender -> appender.getExpiryNanos() - now);
    TermEnd end = termEnd;
    return end.term == term ? Math.min(remainingNanos, end.nanos - now) : remainingNanos;
  }

  /** Returns the time since the last request of {@code term} that a majority has accepted. */
  Duration getConfirmationAge(long term) {
    long startNanos = System.nanoTime() - MAX_CONFIRMATION_AGE.toNanos();
    long nanos = getMajorityValue(term, appender -> appender.getConfirmedNanos() - startNanos);
    return MAX_CONFIRMATION_AGE.minusNanos(Math.clamp(nanos, 0, MAX_CONFIRMATION_AGE.toNanos()));
  }

  /**
   * Sends heartbeats, and returns whether a majority confirms {@code term} in time. Only requests
   * that were sent after this call count.
   */
  boolean confirmLeadership(long term, Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    triggerHeartbeats();
    synchronized (this) {
      return Monitors.waitUntil(
          this,
          () -> getMajorityValue(term, appender -> appender.getConfirmedNanos() - startNanos) > 0,
          timeout);
    }
  }

  /** Returns the highest value that enough followers for a majority reach, or else 0. */
  private long getMajorityValue(long term, ToLongFunction<FollowerAppender> getValue) {
    Voters current = voters.get();
    int requiredFollowerCount = current.getRequiredPeerCount();
    if (requiredFollowerCount == 0) {
      return Long.MAX_VALUE;
    }
    long[] values =
        appenders.stream()
            .filter(each -> each.term == term && current.ids().contains(each.getPeerId()))
            .mapToLong(getValue)
            .sorted()
            .toArray();
    return values.length < requiredFollowerCount
        ? 0
        : values[values.length - requiredFollowerCount];
  }
}
