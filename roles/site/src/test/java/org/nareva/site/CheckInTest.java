package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.PrivacyUnit;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;

@Timeout(60)
class CheckInTest {
  @TempDir Path directory;

  @Test
  void failedTrainerOfThePatientUnitChecksInOnlyAfterATrialPasses() throws Exception {
    try (SiteFixture site = createSite(PrivacyUnit.PATIENT)) {
      var workingTrainer = site.trainer;
      site.trainer = CheckInTest::failTraining;
      site.startSite();
      for (int round = 1; round <= 2; round++) {
        site.publishView(round, Phase.PHASE_COLLECTING);
        site.region.awaitDecline(round);
        assertThat(site.region.reports.getLast().getCheckIn().getSiteCount()).isZero();
      }

      assertThat(site.region.reports.getLast().getRefusal().getDetail()).contains("trial");

      site.trainer = workingTrainer;
      site.publishView(2, Phase.PHASE_ENDED);

      site.region.awaitCheckIn(1);
      site.completeRound(3);
    }
  }

  @Test
  void failedTrainerOfTheHospitalUnitChangesNoCheckIn() throws Exception {
    try (SiteFixture site = createSite(PrivacyUnit.HOSPITAL)) {
      site.trainer = CheckInTest::failTraining;
      site.startSite();
      site.region.awaitCheckIn(1);
      site.region.reports.clear();

      site.completeRound(1);
      site.completeRound(2);

      assertThat(site.region.reports).allMatch(report -> report.getCheckIn().getSiteCount() == 1);
    }
  }

  @Test
  void siteWhoseDurationExceedsTheDeadlineNeverChecksIn() throws Exception {
    try (SiteFixture site = createSite(PrivacyUnit.HOSPITAL)) {
      site.trainingDuration = Duration.ofMinutes(6);
      site.startSite();
      site.publishView(1, Phase.PHASE_COLLECTING);

      assertThat(site.region.awaitDecline(1)).isEqualTo(Reason.DEADLINE_MISSED);
      assertThat(site.region.reports).allMatch(report -> report.getCheckIn().getSiteCount() == 0);
    }
  }

  private SiteFixture createSite(PrivacyUnit unit) {
    return new SiteFixture(
        new TestFederation(directory.resolve("federation"), 3000, Duration.ofMinutes(5), unit));
  }

  private static float[] failTraining(float[] model, long round) throws IOException {
    throw new IOException("the command exited with status 1");
  }
}
