package org.nareva.aggregator.health;

import static java.time.Duration.ofMillis;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nareva.client.LinkProbe;

class ChildLinksTest {
  private final ChildLinks links = new ChildLinks();

  @Test
  void leaderIsSlowOnlyWhileConsecutiveReportsSaySo() {
    links.recordAsLeader(ofMillis(900), 0);
    assertThat(links.getAsLeader(0)).isZero();
    links.recordAsLeader(ofMillis(1200), SECONDS.toNanos(1));
    assertThat(links.getAsLeader(SECONDS.toNanos(2))).hasMillis(900);
    assertThat(links.getAsLeader(SECONDS.toNanos(9))).isZero();

    links.recordAsLeader(ofMillis(40), SECONDS.toNanos(3));
    assertThat(links.getAsLeader(SECONDS.toNanos(3))).hasMillis(40);
  }

  @Test
  void timeoutNeedsNoConfirmation() {
    links.recordAsLeader(LinkProbe.TIMEOUT, 0);
    assertThat(links.getAsLeader(0)).isEqualTo(LinkProbe.TIMEOUT);
  }

  @Test
  void followerNeedsARecentReport() {
    assertThat(links.getAsFollower(0)).isEqualTo(LeaderStep.FAILED);
    links.recordAsFollower(ofMillis(100), 0);
    assertThat(links.getAsFollower(SECONDS.toNanos(7))).hasMillis(100);
    assertThat(links.getAsFollower(SECONDS.toNanos(8))).isEqualTo(LeaderStep.FAILED);
  }
}
