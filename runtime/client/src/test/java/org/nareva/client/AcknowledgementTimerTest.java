package org.nareva.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class AcknowledgementTimerTest {
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAX_TIMEOUT = Duration.ofSeconds(4);

  private final AcknowledgementTimer timer = new AcknowledgementTimer();

  @Test
  void delayCountsFromTheFirstUnansweredReport() {
    timer.recordReport(0);
    timer.recordReport(Duration.ofMillis(900).toNanos());
    assertThat(timer.getUnansweredSinceNanos()).hasValue(0);

    timer.recordAnswer(Duration.ofSeconds(1).toNanos());

    assertThat(timer.getUnansweredSinceNanos()).isEmpty();
    assertThat(timer.computeTimeout(MIN_TIMEOUT, MAX_TIMEOUT)).hasSeconds(3);
  }

  @Test
  void timeoutReturnsFromItsMaximumAfterFastAnswers() {
    assertThat(computeTimeoutAfter(Duration.ofSeconds(2))).isEqualTo(MAX_TIMEOUT);
    assertThat(computeTimeoutAfter(Duration.ZERO)).isEqualTo(MAX_TIMEOUT);
    assertThat(computeTimeoutAfter(Duration.ZERO)).hasMillis(3375);
    assertThat(computeTimeoutAfter(Duration.ZERO)).isLessThan(Duration.ofSeconds(3));
    assertThat(computeTimeoutAfter(Duration.ZERO)).isEqualTo(MIN_TIMEOUT);
  }

  private Duration computeTimeoutAfter(Duration delay) {
    timer.recordReport(0);
    timer.recordAnswer(delay.toNanos());
    return timer.computeTimeout(MIN_TIMEOUT, MAX_TIMEOUT);
  }
}
