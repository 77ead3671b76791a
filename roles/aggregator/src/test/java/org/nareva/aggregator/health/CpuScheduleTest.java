package org.nareva.aggregator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.health.RoundLoad.Stage;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Spec;

class CpuScheduleTest {
  private static final long TOTAL_SIZE = 730_000_000;
  private static final int STEP_MILLIS = 100;

  private final CpuSchedule schedule = new CpuSchedule();
  private long nowMillis;
  private long byteCount;

  /** Returns the milliseconds from the stage's start to each check. */
  private List<Long> runStage(RoundLoad load, long bytesPerSecond, int durationMillis) {
    List<Long> checkMillis = new ArrayList<>();
    for (long elapsed = 0; elapsed < durationMillis; elapsed += STEP_MILLIS) {
      if (schedule.findDueCheck(load, byteCount, MILLISECONDS.toNanos(nowMillis)).isPresent()) {
        checkMillis.add(elapsed);
      }
      nowMillis += STEP_MILLIS;
      byteCount += bytesPerSecond * STEP_MILLIS / 1000;
    }
    return checkMillis;
  }

  private static RoundLoad createLoad(long round, Stage stage) {
    return new RoundLoad(round, stage, TOTAL_SIZE, TOTAL_SIZE);
  }

  @Test
  void healthyRoundHasOneCheckAndNoTimerAfterwards() {
    for (int round = 1; round < 4; round++) {
      assertThat(runStage(createLoad(round, Stage.TRAINING), 0, 1400)).containsExactly(0L);
      assertThat(runStage(createLoad(round, Stage.UPLOADING), 200_000_000, 3000)).isEmpty();
      assertThat(runStage(createLoad(round, Stage.UPLOADING), 8_000_000, 5000)).isEmpty();
      assertThat(runStage(createLoad(round, Stage.COORDINATING), 0, 3000)).isEmpty();
      assertThat(runStage(createLoad(round, Stage.IDLE), 0, 60_000)).isEmpty();
      assertThat(schedule.getWaitNanos(0)).isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void laggingUploadsAreCheckedAtOnceThenRarelyAndAfterTheRound() {
    assertThat(runStage(createLoad(1, Stage.TRAINING), 0, 1000)).hasSize(1);
    assertThat(runStage(createLoad(1, Stage.UPLOADING), 10_000_000, 40_000))
        .containsExactly(500L, 2500L, 10_500L, 26_500L);
    assertThat(runStage(createLoad(1, Stage.IDLE), 0, 60_000)).containsExactly(2000L);
  }

  @Test
  void firstDropsOfTheRateEndTheBackoff() {
    RoundLoad load = createLoad(1, Stage.UPLOADING);
    assertThat(runStage(load, 40_000_000, 3000)).containsExactly(500L, 2500L);
    for (int index = 0; index < 3; index++) {
      assertThat(runStage(load, 10_000_000, 1000)).isEqualTo(index < 2 ? List.of(500L) : List.of());
      assertThat(runStage(load, 40_000_000, 1000)).isEmpty();
    }
  }

  @Test
  void congestedLinksAndSmallRoundsAreNotChecked() {
    assertThat(runStage(createLoad(1, Stage.UPLOADING), 2_000_000, 100_000)).isEmpty();
    for (Stage stage : Stage.values()) {
      assertThat(runStage(new RoundLoad(2, stage, 50_000_000, 50_000_000), 5_000_000, 5000))
          .isEmpty();
    }
  }

  @Test
  void newLeaderIsCheckedBetweenRounds() {
    assertThat(runStage(createLoad(1, Stage.IDLE), 0, 60_000)).containsExactly(2000L);
  }

  @Test
  void loadFollowsTheRoundsPhaseAndChildren() {
    Spec spec = Spec.newBuilder().setDimension(800).setUploadBits(11).build();
    Round.Builder round =
        Round.newBuilder()
            .setNumber(7)
            .setPhase(Phase.PHASE_COLLECTING)
            .setSpec(spec.toByteString())
            .addChildren(Child.getDefaultInstance());
    assertThat(computeLoad(round)).isEqualTo(new RoundLoad(7, Stage.TRAINING, 1100, 1100));
    round.addChildren(Child.newBuilder().setOffer(Offer.getDefaultInstance()).setAccepted(true));
    assertThat(computeLoad(round)).isEqualTo(new RoundLoad(7, Stage.UPLOADING, 2200, 1100));
    assertThat(computeLoad(round.setPhase(Phase.PHASE_SEALED)).stage())
        .isEqualTo(Stage.COORDINATING);
    assertThat(computeLoad(round.setPhase(Phase.PHASE_ENDED)))
        .isEqualTo(new RoundLoad(7, Stage.IDLE, 2200, 0));
  }

  private static RoundLoad computeLoad(Round.Builder round) {
    return RoundLoad.create(GroupState.newBuilder().setRound(round).build());
  }
}
