package org.nareva.keyholder;

import java.time.Duration;
import java.util.OptionalLong;
import org.nareva.config.Schedule;

/** Infers the round in progress, since nobody tells a holder that one has ended. Thread-safe. */
final class RoundTracker {
  /** The leader may have to repeat its request for the share sum. */
  static final Duration UNMASK_RETRY_TIMEOUT = Duration.ofSeconds(10);

  private OptionalLong round = OptionalLong.empty();
  private long endNanos;

  synchronized void applyEvent(KeyHolderEvent event, Schedule schedule, long nowNanos) {
    if (event instanceof KeyHolderEvent.RoundKeyIssued(long number)) {
      round = OptionalLong.of(findRoundInProgress(nowNanos).orElse(number));
      endNanos = nowNanos + schedule.deadline().plus(schedule.grace()).toNanos();
    } else if (event instanceof KeyHolderEvent.ShareSumReleased) {
      endNanos = nowNanos + UNMASK_RETRY_TIMEOUT.toNanos();
    }
  }

  /** Rounds without a gap count as the first, since a new roster would refuse the next one too. */
  synchronized OptionalLong findRoundInProgress(long nowNanos) {
    return nowNanos - endNanos < 0 ? round : OptionalLong.empty();
  }
}
