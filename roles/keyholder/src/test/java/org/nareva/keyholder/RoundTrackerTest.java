package org.nareva.keyholder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.nareva.config.Schedule;

class RoundTrackerTest {
  private static final Schedule SCHEDULE = Schedule.DEFAULT;

  private final RoundTracker tracker = new RoundTracker();

  @Test
  void roundLastsFromItsKeyUntilTheEndOfGrace() {
    assertThat(tracker.findRoundInProgress(-5)).isEmpty();

    tracker.applyEvent(new KeyHolderEvent.RoundKeyIssued(7), SCHEDULE, 0);

    long endNanos = SCHEDULE.deadline().plus(SCHEDULE.grace()).toNanos();
    assertThat(tracker.findRoundInProgress(endNanos - 1)).hasValue(7);
    assertThat(tracker.findRoundInProgress(endNanos)).isEmpty();
  }

  @Test
  void nextKeyEndsTheWaitOnlyAfterAGap() {
    long gapNanos = RoundTracker.UNMASK_RETRY_TIMEOUT.toNanos();
    var unmasked = new KeyHolderEvent.ShareSumReleased(ByteString.EMPTY);
    tracker.applyEvent(new KeyHolderEvent.RoundKeyIssued(7), SCHEDULE, 0);
    tracker.applyEvent(unmasked, SCHEDULE, 0);

    tracker.applyEvent(new KeyHolderEvent.RoundKeyIssued(8), SCHEDULE, 1);
    assertThat(tracker.findRoundInProgress(1)).hasValue(7);

    tracker.applyEvent(unmasked, SCHEDULE, 1);
    tracker.applyEvent(new KeyHolderEvent.RoundKeyIssued(9), SCHEDULE, 1 + gapNanos);
    assertThat(tracker.findRoundInProgress(1 + gapNanos)).hasValue(9);
  }

  @Test
  void roundEndsSoonAfterItsUnmasking() {
    tracker.applyEvent(new KeyHolderEvent.RoundKeyIssued(7), SCHEDULE, 0);
    tracker.applyEvent(new KeyHolderEvent.ShareSumReleased(ByteString.EMPTY), SCHEDULE, 100);

    long endNanos = 100 + RoundTracker.UNMASK_RETRY_TIMEOUT.toNanos();
    assertThat(tracker.findRoundInProgress(endNanos - 1)).hasValue(7);
    assertThat(tracker.findRoundInProgress(endNanos)).isEmpty();
  }
}
