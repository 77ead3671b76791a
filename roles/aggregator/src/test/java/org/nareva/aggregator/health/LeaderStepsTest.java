package org.nareva.aggregator.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.aggregator.serving.FileCache;
import org.nareva.config.Settings;
import org.nareva.privacy.Calibration;
import org.opentest4j.MultipleFailuresError;

class LeaderStepsTest {
  private static final int HEADER_SIZE = 64 << 10;

  @ParameterizedTest
  @ValueSource(ints = {1_000_000, 40_000_000})
  void diskThatPassesItsProbeCanCacheTheModel(int dimension) {
    double cacheLimit = LeaderSteps.computeRequiredSize(dimension) * FileCache.MAX_DISK_FRACTION;

    assertThat(cacheLimit).isGreaterThan((double) Float.BYTES * dimension + HEADER_SIZE);
  }

  @Test
  @ExpectedToFail(
      value = "the required free space does not grow with the region's site count",
      withExceptions = MultipleFailuresError.class)
  void diskThatPassesItsProbeCanStoreThePayloadsOfFortySites() {
    int dimension = 1_000_000;
    int siteCount = 40;
    Calibration calibration =
        Calibration.compute(
            dimension, siteCount, siteCount, Settings.DEFAULT_BUDGET.getAllowance());
    long payloadSize = (long) dimension * calibration.uploadBits() / Byte.SIZE;

    long requiredSize = LeaderSteps.computeRequiredSize(dimension);

    assertThat(requiredSize).isGreaterThan(Calibration.MIN_FLOOR * payloadSize);
    assertSoftly(softly -> softly.assertThat(requiredSize).isGreaterThan(siteCount * payloadSize));
  }
}
