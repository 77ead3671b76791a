package org.nareva.aggregator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.aggregator.serving.FileCache;

class LeaderStepsTest {
  private static final int HEADER_SIZE = 64 << 10;

  @ParameterizedTest
  @ValueSource(ints = {1_000_000, 40_000_000})
  void diskThatPassesItsProbeCanCacheTheModel(int dimension) {
    double cacheLimit = LeaderSteps.computeRequiredSize(dimension) * FileCache.MAX_DISK_FRACTION;

    assertThat(cacheLimit).isGreaterThan((double) Float.BYTES * dimension + HEADER_SIZE);
  }
}
