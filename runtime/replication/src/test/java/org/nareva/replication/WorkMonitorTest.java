package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WorkMonitorTest {
  private long nowSeconds;
  private final WorkMonitor work = new WorkMonitor(() -> TimeUnit.SECONDS.toNanos(nowSeconds));

  @Test
  void operationIsOverdueAfterATimeoutThatGrowsWithItsSize() {
    try (var _ = work.startOperation(16_000_000)) {
      nowSeconds = 13;
      assertThat(work.isHealthy()).isTrue();
      nowSeconds = 14;
      assertThat(work.isHealthy()).isFalse();
    }
    assertThat(work.isHealthy()).isTrue();
  }

  @Test
  void failureLastsAMinuteUnlessItsOwnTaskClearsIt() {
    work.recordFailure("first");
    work.clearFailure("second");
    nowSeconds = 59;
    assertThat(work.isHealthy()).isFalse();
    nowSeconds = 60;
    assertThat(work.isHealthy()).isTrue();

    work.recordFailure("first");
    work.clearFailure("first");
    assertThat(work.isHealthy()).isTrue();
  }
}
