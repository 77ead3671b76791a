package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.config.Roster;
import org.nareva.documents.PayloadFormat;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.ShareSealing;
import org.nareva.documents.SiteHeader;
import org.nareva.masking.Shamir;
import org.nareva.model.Trainer;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.FakeRegion.Stall;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerNote;
import org.nareva.site.training.TrainerSetupException;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;
import org.opentest4j.MultipleFailuresError;

@Timeout(60)
class SiteRoundTest {
  private static final int DIMENSION = 40_000;

  @TempDir Path directory;
  private SiteFixture site;
  private FakeRegion region;

  @BeforeEach
  void startSite() throws IOException {
    site = new SiteFixture(directory.resolve("federation"), DIMENSION, Duration.ofMinutes(5));
    region = site.region;
    site.startSite();
  }

  @AfterEach
  void stopSite() {
    site.close();
  }

  @Test
  void sendsPayloadThatOpensToRelease() throws Exception {
    site.trainer = SiteNode.createTrainer(site.federation.site);
    site.completeRound(1);

    RoundSpec spec = createSpec(1);
    Header header = SiteHeader.verify(region.reservations.get(1L), spec, site.federation.roster);
    Path payload = Files.write(directory.resolve("payload"), region.uploads.get(1L).toByteArray());
    ShareBundle bundle = PayloadFormat.verify(payload, spec, List.of(header));
    int[] points = IntStream.rangeClosed(1, Roster.KEY_THRESHOLD).toArray();
    int[][] shares = new int[points.length][];
    for (int index = 0; index < points.length; index++) {
      ByteString sealed = bundle.getSites(0).getSealedShares(index);
      shares[index] =
          ShareSealing.open(spec, TestFederation.SITE_ID, site.federation.roundKey, sealed)
              .orElseThrow();
    }
    int[] values = new int[spec.getPaddedLength()];
    PayloadFormat.addTo(values, payload, spec, PayloadKind.SITE);
    int[] key = new Shamir(spec.getModulus(), Roster.KEY_THRESHOLD).interpolate(points, shares);
    spec.createMask().remove(values, key);

    assertThat(values).isEqualTo(getLastRelease());
    assertThat(site.getEvents(SiteEvent.class))
        .extracting(event -> event.getClass().getSimpleName())
        .containsExactly(
            "RoundOpened", "ModelDownloaded", "Trained", "ReleaseDrawn", "Recorded", "Delivered");
  }

  @Test
  void downloadsBeforeSpecAndCachesModel() throws Exception {
    site.publishView(1, Phase.PHASE_OPEN);
    site.awaitEvent(SiteEvent.ModelDownloaded.class);
    assertThat(site.readLedger()).isEmpty();
    site.completeRound(1);
    int[] firstRelease = getLastRelease();
    site.completeRound(2);

    assertThat(site.getEvents(SiteEvent.Trained.class)).hasSize(2);
    assertThat(region.downloadOffsets).hasSize(1);
    assertThat(getLastRelease()).isNotEqualTo(firstRelease);
  }

  static Stream<Trainer> createFailingTrainers() {
    return Stream.of(
        (_, _) -> {
          throw new IOException("row 17 of patient 12345");
        },
        (_, _) -> {
          throw new StackOverflowError();
        },
        (_, _) -> {
          throw new InterruptedException();
        },
        (_, _) -> null,
        (_, _) -> new float[DIMENSION - 1],
        (_, _) -> createUpdate(Float.NaN),
        (_, _) -> createUpdate(Float.NEGATIVE_INFINITY));
  }

  @ParameterizedTest
  @MethodSource("createFailingTrainers")
  void releasesNoiseAtUsualCostWhenTrainingFails(Trainer trainer) throws Exception {
    site.trainer = trainer;
    site.completeRound(1);

    assertNoiseReleased();
  }

  @Test
  void releasesNoiseWhenTrainerIgnoresTimeout() throws Exception {
    var finished = new CountDownLatch(1);
    site.trainer =
        (model, _) -> {
          Uninterruptibles.awaitUninterruptibly(finished);
          return model;
        };

    site.completeRound(1);
    finished.countDown();

    assertNoiseReleased();
    assertThat(site.getEvents(SiteEvent.TrainingFailed.class).getFirst().cause())
        .isInstanceOf(TimeoutException.class);
  }

  static Stream<ByteString> createInvalidModels() {
    return Stream.of(
        TestFederation.createModel(DIMENSION, Float.NaN),
        TestFederation.createModel(DIMENSION, Float.POSITIVE_INFINITY),
        TestFederation.createModel(DIMENSION + 1, 0),
        ByteString.copyFromUtf8("not a safetensors file"));
  }

  @ParameterizedTest
  @MethodSource("createInvalidModels")
  void declinesInvalidModelBeforeTraining(ByteString model) throws Exception {
    var trainerStarted = new CountDownLatch(1);
    site.trainer =
        (weights, _) -> {
          trainerStarted.countDown();
          return weights;
        };
    region.publishView(site.federation.createView(1, Phase.PHASE_COLLECTING, model), model);

    assertThat(region.awaitDecline(1)).isEqualTo(Reason.INVALID_MODEL);
    assertThat(trainerStarted.getCount()).isOne();
    assertThat(site.readLedger()).isEmpty();
  }

  @Test
  void declinesAnotherLayoutAtNoCostAndThenBeforeItChecksIn() throws Exception {
    ByteString.Output output = ByteString.newOutput();
    Safetensors.writeFloats(
        output,
        new FloatTensors(
            TensorLayout.ofVector("other", DIMENSION), new float[DIMENSION], Map.of()));
    ByteString model = output.toByteString();
    for (int round = 1; round <= 2; round++) {
      region.publishView(site.federation.createView(round, Phase.PHASE_COLLECTING, model), model);
      assertThat(region.awaitDecline(round)).isEqualTo(Reason.INVALID_MODEL);
    }
    assertThat(site.readLedger()).isEmpty();
    region.awaitCheckIn(0);
    site.publishView(3, Phase.PHASE_OPEN);
    region.awaitCheckIn(1);
    site.completeRound(3);

    assertThat(Ledger.readContents(site.dataDirectory).notes())
        .extracting(LedgerNote::kind)
        .containsOnly(LedgerNote.Kind.LAYOUT_MISMATCH);
  }

  @Test
  void declinesOtherTiedNamesAtNoCost() throws Exception {
    ByteString.Output output = ByteString.newOutput();
    Safetensors.writeFloats(
        output,
        new FloatTensors(
            TensorLayout.ofVector("weights", DIMENSION),
            new float[DIMENSION],
            Map.of("tied_weights", "{\"head\": \"weights\"}")));
    ByteString model = output.toByteString();

    region.publishView(site.federation.createView(1, Phase.PHASE_COLLECTING, model), model);

    assertThat(region.awaitDecline(1)).isEqualTo(Reason.INVALID_MODEL);
    assertThat(site.readLedger()).isEmpty();
  }

  @Test
  void declinesAtNoCostIfTheInputOfTheTrainerCannotBeWritten() throws Exception {
    site.trainer =
        (_, _) -> {
          throw new TrainerSetupException(new IOException("No space left on device"));
        };

    site.publishView(1, Phase.PHASE_COLLECTING);

    assertThat(region.awaitDecline(1)).isEqualTo(Reason.STORAGE_FAILURE);
    assertThat(site.readLedger()).isEmpty();
  }

  /** The outcome must not decide, since it may depend on a record. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void declinesAtNoCostIfTheDiskFillsDuringTraining(boolean trainerFails) throws Exception {
    var usableSpace = new AtomicLong(Long.MAX_VALUE);
    site.trainer =
        (model, _) -> {
          usableSpace.set(0);
          return new float[trainerFails ? 0 : model.length];
        };
    site.stopSite();
    site.startSite(new SiteProcess(1, _ -> usableSpace.get()));

    site.publishView(1, Phase.PHASE_COLLECTING);

    assertThat(site.awaitOutcome()).isInstanceOf(SiteEvent.Declined.class);
    assertThat(region.awaitDecline(1)).isEqualTo(Reason.STORAGE_FAILURE);
    assertThat(site.readLedger()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a thief's header has the same bytes as one that an old ledger lacks",
      withExceptions = MultipleFailuresError.class)
  void spendThatAThiefSignedDoesNotEndTheParticipation() throws Exception {
    site.completeRound(1);
    site.stopSite();
    Header first = site.readLedger().getFirst().getHeader();
    region.reserveHeader(
        2,
        SiteHeader.sign(
            site.federation.site.getIdentity(),
            first.toBuilder().setRound(2).setTotalSpent(100 * first.getCost()).build()));
    site.publishView(3, Phase.PHASE_COLLECTING);
    site.startSite();

    SiteEvent outcome = site.awaitOutcome();

    assertSoftly(softly -> softly.assertThat(outcome).isInstanceOf(SiteEvent.Delivered.class));
  }

  @Test
  void createsDeletedSubdirectoriesAgain() throws Exception {
    DurableFiles.deleteRecursively(site.dataDirectory.resolve("models"));
    DurableFiles.deleteRecursively(site.dataDirectory.resolve("outbox"));

    site.completeRound(1);
  }

  @Test
  void keepsNoPayloadAfterItsRoundEnds() throws Exception {
    site.completeRound(1);
    site.endRound(1);
    site.stopSite();

    assertThat(site.dataDirectory.resolve("outbox")).isEmptyDirectory();
  }

  @ParameterizedTest
  @EnumSource(names = {"PHASE_COLLECTING", "PHASE_SEALED"})
  void resendsTheSameBytesToANewAssigneeDespiteItsReceipt(Phase lastPhase) throws Exception {
    site.completeRound(1);
    site.publishView(1, lastPhase);
    region.awaitAcknowledgement();
    ByteString firstUpload = region.uploads.remove(1L);

    region.publishView(
        site.federation.createView(1, Phase.PHASE_COLLECTING).toBuilder()
            .setAssignment(Assignment.newBuilder().setNumber(1).setStandbyId("region-1"))
            .setNeedsPayload(true)
            .build(),
        site.federation.model);
    site.awaitEvent(SiteEvent.Delivered.class);
    site.stopSite();

    assertThat(region.uploads.get(1L)).isEqualTo(firstUpload);
    assertThat(site.readLedger()).hasSize(1);
  }

  @Test
  void declinesOnlyWhileThePolicyFileIsStricterThanAtTheStart() throws Exception {
    String policy = "epsilon = %d\ndelta = 1e-6\nplanned_rounds = 3\nmin_sites = 8";
    Files.writeString(site.federation.site.getPolicyFile(), policy.formatted(1));
    site.publishView(1, Phase.PHASE_COLLECTING);
    assertThat(region.awaitDecline(1)).isEqualTo(Reason.POLICY_VIOLATION);

    Files.writeString(site.federation.site.getPolicyFile(), policy.formatted(10));
    site.completeRound(2);
  }

  @Test
  void disconnectsOnceACopyOfTheSiteHasReleased() throws Exception {
    site.completeRound(1);
    Header first = SiteHeader.parse(region.reservations.get(1L));
    Signed second =
        SiteHeader.sign(
            site.federation.site.getIdentity(),
            first.toBuilder().setRound(2).setTotalSpent(2 * first.getCost()).build());

    region.reserveHeader(2, second);
    site.publishView(2, Phase.PHASE_COLLECTING);

    region.awaitDisconnection();
    site.stopSite();
    assertThat(region.reports).noneMatch(ChildReport::hasRefusal);
    assertThat(site.readLedger().getLast().signedHeader()).isEqualTo(second);
  }

  @Test
  void reconnectsOnceACopyOfTheSiteHasStopped() throws Exception {
    site.completeRound(1);
    Header first = site.readLedger().getFirst().getHeader();
    region.reserveHeader(
        2,
        SiteHeader.sign(
            site.federation.site.getIdentity(),
            first.toBuilder().setRound(2).setTotalSpent(2 * first.getCost()).build()));
    site.publishView(3, Phase.PHASE_OPEN);

    region.awaitSubscriptionCount(2);
    site.completeRound(4);

    assertThat(region.reports).noneMatch(ChildReport::hasRefusal);
    assertThat(site.readLedger().getLast().getHeader().getTotalSpent())
        .isEqualTo(3 * first.getCost());
  }

  @Test
  void declinesDownloadWithWrongHash() throws Exception {
    region.publishView(
        site.federation.createView(1, Phase.PHASE_COLLECTING),
        TestFederation.createModel(DIMENSION, 2));

    assertThat(region.awaitDecline(1)).isEqualTo(Reason.HASH_MISMATCH);
  }

  @Test
  void declinesSpecWhoseModelChangedAfterDownload() throws Exception {
    site.publishView(1, Phase.PHASE_OPEN);
    site.awaitEvent(SiteEvent.ModelDownloaded.class);
    ByteString other = TestFederation.createModel(DIMENSION, 2);
    region.publishView(site.federation.createView(1, Phase.PHASE_COLLECTING, other), other);

    assertThat(region.awaitDecline(1)).isEqualTo(Reason.INVALID_SPEC);
    assertThat(site.getEvents(SiteEvent.Trained.class)).isEmpty();
  }

  @Test
  void declinesWithoutSpendingWhenOutboxIsUnwritable() throws Exception {
    Files.createDirectory(site.getPayloadPath(1));
    site.publishView(1, Phase.PHASE_COLLECTING);

    assertThat(region.awaitDecline(1)).isEqualTo(Reason.STORAGE_FAILURE);
    assertThat(site.readLedger()).isEmpty();
    assertThat(region.reservations).isEmpty();
  }

  @Test
  void abandonsTrainingWhenRoundIsSealed() throws Exception {
    var started = new CountDownLatch(1);
    Trainer workingTrainer = site.trainer;
    site.trainer =
        (model, round) -> {
          if (round == 1) {
            started.countDown();
            new CountDownLatch(1).await();
          }
          return workingTrainer.computeUpdate(model, round);
        };
    site.publishView(1, Phase.PHASE_COLLECTING);
    started.await();
    site.publishView(1, Phase.PHASE_SEALED);

    assertThat(site.awaitEvent(SiteEvent.Refused.class).refusal().getReason())
        .isEqualTo(Reason.ROUND_CLOSED);
    site.completeRound(2);
    assertThat(site.getEvents(SiteEvent.ReleaseDrawn.class))
        .extracting(SiteEvent::round)
        .containsExactly(2L);
    assertThat(site.getEvents(SiteEvent.TrainingFailed.class)).isEmpty();
  }

  @Test
  void deletesLatePayloadAndKeepsItsSpend() throws Exception {
    region.setStall(Stall.MID_UPLOAD);
    site.publishView(1, Phase.PHASE_COLLECTING);
    region.awaitStall();
    site.publishView(2, Phase.PHASE_OPEN);
    site.awaitEvent(SiteEvent.Refused.class);
    region.setStall(Stall.NONE);
    site.completeRound(2);

    assertThat(site.getPayloadPath(1)).doesNotExist();
    assertThat(site.readLedger().getFirst().receipt()).isNull();
    Header second = SiteHeader.parse(region.reservations.get(2L));
    assertThat(second.getTotalSpent()).isEqualTo(2 * second.getCost());
  }

  @Test
  void ignoresReplayedRound() throws Exception {
    site.publishView(2, Phase.PHASE_ENDED);
    region.awaitAcknowledgement();
    site.publishView(2, Phase.PHASE_COLLECTING);
    region.awaitAcknowledgement();
    site.publishView(1, Phase.PHASE_COLLECTING);
    region.awaitAcknowledgement();
    site.completeRound(3);

    assertThat(site.getEvents(SiteEvent.class)).extracting(SiteEvent::round).containsOnly(3L);
  }

  private void assertNoiseReleased() {
    RoundSpec spec = createSpec(1);
    double expected =
        (double) spec.getCalibration().sigma() / spec.getCalibration().quantizationStep();
    double variance =
        Arrays.stream(getLastRelease())
            .mapToDouble(value -> (double) value * value)
            .average()
            .orElseThrow();
    assertThat(Math.sqrt(variance)).isCloseTo(expected, within(0.05 * expected));
    assertThat(SiteHeader.parse(region.reservations.get(1L)).getCost())
        .isEqualTo(spec.getCalibration().getCost());
    assertThat(site.getEvents(SiteEvent.TrainingFailed.class)).hasSize(1);
    assertThat(region.reports).isNotEmpty().noneMatch(ChildReport::hasRefusal);
  }

  private RoundSpec createSpec(long round) {
    RoundView view = site.federation.createView(round, Phase.PHASE_COLLECTING);
    return RoundSpec.verify(view.getSpec(), site.federation.roster);
  }

  private int[] getLastRelease() {
    return site.releases.getRelease(site.getEvents(SiteEvent.ReleaseDrawn.class).getLast().round());
  }

  private static float[] createUpdate(float lastValue) {
    float[] update = new float[DIMENSION];
    update[DIMENSION - 1] = lastValue;
    return update;
  }
}
