package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;

@Timeout(60)
class GrantTest {
  private SiteFixture site;
  private FakeRegion region;

  @BeforeEach
  void startSite(@TempDir Path directory) throws IOException {
    site = new SiteFixture(directory, 1024, Duration.ofMinutes(1));
    region = site.region;
    site.startSite();
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  @Test
  void paysNothingIfTheRoundClosesWithoutAGrant() throws Exception {
    region.setStall(FakeRegion.Stall.BEFORE_GRANT);
    site.publishView(1, Phase.PHASE_COLLECTING);
    region.awaitBuiltRound(1);

    site.publishView(1, Phase.PHASE_ENDED);
    site.awaitEvent(SiteEvent.Refused.class);

    assertThat(site.readLedger()).isEmpty();
  }

  @Test
  void probesWhileItWaitsAndPaysNothingIfTheRegionIsOverloaded() throws Exception {
    region.probeNumber = 1;
    region.grantRefusal = RefusedException.createRefusal(Reason.ROUND_NOT_READY, "no capacity");
    site.publishView(1, Phase.PHASE_COLLECTING);
    assertThat(region.awaitProbes(16))
        .hasSize(16)
        .startsWith(64L << 10, 128L << 10)
        .endsWith(32L << 20);
    region.awaitBuiltRound(1);

    region.refuseGrant(RefusedException.createRefusal(Reason.REGION_OVERLOADED, "too late"));

    assertThat(region.awaitDecline(1)).isEqualTo(Reason.REGION_OVERLOADED);
    assertThat(site.readLedger()).isEmpty();
  }

  @Test
  void asksAgainUntilAGrantIsStillValid() throws Exception {
    region.grantValidity = Duration.ZERO;
    site.publishView(1, Phase.PHASE_COLLECTING);
    region.awaitGrantRequests(3);
    assertThat(site.readLedger()).isEmpty();

    region.grantValidity = FakeRegion.GRANT_VALIDITY;

    site.awaitEvent(SiteEvent.Delivered.class);
    assertThat(site.getEvents(SiteEvent.ReleaseDrawn.class)).hasSize(1);
  }

  @Test
  void requestDoesNotWaitForTheTrainer() throws Exception {
    var isRequestedDuringTraining = new AtomicBoolean();
    site.stopSite();
    site.trainingDuration = Duration.ofSeconds(1);
    site.trainer =
        (model, _) -> {
          region.awaitGrantRequests(1);
          isRequestedDuringTraining.set(true);
          return new float[model.length];
        };
    site.startSite();

    site.completeRound(1);

    assertThat(isRequestedDuringTraining).isTrue();
  }

  @Test
  void secondCopyPaysNothingAndDisconnectsWithoutADecline() throws Exception {
    region.grantRefusal = RefusedException.createRefusal(Reason.CONFLICTING_HEADER, "");
    region.awaitSubscriptionCount(1);

    site.publishView(1, Phase.PHASE_COLLECTING);
    region.awaitDisconnection();

    assertThat(site.readLedger()).isEmpty();
    assertThat(region.reports).noneMatch(ChildReport::hasRefusal);
  }

  @Test
  void twoReleasesWithoutAReceiptRequireATrialEvenAfterARestart() throws Exception {
    region.passesTrials = false;
    wasteRelease(1);
    wasteRelease(2);
    site.stopSite();
    site.startSite();

    site.publishView(3, Phase.PHASE_COLLECTING);

    assertThat(region.awaitDecline(3)).isEqualTo(Reason.TRIAL_UPLOAD_PENDING);
    assertThat(region.reports.getLast().getCheckIn().getSiteCount()).isZero();
    assertThat(site.readLedger()).hasSize(2);
    assertThat(region.trialSizes)
        .containsOnly(site.readLedger().getLast().getHeader().getPayload().getSize());
  }

  @Test
  void passedTrialLetsTheSiteJoinTheNextRound() throws Exception {
    wasteRelease(1);
    wasteRelease(2);

    site.completeRound(3);

    assertThat(region.trialSizes).hasSize(1);
  }

  @Test
  void trainsBesideItsFirstTrialAndPaysAfterIt() throws Exception {
    wasteRelease(1);
    region.passesTrials = false;
    wasteRelease(2);
    site.stopSite();
    region.passesTrials = true;
    region.setStall(FakeRegion.Stall.MID_TRIAL);
    site.startSite();

    site.publishView(3, Phase.PHASE_COLLECTING);
    site.awaitEvent(SiteEvent.ReleaseDrawn.class);
    region.awaitGrantRequests(3);
    assertThat(site.readLedger()).hasSize(2);
    region.setStall(FakeRegion.Stall.NONE);

    assertThat(site.awaitOutcome()).isInstanceOf(SiteEvent.Delivered.class);
  }

  @Test
  void receiptRestartsTheCountOfWastedReleases() throws Exception {
    wasteRelease(1);
    site.completeRound(2);

    wasteRelease(3);

    assertThat(site.getNode().getLedgerState().undeliveredCount()).isOne();
  }

  private void wasteRelease(long round) throws InterruptedException {
    region.setStall(FakeRegion.Stall.MID_UPLOAD);
    site.publishView(round, Phase.PHASE_COLLECTING);
    region.awaitStall();
    site.publishView(round, Phase.PHASE_ENDED);
    site.awaitEvent(SiteEvent.Refused.class);
    region.setStall(FakeRegion.Stall.NONE);
  }
}
