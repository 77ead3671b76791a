package org.nareva.aggregator.health;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerDisksTest {
  @Test
  void reportOfAnOlderReleaseIsNoFailureAndIsRarelyRequested() {
    var disks = new PeerDisks();

    assertThat(disks.recordAnswer("new", PeerDisks.encodeAnswer(false), 0)).isFalse();
    assertThat(disks.recordAnswer("old", HealthReport.EMPTY.encode(), 0)).isTrue();

    assertThat(disks.isCheckDue("new", 1)).isTrue();
    assertThat(disks.isCheckDue("old", MINUTES.toNanos(4))).isFalse();
    assertThat(disks.isCheckDue("old", MINUTES.toNanos(5))).isTrue();
  }
}
