package org.nareva.keyholder;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.KeyUsageReply;
import org.nareva.protocol.v1.KeyUsageReport;
import org.nareva.protocol.v1.Reason;

/**
 * Decides when a key holder may stop, and when it is ready after a start. A stop erases the round's
 * key, and only the national leader knows whether the round can spare it. Thread-safe.
 */
final class DrainState {
  /** Longer than a national failover or restart. Without a leader, no stop is delayed further. */
  static final Duration LEADER_TIMEOUT = Duration.ofSeconds(15);

  /** Longer than the interval of the reports. A federation's first holders start without any. */
  static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(5);

  private final LongSupplier nanoClock;
  private boolean isDraining;
  private boolean isReleased;
  private long keyRound;
  private long endedRound;
  private long leaderContactNanos;

  /** Until this time, a round may be in progress that lacks this holder's key. */
  private long unreadyUntilNanos;

  DrainState(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    unreadyUntilNanos = nanoClock.getAsLong() + FIRST_REPORT_TIMEOUT.toNanos();
  }

  /** Precedes the issue of a key for {@code round}, and refuses it during a drain. */
  synchronized void admitKeyRequest(long round) {
    if (isDraining) {
      throw new RefusedException(Reason.BUSY, "this key holder is stopping");
    }
    keyRound = Math.max(keyRound, round);
    leaderContactNanos = nanoClock.getAsLong();
  }

  synchronized KeyUsageReply applyReport(KeyUsageReport report, KeyHolderStatus status) {
    boolean hasKey = report.getKeyHashesList().contains(status.getKeyHash());
    boolean lacksKey = report.getKeyHashesCount() > 0 && !hasKey;
    endedRound = report.getEndedRound();
    isReleased = isDraining && report.getMayStop();
    leaderContactNanos = nanoClock.getAsLong();
    unreadyUntilNanos = leaderContactNanos + (lacksKey ? LEADER_TIMEOUT.toNanos() : 0);
    return KeyUsageReply.newBuilder().setIsDraining(isDraining).setHasKey(hasKey).build();
  }

  synchronized void startDrain() {
    isDraining = true;
  }

  synchronized boolean mayStop() {
    return isReleased
        || keyRound <= endedRound
        || nanoClock.getAsLong() - leaderContactNanos >= LEADER_TIMEOUT.toNanos();
  }

  /** Returns whether the round in progress, if any, counts on this holder as on the others. */
  synchronized boolean isReady() {
    return !isDraining && nanoClock.getAsLong() - unreadyUntilNanos >= 0;
  }
}
