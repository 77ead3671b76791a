package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.aggregator.state.StoragePolicy.isUnavailable;

import java.util.List;
import org.junit.jupiter.api.Test;

class StoragePolicyTest {
  @Test
  void groupNeedsAMajorityOfWorkingDisks() {
    assertThat(isUnavailable(0, List.of(true, false), 2)).isFalse();
    assertThat(isUnavailable(0, List.of(false, false), 2)).isTrue();
    assertThat(isUnavailable(0, List.of(false), 2)).isTrue();
    assertThat(isUnavailable(1, List.of(true, false), 2)).isTrue();
    assertThat(isUnavailable(1, List.of(), 0)).isTrue();
  }

  @Test
  void timeoutsAloneAreNoDiskFailure() {
    assertThat(isUnavailable(0, List.of(), 2)).isFalse();
  }

  @Test
  void leaderWithHealthyPeersHasTimeToTransfer() {
    assertThat(isUnavailable(2, List.of(true, true), 2)).isFalse();
    assertThat(isUnavailable(3, List.of(true, true), 2)).isTrue();
  }
}
