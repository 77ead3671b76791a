package org.nareva.aggregator.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.aggregator.serving.FileCache;
import org.nareva.aggregator.v1.GroupState;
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
        LeaderSteps.computePayloadSpace(
            GroupState.getDefaultInstance(), "own", _ -> siteCount, dimension, 0);

    assertThat(requiredSize).isGreaterThan(siteCount * payloadSize);
  }

  @Test
  void spareFilesCountAsAllocatedSpace() {
    long requiredSize =
        LeaderSteps.computePayloadSpace(
            GroupState.getDefaultInstance(), "own", _ -> 40, 1_000_000, 0);

    assertThat(
            LeaderSteps.computePayloadSpace(
                GroupState.getDefaultInstance(), "own", _ -> 40, 1_000_000, requiredSize))
        .isZero();
  }

  @Test
  void adoptedRegionNeedsSpaceUntilItMovesAway() {
    GroupState.Builder adopted = GroupState.newBuilder();
    GroupState.Builder state =
        GroupState.newBuilder().putAdoptedRegions("adopted", adopted.build());
    ToIntFunction<String> getSiteCount = id -> id.equals("own") ? 10 : 30;
    long whileAdopted =
        LeaderSteps.computePayloadSpace(state.build(), "own", getSiteCount, 1000, 0);

    adopted.getRoundBuilder().setIsReplaced(true);
    state.putAdoptedRegions("adopted", adopted.build());

    assertThat(whileAdopted)
        .isPositive()
        .isEqualTo(
            4 * LeaderSteps.computePayloadSpace(state.build(), "own", getSiteCount, 1000, 0));
  }
}
