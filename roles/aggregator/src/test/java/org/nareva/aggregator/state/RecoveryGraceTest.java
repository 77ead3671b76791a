package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.Phase;

class RecoveryGraceTest {
  private static final Schedule SCHEDULE = Schedule.DEFAULT;
  private static final long RESUMED_AT_NANOS = Duration.ofHours(1).toNanos();

  private final RecoveryGrace grace = new RecoveryGrace(RESUMED_AT_NANOS);

  @Test
  void overdueCollectingRoundGetsTheGracePeriod() {
    long deadlineNanos = adjustOpening(Phase.PHASE_COLLECTING, 0) + SCHEDULE.deadline().toNanos();

    assertThat(deadlineNanos).isEqualTo(RESUMED_AT_NANOS + SCHEDULE.grace().toNanos());
  }

  @Test
  void recentOrUnpaidRoundKeepsItsOpening() {
    assertThat(adjustOpening(Phase.PHASE_COLLECTING, RESUMED_AT_NANOS - 1))
        .isEqualTo(RESUMED_AT_NANOS - 1);
    assertThat(adjustOpening(Phase.PHASE_OPEN, 0)).isZero();
    assertThat(adjustOpening(Phase.PHASE_ENDED, 0)).isZero();
  }

  @Test
  void onlyAnInterruptedPhaseBeginsAgain() {
    assertThat(grace.adjustPhaseStart(0)).isEqualTo(RESUMED_AT_NANOS);
    assertThat(grace.adjustPhaseStart(RESUMED_AT_NANOS + 1)).isEqualTo(RESUMED_AT_NANOS + 1);
  }

  private long adjustOpening(Phase phase, long openedAtNanos) {
    return grace.adjustOpening(Round.newBuilder().setPhase(phase).build(), SCHEDULE, openedAtNanos);
  }
}
