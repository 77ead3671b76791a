package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.config.PrivacyUnit;
import org.nareva.protocol.v1.Phase;

/** Under the patient unit, a round closes while the trainer is running. */
@Timeout(60)
class TrainerOverrunTest {
  @TempDir Path directory;

  @Test
  void notesTrainerThatOutlastsItsDurationAndRound() throws Exception {
    Duration duration = Duration.ofMillis(400);
    List<LedgerNote> notes = closeRoundDuringTraining(duration, duration);

    assertThat(notes).extracting(LedgerNote::kind).containsExactly(LedgerNote.Kind.TRAINING_FAILED);
  }

  @Test
  void notesNothingIfTheRoundClosesWithinTheDuration() throws Exception {
    assertThat(closeRoundDuringTraining(Duration.ofMinutes(5), Duration.ZERO)).isEmpty();
  }

  private List<LedgerNote> closeRoundDuringTraining(Duration duration, Duration minTrainingTime)
      throws Exception {
    var trainerStarted = new CountDownLatch(1);
    try (var site =
        new SiteFixture(
            new TestFederation(
                directory.resolve("nodes"), 3000, Duration.ofMinutes(15), PrivacyUnit.PATIENT))) {
      site.trainingDuration = duration;
      site.trainer =
          (model, _) -> {
            trainerStarted.countDown();
            new CountDownLatch(1).await();
            return model;
          };
      site.startSite();
      site.publishView(1, Phase.PHASE_COLLECTING);
      trainerStarted.await();
      Thread.sleep(minTrainingTime);
      site.publishView(2, Phase.PHASE_OPEN);
      site.awaitEvent(SiteEvent.Refused.class);
      return Ledger.readContents(site.dataDirectory).notes();
    }
  }
}
