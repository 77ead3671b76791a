package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.PrivacyUnit;
import org.nareva.protocol.v1.Phase;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerNote;
import org.nareva.site.ledger.TrainingOutcome;

/** Under the patient unit, the trainer outlasts its training duration or its round. */
@Timeout(60)
class TrainerOverrunTest {
  private final CountDownLatch trainerStarted = new CountDownLatch(1);
  private final CountDownLatch trainerResumed = new CountDownLatch(1);
  private SiteFixture site;

  @BeforeEach
  void createSite(@TempDir Path directory) {
    site =
        new SiteFixture(
            new TestFederation(
                directory.resolve("nodes"), 3000, Duration.ofMinutes(15), PrivacyUnit.PATIENT));
    site.trainer =
        (model, _) -> {
          trainerStarted.countDown();
          trainerResumed.await();
          return new float[model.length];
        };
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  @Test
  void notesTrainerThatOutlastsItsDurationAndRound() throws Exception {
    closeRoundDuringTraining(site.trainingDuration);

    assertThat(readNoteKinds()).containsExactly(LedgerNote.Kind.TRAINING_FAILED);
    assertThat(site.getEvents(SiteEvent.TrainedLate.class)).hasSize(1);
  }

  @Test
  void declinesAfterAHungTrainerUntilATrialPasses() throws Exception {
    closeRoundDuringTraining(site.trainingDuration);

    assertThat(site.awaitEvent(SiteEvent.Declined.class).round()).isEqualTo(2);
    site.region.awaitCheckIn(0);

    site.publishView(2, Phase.PHASE_SEALED);
    trainerResumed.countDown();
    site.region.awaitCheckIn(1);
    site.completeRound(3);
    assertThat(site.readLedger()).hasSize(1);
  }

  @Test
  void notesNothingIfTheRoundClosesWithinTheDuration() throws Exception {
    site.trainingDuration = Duration.ofMinutes(5);

    closeRoundDuringTraining(Duration.ZERO);

    site.awaitEvent(SiteEvent.ModelDownloaded.class);
    assertThat(readNoteKinds()).isEmpty();
    assertThat(site.getEvents(SiteEvent.TrainedLate.class)).isEmpty();
  }

  @Test
  void reportsALateReleaseToTheMetrics() throws Exception {
    startSlowTraining();

    site.awaitEvent(SiteEvent.Delivered.class);

    assertThat(site.getEvents(SiteEvent.TrainedLate.class))
        .containsExactly(new SiteEvent.TrainedLate(1));
    assertThat(site.readLedger().getFirst().training()).isEqualTo(TrainingOutcome.LATE);
    assertThat(readNoteKinds()).isEmpty();
  }

  @Test
  void notesALateResultWhoseRoundClosesBeforeItIsRecorded() throws Exception {
    site.crashPoint = SiteEvent.ReleaseDrawn.class;
    startSlowTraining();
    site.awaitEvent(SiteEvent.ReleaseDrawn.class);

    site.publishView(2, Phase.PHASE_OPEN);
    site.awaitEvent(SiteEvent.Refused.class);

    assertThat(site.readLedger()).isEmpty();
    assertThat(readNoteKinds()).containsExactly(LedgerNote.Kind.TRAINING_FAILED);
  }

  /** The fixture's site shares its cores, so only CPU time makes its result late. */
  private void startSlowTraining() throws IOException {
    site.trainer =
        (model, _) -> {
          long endNanos = readCpuNanos() + site.trainingDuration.toNanos();
          while (readCpuNanos() < endNanos) {
            Thread.onSpinWait();
          }
          return new float[model.length];
        };
    site.startSite();
    site.publishView(1, Phase.PHASE_COLLECTING);
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void closeRoundDuringTraining(Duration minTrainingTime) throws Exception {
    site.startSite();
    site.publishView(1, Phase.PHASE_COLLECTING);
    trainerStarted.await();
    Thread.sleep(minTrainingTime);
    site.publishView(2, Phase.PHASE_OPEN);
    site.awaitEvent(SiteEvent.Refused.class);
  }

  private List<LedgerNote.Kind> readNoteKinds() throws IOException {
    return Ledger.readContents(site.dataDirectory).notes().stream().map(LedgerNote::kind).toList();
  }
}
