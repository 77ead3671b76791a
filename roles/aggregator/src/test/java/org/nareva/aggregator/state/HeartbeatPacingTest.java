package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.RegionProgress;

class HeartbeatPacingTest {
  @Test
  void onlyTheCountsOfPayloadsWaitForARegionsNextHeartbeat() {
    assertThat(isUrgent(RegionProgress.newBuilder().setAcceptedSiteCount(9))).isFalse();
    assertThat(isUrgent(RegionProgress.newBuilder().setBuiltSiteCount(9))).isFalse();
    assertThat(isUrgent(RegionProgress.newBuilder().setLiveSiteCount(9))).isTrue();
    assertThat(isUrgent(RegionProgress.newBuilder().setHasGrants(true))).isTrue();
  }

  private static boolean isUrgent(RegionProgress.Builder progress) {
    return HeartbeatPacing.isUrgent(
        ChildReport.getDefaultInstance(), ChildReport.newBuilder().setProgress(progress).build());
  }
}
