package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferLimitTest {
  private static final long STEP_NANOS = 10_000_000;

  private final TransferLimit limit = new TransferLimit(8, 160, 0);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({
    "2e6, 12e6, 32",
    "2e6, 1e6, 32",
    "0.25e6, 12e6, 16",
    "2e6, 30e3, 160",
    "1e6, 60e3, 64"
  })
  void limitFillsTheBottleneckWithFewTransfers(double totalRate, double peerRate, int maxCount) {
    runTransfers(30, totalRate, peerRate);

    assertThat(limit.getLimit(nowNanos)).isLessThanOrEqualTo(maxCount);
    assertThat(limit.getWindow(nowNanos).rate()).isGreaterThan(0.75 * totalRate);
  }

  @Test
  void fastLinkOpensAllSlotsWithin300Millis() {
    runTransfers(0.2, 30e6, 12e6);

    assertThat(limit.getLimit(nowNanos)).isGreaterThanOrEqualTo(133 / 2);
    runTransfers(0.1, 30e6, 12e6);
    assertThat(limit.getLimit(nowNanos)).isEqualTo(160);
  }

  @Test
  void slowPeersGetNearlyAllSlots() {
    runTransfers(8, 100e6, 20e3);

    assertThat(limit.getLimit(nowNanos)).isBetween(140, 160);
  }

  @Test
  void slowPeersThatFollowFastOnesGetMoreSlots() {
    runTransfers(10, 2e6, 12e6);
    runTransfers(12, 2e6, 10e3);

    assertThat(limit.getLimit(nowNanos)).isBetween(140, 160);
  }

  @Test
  void limitFollowsALinkThatDegrades() {
    runTransfers(10, 100e6, 12e6);
    runTransfers(40, 2e6, 12e6);

    assertThat(limit.getLimit(nowNanos)).isLessThanOrEqualTo(32);
  }

  @Test
  void idleTimeDoesNotLowerTheRate() {
    runTransfers(1.5, 2e6, 12e6);
    limit.setActiveCount(0, nowNanos);

    assertThat(limit.getWindow(nowNanos + 60_000_000_000L).rate())
        .isCloseTo(2e6, withinPercentage(1));
  }

  private void runTransfers(double seconds, double totalRate, double peerRate) {
    for (long step = 0; step < Math.round(seconds * 1e9 / STEP_NANOS); step++) {
      int count = limit.getLimit(nowNanos);
      limit.setActiveCount(count, nowNanos);
      nowNanos += STEP_NANOS;
      limit.recordBytes(
          (long) (Math.min(totalRate, count * peerRate) * STEP_NANOS / 1e9), nowNanos);
    }
  }
}
