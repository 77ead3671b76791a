package org.nareva.aggregator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.aggregator.serving.FileCache;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Settings;
import org.nareva.privacy.Calibration;

class LeaderStepsTest {
  private static final int HEADER_SIZE = 64 << 10;

  @ParameterizedTest
  @ValueSource(ints = {1_000_000, 40_000_000})
  void diskThatPassesItsProbeCanCacheTheModel(int dimension) {
    double cacheLimit = LeaderSteps.computeRequiredSize(dimension) * FileCache.MAX_DISK_FRACTION;

    assertThat(cacheLimit).isGreaterThan((double) Float.BYTES * dimension + HEADER_SIZE);
  }

  @Test
  void diskThatPassesItsProbeCanStoreThePayloadsOfFortySites() {
    int dimension = 1_000_000;
    int siteCount = 40;
    Calibration calibration =
        Calibration.compute(
            dimension, siteCount, siteCount, Settings.DEFAULT_BUDGET.getAllowance());
    long payloadSize = (long) dimension * calibration.uploadBits() / Byte.SIZE;

    long requiredSize =
        LeaderSteps.computePayloadSpace(Round.getDefaultInstance(), dimension, siteCount, 0);

    assertThat(requiredSize).isGreaterThan(siteCount * payloadSize);
  }

  @Test
  void spareFilesCountAsAllocatedSpace() {
    long requiredSize =
        LeaderSteps.computePayloadSpace(Round.getDefaultInstance(), 1_000_000, 40, 0);

    assertThat(
            LeaderSteps.computePayloadSpace(
                Round.getDefaultInstance(), 1_000_000, 40, requiredSize))
        .isZero();
  }
}
