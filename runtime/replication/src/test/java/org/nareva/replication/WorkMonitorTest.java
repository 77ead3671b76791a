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
  void slowlyCompletedOperationExtendsTheTimeoutForHalfAMinute() {
    try (var _ = work.startOperation(0)) {
      completeOperation(2);
      nowSeconds = 19;
      assertThat(work.hasOverdueOperation()).isFalse();
      nowSeconds = 20;
      assertThat(work.hasOverdueOperation()).isTrue();
    }
    nowSeconds = 22;
    assertOverdueAfterTenSeconds();
  }

  @Test
  void quickLargeOrHungOperationExtendsNoTimeout() {
    completeOperation(1);
    assertOverdueAfterTenSeconds();
    try (var _ = work.startOperation(16_000_000)) {
      nowSeconds += 5;
    }
    assertOverdueAfterTenSeconds();
    completeOperation(12);
    assertOverdueAfterTenSeconds();
  }

  private void completeOperation(long durationSeconds) {
    try (var _ = work.startOperation(0)) {
      nowSeconds += durationSeconds;
    }
  }

  private void assertOverdueAfterTenSeconds() {
    try (var _ = work.startOperation(0)) {
      nowSeconds += 10;
      assertThat(work.hasOverdueOperation()).isTrue();
    }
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
