package org.nareva.replication.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerLoadTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void peerIsUnavailableWhileStalledAndForOneSecondAfterFailure() {
    PeerLoad load = new PeerLoad();
    load.recordStart(0);
    assertThat(load.getEstimate(200 * MILLISECOND, true).available()).isTrue();
    assertThat(load.getEstimate(400 * MILLISECOND, true).available()).isFalse();
    load.recordEnd(0, 500 * MILLISECOND, false);
    assertThat(load.getEstimate(1400 * MILLISECOND, true).available()).isFalse();
    assertThat(load.getEstimate(1600 * MILLISECOND, true).available()).isTrue();
    assertThat(load.getEstimate(1600 * MILLISECOND, false).available()).isFalse();
  }

  @Test
  void pushLeavesAvailablePeerOnlyForMuchFasterUnderusedOne() {
    var slow = new PeerLoad.Estimate(true, false, 200 * MILLISECOND);
    var busy = new PeerLoad.Estimate(true, false, 10 * MILLISECOND);
    var unavailable = new PeerLoad.Estimate(false, true, 0);
    assertThat(new PeerLoad.Estimate(true, true, 10 * MILLISECOND).isBetterThan(slow)).isTrue();
    assertThat(new PeerLoad.Estimate(true, true, 90 * MILLISECOND).isBetterThan(slow)).isFalse();
    assertThat(busy.isBetterThan(slow)).isFalse();
    assertThat(busy.isBetterThan(unavailable)).isTrue();
    assertThat(unavailable.isBetterThan(unavailable)).isFalse();
  }
}
