package org.nareva.aggregator.health;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StealTimeTest {
  @Test
  void reportsLastCompleteWindowAndIgnoresIdleTime() {
    var steal = new StealTime();

    assertThat(steal.recordSample("cpu  100 0 100 500 0 0 0 9000 0 0", 0)).isZero();
    assertThat(steal.recordSample("cpu  110 0 100 9000 0 0 0 9100 0 0", SECONDS.toNanos(30)))
        .isZero();
    assertThat(steal.recordSample("cpu  150 0 140 9500 70 0 10 9150 0 0", SECONDS.toNanos(60)))
        .hasMillis(1500);
    assertThat(steal.recordSample("cpu  250 0 140 9500 70 0 10 9150 0 0", SECONDS.toNanos(90)))
        .hasMillis(1500);
    assertThat(steal.recordSample("cpu  350 0 140 9500 70 0 10 9160 0 0", SECONDS.toNanos(120)))
        .hasMillis(50);
  }

  @Test
  void shortBurstIsAveragedWithTheRestOfItsWindow() {
    var steal = new StealTime();
    assertThat(steal.recordSample("cpu  0 0 0 0 0 0 0 0 0 0", 0)).isZero();
    assertThat(steal.recordSample("cpu  200 0 0 0 0 0 0 200 0 0", SECONDS.toNanos(1))).isZero();
    assertThat(steal.recordSample("cpu  1000 0 0 0 0 0 0 200 0 0", SECONDS.toNanos(20)))
        .hasMillis(200);
  }

  @Test
  void leaderWithStolenCoresYieldsOnlyToPeerWithoutThem() {
    assertThat(findTransferStep(1500, 100)).contains(LeaderStep.COMPUTE);
    assertThat(findTransferStep(1500, 600)).isEmpty();
    assertThat(findTransferStep(400, 0)).isEmpty();
  }

  private static Optional<LeaderStep> findTransferStep(long leaderMillis, long peerMillis) {
    var policy = new TransferPolicy();
    var peer =
        new HealthReport(
            Set.of(),
            Maps.toMap(
                List.of(LeaderStep.values()),
                step -> Duration.ofMillis(step == LeaderStep.COMPUTE ? peerMillis : 0)));
    Optional<LeaderStep> step = Optional.empty();
    for (int seconds = 1; seconds <= 3; seconds++) {
      step =
          policy.recordReport(
              "peer",
              peer,
              Map.of(LeaderStep.COMPUTE, Duration.ofMillis(leaderMillis)),
              Duration.ofSeconds(seconds));
    }
    return step;
  }
}
