package org.nareva.keyholder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.nareva.protocol.config.Schedule;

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
  void roundEndsSoonAfterItsUnmasking() {
    tracker.applyEvent(new KeyHolderEvent.RoundKeyIssued(7), SCHEDULE, 0);
    tracker.applyEvent(new KeyHolderEvent.ShareSumReleased(ByteString.EMPTY), SCHEDULE, 100);

    long endNanos = 100 + RoundTracker.UNMASK_RETRY_TIMEOUT.toNanos();
    assertThat(tracker.findRoundInProgress(endNanos - 1)).hasValue(7);
    assertThat(tracker.findRoundInProgress(endNanos)).isEmpty();
  }
}
