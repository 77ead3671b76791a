package org.nareva.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
    policy.recordRead();

    assertThat(measureTimeoutMillis()).isEqualTo(8_000);
  }

  private int measureTimeoutMillis() {
    int tickCount = 0;
    for (; !policy.isStalled(); tickCount++) {
      policy.recordTick(true);
    }
    policy.recordReplacement();
    policy.recordRead();
    return tickCount * ConnectionTicker.TICK_MILLIS;
  }
}
