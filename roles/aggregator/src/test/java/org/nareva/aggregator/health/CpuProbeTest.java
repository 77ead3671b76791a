package org.nareva.aggregator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuProbeTest {
  private static final long NANOS = 100_000_000;

  /** One core's iterations in {@link #NANOS}. */
  private static final long ITERATION_COUNT = 48_000_000;

  private static final CpuProbe.Result IDLE =
      CpuProbe.computeResult(4, NANOS, 4 * ITERATION_COUNT, 4 * NANOS, 4 * NANOS);

  @Test
  void ownLoadCountsAsCapacity() {
    assertThat(CpuProbe.computeResult(4, NANOS, ITERATION_COUNT, NANOS, 4 * NANOS)).isEqualTo(IDLE);
    assertThat(CpuProbe.computeResult(4, NANOS, 4 * ITERATION_COUNT, 4 * NANOS, 7 * NANOS))
        .isEqualTo(IDLE);
  }

  @Test
  void otherProcessesAndStolenTimeLowerTheCapacity() {
    assertThat(CpuProbe.computeResult(4, NANOS, ITERATION_COUNT, NANOS, NANOS))
        .isEqualTo(new CpuProbe.Result(IDLE.capacity() / 4, true));
    assertThat(CpuProbe.computeResult(4, NANOS, ITERATION_COUNT, 4 * NANOS, 4 * NANOS))
        .isEqualTo(new CpuProbe.Result(IDLE.capacity() / 4, false));
  }

  @Test
  void measuresThisProcess() throws InterruptedException {
    CpuProbe.Result result = CpuProbe.measureCapacity(2);
    assertThat(result.capacity()).isPositive().isFinite();
    var report = new CpuReport(result.capacity(), true, Double.POSITIVE_INFINITY, false);
    assertThat(CpuReport.decode(report.encode())).isEqualTo(report);
  }
}
