package org.nareva.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallPolicyTest {
  private final StallPolicy policy = new StallPolicy();

  @Test
  void doublesTimeoutAfterEachReplacementUpToTheLimit() {
    assertThat(IntStream.generate(this::measureTimeoutMillis).limit(4))
        .containsExactly(3_000, 6_000, 12_000, 12_000);
  }

  @Test
  void idleTicksAreNotSilenceAndResetTheTimeout() {
    int initialMillis = measureTimeoutMillis();
    IntStream.range(0, StallPolicy.RESET_TICKS).forEach(_ -> policy.recordTick(false));

    assertThat(policy.isUnresponsive()).isFalse();
    assertThat(measureTimeoutMillis()).isEqualTo(initialMillis);
  }

  @Test
  void answerAfterALongSilenceExtendsTheTimeout() {
    IntStream.range(0, 2_000 / ConnectionTicker.TICK_MILLIS).forEach(_ -> policy.recordTick(true));
    policy.recordRead(Duration.ZERO);

    assertThat(measureTimeoutMillis()).isEqualTo(8_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 400, 3000", "1500, 400, 3000", "6000, 2000, 4600", "60000, 3000, 5600"})
  void timeoutGrowsWithTheWriteIntervalOfAWaitingCall(
      int waitMillis, int expectedIntervalMillis, int expectedTimeoutMillis) {
    Duration waitTime = Duration.ofMillis(waitMillis);

    policy.recordRead(waitTime);

    assertThat(StallPolicy.computeWriteIntervalTicks(waitTime) * ConnectionTicker.TICK_MILLIS)
        .isEqualTo(expectedIntervalMillis);
    assertThat(measureTimeoutMillis()).isEqualTo(expectedTimeoutMillis);
  }

  @Test
  void newCallRestoresTheMinimumTimeout() {
    policy.recordRead(Duration.ofMinutes(1));

    policy.restartWait();

    assertThat(measureTimeoutMillis()).isEqualTo(3_000);
  }

  private int measureTimeoutMillis() {
    int tickCount = 0;
    for (; !policy.isStalled(); tickCount++) {
      policy.recordTick(true);
    }
    policy.recordReplacement();
    policy.recordRead(Duration.ZERO);
    return tickCount * ConnectionTicker.TICK_MILLIS;
  }
}
