package org.nareva.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SignedVersion;

/** A site's heartbeat interval under the default schedule, whose period is 1,200 s. */
class RoundSubscriptionTest {
  private static NodeConfig site;

  @BeforeAll
  static void createSite(@TempDir Path directory) {
    Settings settings = Settings.create(16, Settings.DEFAULT_BUDGET, 8, Schedule.DEFAULT);
    site =
        Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), directory)
            .loadNode("region-0-site-0");
  }

  @ParameterizedTest
  @CsvSource({
    "PHASE_COLLECTING, 0, 0, 250",
    "PHASE_COLLECTING, 1, 0, 4000",
    "PHASE_ENDED, 1, 10, 14000",
    "PHASE_ENDED, 1, 1182, 4000",
    "PHASE_ENDED, 1, 1196, 1000",
    "PHASE_ENDED, 1, 5000, 1000"
  })
  void intervalFollowsTheRound(
      Phase phase, long finishedRound, int ageSeconds, int expectedMillis) {
    try (var client = new RegionClient(site);
        var subscription = new RoundSubscription(site, client, () -> {})) {
      subscription.updateReport(report -> report.setFinishedRound(finishedRound));
      subscription.handleView(
          RoundView.newBuilder()
              .setRound(1)
              .setPhase(phase)
              .setAgeMillis(1000L * ageSeconds)
              .build());

      assertThat(subscription.takeReport().getIntervalMillis()).isBetween(1, expectedMillis);
      assertThat(subscription.takeReport().getIntervalMillis()).isEqualTo(expectedMillis);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 9, 9", "2, 1, 5", "1, 9, 5", "0, 0, 5"})
  void acknowledgementCorrectsTheAgeOfADelayedView(long round, int ageHours, int expectedHours) {
    try (var client = new RegionClient(site);
        var subscription = new RoundSubscription(site, client, () -> {})) {
      subscription.handleView(
          RoundView.newBuilder().setRound(2).setAgeMillis(Duration.ofHours(5).toMillis()).build());
      subscription.handleView(
          RoundView.newBuilder()
              .setAgeRound(round)
              .setAgeMillis(Duration.ofHours(ageHours).toMillis())
              .build());

      assertThat(Duration.ofNanos(System.nanoTime() - subscription.getOpenedAtNanos()).toHours())
          .isEqualTo(expectedHours);
    }
  }

  /** A repeated view starts a new stream, whereas a later one may have waited in a buffer. */
  @ParameterizedTest
  @CsvSource({"PHASE_COLLECTING, 9, 9", "PHASE_COLLECTING, 1, 5", "PHASE_OPEN, 1, 1"})
  void furtherViewCorrectsTheRoundsAge(Phase phase, int ageHours, int expectedHours) {
    try (var client = new RegionClient(site);
        var subscription = new RoundSubscription(site, client, () -> {})) {
      var view = RoundView.newBuilder().setRound(1).setPhase(Phase.PHASE_OPEN);
      subscription.handleView(view.setAgeMillis(Duration.ofHours(5).toMillis()).build());
      subscription.handleView(
          view.setPhase(phase).setAgeMillis(Duration.ofHours(ageHours).toMillis()).build());

      assertThat(Duration.ofNanos(System.nanoTime() - subscription.getOpenedAtNanos()).toHours())
          .isEqualTo(expectedHours);
    }
  }

  /** Small models are not announced, and a later roster can invalidate the old signatures. */
  @Test
  void announcementExpiresWhenTheNextRoundOpens() throws Exception {
    try (var client = new RegionClient(site);
        var subscription = new RoundSubscription(site, client, () -> {})) {
      SignedVersion none = SignedVersion.getDefaultInstance();
      SignedVersion first = SignedVersion.newBuilder().setRosterVersion(1).build();
      SignedVersion second = SignedVersion.newBuilder().setRosterVersion(2).build();
      subscription.updateReport(report -> report.setCheckIn(CheckIn.newBuilder().setRound(1)));
      subscription.handleView(RoundView.newBuilder().setAnnouncedVersion(first).build());
      assertThat(subscription.awaitAnnouncedVersion(none)).isEqualTo(first);

      subscription.handleView(RoundView.newBuilder().setRound(1).build());
      for (SignedVersion known : List.of(none, first)) {
        // With the flag set, the call throws exactly if it would wait.
        Thread.currentThread().interrupt();
        try {
          assertThatThrownBy(() -> subscription.awaitAnnouncedVersion(known))
              .isInstanceOf(InterruptedException.class);
        } finally {
          var _ = Thread.interrupted();
        }
      }

      subscription.handleView(RoundView.newBuilder().setAnnouncedVersion(second).build());
      assertThat(subscription.awaitAnnouncedVersion(none)).isEqualTo(second);
    }
  }
}
