package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;

class BatchPacingTest {
  private static final Duration LONG_AGE = Duration.ofMinutes(1);

  private final Round.Builder round =
      Round.newBuilder().setNumber(1).setPhase(Phase.PHASE_COLLECTING);
  private final Map<String, ChildReport> reports = new HashMap<>();
  private final Set<String> silentIds = new HashSet<>();

  @Test
  void commitIntervalGrowsWithTheTrainingSitesAndTheRoundAge() {
    addSites(10, Child.newBuilder(), ChildReport.newBuilder());
    assertThat(computeInterval(LONG_AGE)).hasMillis(80);

    addSites(129, Child.newBuilder(), ChildReport.newBuilder());
    assertThat(computeInterval(Duration.ZERO)).isZero();
    assertThat(computeInterval(Duration.ofSeconds(2))).hasMillis(100);
    assertThat(computeInterval(LONG_AGE)).isEqualTo(BatchPacing.MAX_COMMIT_INTERVAL);
  }

  @Test
  void sitesThatWaitToDeliverCancelTheInterval() {
    addSites(60, Child.newBuilder(), ChildReport.newBuilder());
    addSites(
        20,
        Child.newBuilder(),
        ChildReport.newBuilder().setGrantRequest(GrantRequest.getDefaultInstance()));
    addSites(20, Child.newBuilder().setGranteeId(1), ChildReport.newBuilder());
    assertThat(computeInterval(LONG_AGE)).isPositive();

    addSites(20, Child.newBuilder().setOffer(Offer.getDefaultInstance()), ChildReport.newBuilder());
    assertThat(computeInterval(LONG_AGE)).isZero();
  }

  @Test
  void sitesThatTheSealDoesNotAwaitDelayNothing() {
    addSites(20, Child.newBuilder(), ChildReport.newBuilder());
    reports.clear();
    addSites(20, Child.newBuilder(), ChildReport.newBuilder());
    silentIds.addAll(reports.keySet());
    addSites(20, Child.newBuilder(), ChildReport.newBuilder().setFinishedRound(1));
    addSites(20, Child.newBuilder().setAccepted(true), ChildReport.newBuilder());

    assertThat(computeInterval(LONG_AGE)).isZero();
  }

  @Test
  void onlyACollectingRoundIsPaced() {
    addSites(100, Child.newBuilder(), ChildReport.newBuilder());

    for (Phase phase : List.of(Phase.PHASE_OPEN, Phase.PHASE_DEADLINE_PASSED, Phase.PHASE_SEALED)) {
      round.setPhase(phase);
      assertThat(computeInterval(LONG_AGE)).as("%s", phase).isZero();
    }
  }

  @Test
  void sharesWaitForUndecidedSitesUntilTheSeal() {
    addSites(100, Child.newBuilder().setAccepted(true), ChildReport.newBuilder());
    addSites(30, Child.newBuilder(), ChildReport.newBuilder());

    assertThat(BatchPacing.computeShareInterval(round.build())).hasSeconds(3);
    assertThat(BatchPacing.computeShareInterval(round.setPhase(Phase.PHASE_SEALED).build()))
        .isZero();
  }

  private void addSites(int siteCount, Child.Builder site, ChildReport.Builder report) {
    for (int index = 0; index < siteCount; index++) {
      String siteId = "site-" + round.getChildrenCount();
      round.addChildren(site.setId(siteId));
      reports.put(siteId, report.build());
    }
  }

  private Duration computeInterval(Duration roundAge) {
    return BatchPacing.computeCommitInterval(
        round.build(), new Liveness(reports, silentIds, Set.of()), roundAge.toNanos());
  }
}
