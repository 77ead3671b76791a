package org.nareva.aggregator.health;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.aggregator.health.LeaderStep.CHILDREN;
import static org.nareva.aggregator.health.LeaderStep.COPY;
import static org.nareva.aggregator.health.LeaderStep.DISK;
import static org.nareva.aggregator.health.LeaderStep.FAILED;
import static org.nareva.aggregator.health.LeaderStep.UPSTREAM;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nareva.client.LinkProbe;

class TransferPolicyTest {
  private static final Duration ELAPSED = Duration.ofSeconds(10);
  private static final HealthReport HEALTHY =
      createReport(false, Map.of(DISK, ofMillis(5), CHILDREN, FAILED));

  private static HealthReport createReport(
      boolean isRecentLeader, Map<LeaderStep, Duration> durations) {
    var all =
        Maps.toMap(
            List.of(LeaderStep.values()), step -> durations.getOrDefault(step, Duration.ZERO));
    return HealthReport.decode(
        new HealthReport(isRecentLeader ? Set.of(LeaderStep.values()) : Set.of(), all).encode());
  }

  private static Optional<LeaderStep> decideTransfer(
      Map<LeaderStep, Duration> own, HealthReport peer) {
    var policy = new TransferPolicy();
    assertThat(policy.recordReport("peer", peer, own, ELAPSED)).isEmpty();
    assertThat(policy.recordReport("peer", peer, own, ELAPSED)).isEmpty();
    return policy.recordReport("peer", peer, own, ELAPSED);
  }

  @Test
  void peerWithMoreCpuMustAlsoDoTheOtherSteps() {
    assertThat(TransferPolicy.canLead(HEALTHY, ofMillis(1))).isTrue();
    assertThat(TransferPolicy.canLead(createReport(false, Map.of(UPSTREAM, FAILED)), ofMillis(1)))
        .isFalse();
    HealthReport slowDisk = createReport(false, Map.of(DISK, ofMillis(900)));
    assertThat(TransferPolicy.canLead(slowDisk, ofMillis(1))).isFalse();
    assertThat(TransferPolicy.canLead(slowDisk, ofMillis(700))).isTrue();
  }

  @Test
  void failedStepMovesLeadershipUnlessThePeerFailsItToo() {
    for (LeaderStep step : LeaderStep.values()) {
      var own = Map.of(step, FAILED);
      assertThat(decideTransfer(own, createReport(false, Map.of()))).hasValue(step);
      assertThat(decideTransfer(own, createReport(true, Map.of()))).hasValue(step);
      assertThat(decideTransfer(own, createReport(false, own))).isEmpty();
      assertThat(decideTransfer(own, HealthReport.EMPTY)).isEmpty();
    }
  }

  @Test
  void slowStepNeedsAPeerThatIsFastAndFourTimesFaster() {
    assertThat(decideTransfer(Map.of(DISK, ofMillis(900)), HEALTHY)).hasValue(DISK);
    assertThat(decideTransfer(Map.of(COPY, ofMillis(170)), HEALTHY)).hasValue(COPY);
    assertThat(decideTransfer(Map.of(DISK, ofMillis(200)), HEALTHY)).isEmpty();
    assertThat(
            decideTransfer(
                Map.of(DISK, ofMillis(700)), createReport(false, Map.of(DISK, ofMillis(200)))))
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"UPLINK", "CHILD_LINK"})
  void slowLinkMovesLeadershipUnlessThePeersLinkIsSlowToo(LeaderStep link) {
    var fastPeer = createReport(false, Map.of(link, ofMillis(130), CHILDREN, FAILED));
    assertThat(decideTransfer(Map.of(link, ofMillis(850)), fastPeer)).hasValue(link);

    var slowPeer = createReport(false, Map.of(link, ofMillis(550)));
    assertThat(decideTransfer(Map.of(link, LinkProbe.TIMEOUT), slowPeer)).isEmpty();
  }

  @Test
  void slowPeerOrRecentLeaderReplacesOnlyAStuckLeader() {
    for (var peer :
        List.of(createReport(false, Map.of(DISK, ofMillis(300))), createReport(true, Map.of()))) {
      assertThat(decideTransfer(Map.of(DISK, ofMillis(2500)), peer)).isEmpty();
      assertThat(decideTransfer(Map.of(DISK, ofMillis(5500)), peer)).hasValue(DISK);
    }
  }

  @Test
  void stepThatWasSlowAtTheLastLeaderTooDoesNotMoveToAThirdReplica() {
    var formerLeader = new HealthReport(Set.of(DISK), HEALTHY.durations());
    var policy = new TransferPolicy();
    for (int count = 0; count < 9; count++) {
      assertThat(policy.recordReport("former", formerLeader, Map.of(DISK, ofMillis(900)), ELAPSED))
          .isEmpty();
      assertThat(policy.recordReport("third", HEALTHY, Map.of(DISK, ofMillis(900)), ELAPSED))
          .isEmpty();
    }
    assertThat(decideTransfer(Map.of(COPY, ofMillis(900)), formerLeader)).hasValue(COPY);
  }

  @Test
  void hungDiskMovesLeadershipDuringAnOutsideOutage() {
    var peer = createReport(false, Map.of(UPSTREAM, FAILED));
    assertThat(decideTransfer(Map.of(UPSTREAM, FAILED, DISK, ofMillis(1500)), peer)).hasValue(DISK);
    assertThat(decideTransfer(Map.of(DISK, ofMillis(1500)), peer)).isEmpty();
  }

  @Test
  void briefOrIntermittentAdvantageMovesNothing() {
    var own = Map.of(UPSTREAM, FAILED);
    var policy = new TransferPolicy();
    for (int count = 0; count < 9; count++) {
      assertThat(policy.recordReport("early", HEALTHY, own, Duration.ofSeconds(2))).isEmpty();
      var report = count % 3 == 2 ? HealthReport.EMPTY : HEALTHY;
      assertThat(policy.recordReport("flaky", report, own, ELAPSED)).isEmpty();
    }
    assertThat(policy.hasNoBetterPeer(2)).isFalse();
    for (String peerId : List.of("flaky", "early", "early")) {
      assertThat(policy.recordReport(peerId, HealthReport.EMPTY, own, ELAPSED)).isEmpty();
    }
    assertThat(policy.hasNoBetterPeer(2)).isTrue();
  }

  @Test
  void twoReplicasNeverPreferEachOther() {
    var random = new SplittableRandom(1);
    List<Duration> values =
        List.of(Duration.ZERO, FAILED, ofMillis(50), ofMillis(400), ofMillis(9500));
    Supplier<Map<LeaderStep, Duration>> draw =
        () ->
            Maps.toMap(
                List.of(LeaderStep.values()),
                step -> values.get(random.nextInt(step.isTimed() ? values.size() : 2)));
    int transferCount = 0;
    for (int count = 0; count < 5000; count++) {
      var first = draw.get();
      var second = draw.get();
      if (decideTransfer(first, createReport(false, second)).isPresent()) {
        transferCount++;
        assertThat(decideTransfer(second, createReport(false, first))).isEmpty();
      }
    }
    assertThat(transferCount).isGreaterThan(1000);
  }
}
