package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Schedule;
import org.nareva.documents.RoundSpec;
import org.nareva.model.ModelFile;
import org.nareva.model.Trainer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Spec;
import org.nareva.records.synthetic.SyntheticRecords;
import org.nareva.site.ledger.TrainingOutcome;
import org.nareva.site.release.ReleaseSchedule;
import org.nareva.site.release.RoundedUpdates;
import org.nareva.site.training.SlowTrialException;
import org.nareva.site.training.TimedTask;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.Training;
import org.nareva.site.training.TrainingInput;
import org.nareva.site.training.TrainingPlan;
import org.nareva.site.training.UnpaidTrainingLimit;
import org.nareva.tensors.FloatTensors;
import org.opentest4j.MultipleFailuresError;

/** Asserts only lower bounds on time, which no load on the machine can break. */
@Timeout(60)
class ReleaseTimingTest {
  private static final int DIMENSION = 3000;
  private static final Duration DURATION = Duration.ofSeconds(1);

  private final Semaphore trainerStarts = new Semaphore(0);
  private SiteFixture site;

  @BeforeEach
  void createSite(@TempDir Path directory) {
    site = new SiteFixture(directory.resolve("federation"), DIMENSION, Duration.ofMinutes(15));
    site.trainingDuration = DURATION;
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"SUCCEEDED", "FAILED", "OVERRAN"})
  void buildsAndSendsOnScheduleAndMarksTheLedger(TrainingOutcome outcome) throws Exception {
    site.trainer = createTrainer(outcome);
    site.startSite();
    long startNanos = System.nanoTime();
    site.publishView(1, Phase.PHASE_COLLECTING);

    site.awaitEvent(SiteEvent.ReleaseDrawn.class);
    assertThat(getElapsed(startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(750));
    site.awaitEvent(SiteEvent.Delivered.class);
    assertThat(getElapsed(startNanos)).isGreaterThanOrEqualTo(DURATION);
    assertThat(site.readLedger().getFirst().training()).isEqualTo(outcome);
  }

  @Test
  void declinesAfterTrainingOnlyAtTheEndOfTheDuration() throws Exception {
    site.startSite();
    Files.createDirectory(site.getPayloadPath(1));
    long startNanos = System.nanoTime();
    site.publishView(1, Phase.PHASE_COLLECTING);

    assertThat(site.region.awaitDecline(1)).isEqualTo(Reason.STORAGE_FAILURE);
    assertThat(getElapsed(startNanos)).isGreaterThanOrEqualTo(DURATION);
  }

  @ParameterizedTest
  @CsvSource({"-1, 2", "0, 0"})
  void neverTrainsForTooLittleNoiseOrAnOldMechanism(int sigmaChange, int mechanism)
      throws Exception {
    site.trainer = createTrainer(TrainingOutcome.SUCCEEDED);
    site.startSite();
    RoundView view = site.federation.createView(1, Phase.PHASE_COLLECTING);
    Spec spec = Spec.parseFrom(view.getSpec());
    ByteString invalid =
        spec.toBuilder()
            .setSigma(spec.getSigma() + sigmaChange)
            .setMechanism(mechanism)
            .setUploadBits(mechanism == RoundSpec.HOSPITAL_MECHANISM ? spec.getUploadBits() : 0)
            .build()
            .toByteString();
    site.region.publishView(view.toBuilder().setSpec(invalid).build(), site.federation.model);

    assertThat(site.region.awaitDecline(1)).isEqualTo(Reason.INVALID_SPEC);
    assertThat(trainerStarts.availablePermits()).isZero();
  }

  @Test
  void stopsTrainingForARegionThatClosesEveryRoundEarly() throws Exception {
    site.trainer = createTrainer(TrainingOutcome.SUCCEEDED);
    site.trainingDuration = Duration.ofMinutes(5);
    site.startSite();
    for (int round = 1; round <= UnpaidTrainingLimit.CAPACITY; round++) {
      site.publishView(round, Phase.PHASE_COLLECTING);
      trainerStarts.acquire();
    }
    int nextRound = UnpaidTrainingLimit.CAPACITY + 1;
    site.publishView(nextRound, Phase.PHASE_COLLECTING);

    assertThat(site.region.awaitDecline(nextRound)).isEqualTo(Reason.POLICY_VIOLATION);
    assertThat(trainerStarts.availablePermits()).isZero();
    assertThat(site.readLedger()).isEmpty();
  }

  @Test
  void declinesAtNoCostWhenALateSpecLeavesTooLittleTime(@TempDir Path directory) throws Exception {
    site = new SiteFixture(directory.resolve("late"), DIMENSION, Duration.ofSeconds(8));
    site.trainer = createTrainer(TrainingOutcome.SUCCEEDED);
    site.trainingDuration = Duration.ofSeconds(6);
    site.startSite();
    site.publishView(1, Phase.PHASE_OPEN);
    site.awaitEvent(SiteEvent.ModelDownloaded.class);
    Thread.sleep(1100);
    site.publishView(1, Phase.PHASE_COLLECTING);

    assertThat(site.region.awaitDecline(1)).isEqualTo(Reason.DEADLINE_MISSED);
    assertThat(trainerStarts.availablePermits()).isZero();
    assertThat(site.readLedger()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"24, 4000, true", "24, 4001, false", "16, 12000, true", "16, 17000, false"})
  void durationFitsUntilAnEighthOfTheDeadlineRemains(int seconds, int ageMillis, boolean expected) {
    var schedule = ReleaseSchedule.create(Duration.ofSeconds(seconds), DIMENSION);
    assertThat(schedule.fitsRound(Duration.ofMillis(ageMillis), Duration.ofSeconds(32)))
        .isEqualTo(expected);
  }

  @Test
  void builtInTrainerStopsAtItsCutoffAndSucceeds() throws Exception {
    NodeConfig config = site.federation.site;
    var records = new SyntheticRecords(0, 0, Integer.MAX_VALUE, DIMENSION);
    FloatTensors model = ModelFile.createTensors(new float[DIMENSION]);
    Duration duration = Duration.ofSeconds(2);
    var plan =
        new TrainingPlan(
            SiteNode.createBuiltInTrainer(config, records),
            model.layout(),
            duration,
            /* sharesCores= */ true);
    long[] rounded;
    try (var training = new Training(config, plan)) {
      var schedule = ReleaseSchedule.create(duration, DIMENSION);
      rounded =
          RoundedUpdates.readValues(
              training.computeRoundedUpdate(TrainingInput.wrap(model), 1, schedule), DIMENSION, 1);
    }
    assertThat(rounded[0]).as("the intercept's change, for a rate under one half").isNegative();
  }

  @Test
  void limitRefillsAtThePeriodOfTheCurrentRoster() {
    var period = new AtomicReference<>(Duration.ofDays(1));
    var limit =
        new UnpaidTrainingLimit(() -> createSchedule(period.get(), Duration.ofMinutes(15)), 0);
    for (int count = 0; count < UnpaidTrainingLimit.CAPACITY; count++) {
      limit.recordTraining();
    }
    period.set(Duration.ofMinutes(20));
    assertThat(limit.allowsTraining(Duration.ofMinutes(20).toNanos())).isTrue();

    limit.recordTraining();
    period.set(Duration.ofDays(1));
    assertThat(limit.allowsTraining(Duration.ofMinutes(60).toNanos())).isFalse();
  }

  @Test
  void limitAllowsEveryRoundThatEndsUnpaidAtTheLastGrant() {
    Duration deadline = Duration.ofSeconds(16);
    var limit = new UnpaidTrainingLimit(() -> createSchedule(Duration.ZERO, deadline), 0);
    for (int round = 0; round < 100; round++) {
      assertThat(limit.allowsTraining(Duration.ofSeconds(15L * round).toNanos())).isTrue();
      limit.recordTraining();
    }
  }

  private static Schedule createSchedule(Duration period, Duration deadline) {
    return new Schedule(period, deadline, deadline, null, null, 0, false);
  }

  @Test
  void limitAllowsAnyPaidTrainingAndOneUnpaidInEachPeriod() {
    Duration period = Duration.ofMinutes(20);
    var limit = new UnpaidTrainingLimit(() -> createSchedule(period, Duration.ofMinutes(15)), 0);
    for (int count = 0; count < 100 + UnpaidTrainingLimit.CAPACITY; count++) {
      assertThat(limit.allowsTraining(0)).isTrue();
      limit.recordTraining();
      if (count < 100) {
        limit.recordPayment();
      }
    }
    assertThat(limit.allowsTraining(period.toNanos() / 2)).isFalse();
    assertThat(limit.allowsTraining(period.toNanos())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "333, 1", "334, 4", "1333, 4", "1334, 16", "60000, 256"})
  void defaultDurationIsTheSmallestStepOfThreeTimesTheTrial(int trialMillis, int expectedSeconds) {
    assertThat(TrainerTrial.selectDuration(Duration.ofMillis(trialMillis), DURATION))
        .hasSeconds(expectedSeconds);
  }

  @Test
  void policySetsTheDurationUnlessTheTrialOverrunsIt() throws Exception {
    Path policy = site.federation.site.getFile().resolveSibling("policy.toml");
    Files.writeString(policy, "training_duration = '300ms'\n", StandardOpenOption.APPEND);
    NodeConfig config = site.federation.nodes.loadNode(TestFederation.SITE_ID);
    Trainer slowTrainer =
        (model, _) -> {
          Thread.sleep(250);
          return model;
        };

    assertThatThrownBy(() -> TrainerTrial.run(config, slowTrainer, /* sharesCores= */ false))
        .isInstanceOf(SlowTrialException.class)
        .hasMessageContainingAll("after 210 ms", "raise training_duration");
    assertThat(TrainerTrial.run(config, site.trainer, /* sharesCores= */ true).duration())
        .hasMillis(300);
  }

  @Test
  void cutsOffABusyTrainerThatSharesItsCore() throws Exception {
    var stopped = new CountDownLatch(1);
    assertThatThrownBy(
            () ->
                TimedTask.run(
                    _ -> {
                      while (!Thread.interrupted()) {
                        Thread.onSpinWait();
                      }
                      stopped.countDown();
                    },
                    Duration.ofMillis(50),
                    /* excludesCoreWaits= */ true))
        .isInstanceOf(ExecutionException.class)
        .hasCauseInstanceOf(TimeoutException.class);
    stopped.await();
  }

  @Test
  @ExpectedToFail(
      value = "no substitute for the sum is within one patient of it",
      withExceptions = MultipleFailuresError.class)
  void patientUnitHidesAFailedTrainer(@TempDir Path directory) throws Exception {
    site =
        new SiteFixture(
            new TestFederation(
                directory.resolve("patient"),
                DIMENSION,
                Duration.ofMinutes(15),
                PrivacyUnit.PATIENT));
    site.trainer = createTrainer(TrainingOutcome.FAILED);
    site.startSite();

    site.publishView(1, Phase.PHASE_COLLECTING);
    SiteEvent outcome = site.awaitOutcome();

    assertSoftly(softly -> softly.assertThat(outcome).isInstanceOf(SiteEvent.Delivered.class));
  }

  private Trainer createTrainer(TrainingOutcome outcome) {
    return (model, _) -> {
      trainerStarts.release();
      if (outcome == TrainingOutcome.FAILED) {
        throw new IOException("the trainer crashed");
      }
      if (outcome == TrainingOutcome.OVERRAN) {
        new CountDownLatch(1).await();
      }
      return new float[model.length];
    };
  }

  private static Duration getElapsed(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
