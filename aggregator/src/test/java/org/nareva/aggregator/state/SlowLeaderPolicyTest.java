package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.protocol.v1.ReplicaLatency;

class SlowLeaderPolicyTest {
  private final SlowLeaderPolicy policy = new SlowLeaderPolicy(3);
  private Duration time = Duration.ZERO;
  private boolean roundInProgress;

  /** A peer with a latency of -1 is in its cooldown. */
  @ParameterizedTest
  @CsvSource({
    "340, 20, 30, true",
    "900, 300, 300, true",
    "900, 20, 301, false",
    "340, 330, 350, false",
    "99, 1, 1, false",
    "900, 20, -1, false"
  })
  void stepsDownOnlyIfEveryPeerIsMuchFaster(
      int leaderMillis, int firstMillis, int secondMillis, boolean expected) {
    assertThat(recordChecks(3, leaderMillis, firstMillis, secondMillis)).isEqualTo(expected);
  }

  @Test
  void staysIfFasterPeersAreNoMajority() {
    assertThat(recordChecks(20, 900, 20)).isFalse();
  }

  @Test
  void needsTenConsecutiveChecksDuringRounds() {
    roundInProgress = true;

    assertThat(recordChecks(9, 900, 20, 20)).isFalse();
    assertThat(recordChecks(1, 20)).isFalse();
    assertThat(recordChecks(9, 900, 20, 20)).isFalse();
    assertThat(recordChecks(1, 900, 20, 20)).isTrue();
  }

  @Test
  void fastLeaderChecksAgainOnlyInLaterRoundAndAfterInterval() {
    assertThat(recordChecks(1, 20)).isFalse();

    assertThat(policy.isCheckDue(Duration.ofHours(1), 1)).isFalse();
    assertThat(policy.isCheckDue(Duration.ofSeconds(29), 2)).isFalse();
    assertThat(policy.isCheckDue(Duration.ofSeconds(30), 2)).isTrue();
  }

  @Test
  void backsOffIfAllReplicasAreSlow() {
    int checkCount = 0;
    for (; time.toHours() < 1; time = time.plusSeconds(1)) {
      if (policy.isCheckDue(time, 1)) {
        assertThat(recordChecks(1, 900, 800, 400)).isFalse();
        checkCount++;
      }
    }

    assertThat(checkCount).isBetween(6, 20);
  }

  private boolean recordChecks(int count, int leaderMillis, int... peerMillis) {
    for (int index = 0; index < count; index++) {
      policy.recordCheck(
          time,
          1,
          roundInProgress,
          Duration.ofMillis(leaderMillis),
          Arrays.stream(peerMillis).mapToObj(SlowLeaderPolicyTest::createReply).toList());
    }
    return policy.shouldStepDown();
  }

  private static ReplicaLatency createReply(int millis) {
    return millis < 0
        ? ReplicaLatency.getDefaultInstance()
        : ReplicaLatency.newBuilder().setMicros(1000L * millis).build();
  }
}
