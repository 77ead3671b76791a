package org.nareva.derivation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.Optimizer;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.testing.TestFederation;
import org.nareva.model.Checkpoint;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.TrainingSettings;
import org.nareva.model.hospital.InterceptQuery;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.model.hospital.SlopeQuery;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Version;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.Safetensors;

class ServerStepTest {
  private static final int DIMENSION = 4096;
  private static final int SITE_COUNT = 8;

  @Test
  void scalesQuantizedReleasesAndTheirNoiseToModelUnits(@TempDir Path directory)
      throws IOException {
    Roster roster =
        new TestFederation(
                directory.resolve("federation"), DIMENSION, SITE_COUNT, List.of(SITE_COUNT))
            .getRoster();
    var calibration = new Calibration(DIMENSION, SITE_COUNT, SITE_COUNT, 77, 9, 12_289, 14);
    double clipNorm = roster.getSettings().clipNorm();
    float[] update = new float[DIMENSION];
    update[0] = (float) clipNorm;
    int[] aggregate = new int[DIMENSION];
    var random = TestFederation.createRandom("releases");
    for (int site = 0; site < SITE_COUNT; site++) {
      int[] release = Release.create(update, clipNorm, 1, calibration, random);
      Arrays.setAll(aggregate, i -> aggregate[i] + release[i]);
    }
    Path state = directory.resolve("state");
    try (var output = Files.newOutputStream(state)) {
      Safetensors.writeFloats(output, ServerOptimizer.createInitial(DIMENSION).optimizerState());
    }

    float[] weights =
        ServerStep.createUnweighted(roster.getSettings(), calibration, aggregate, SITE_COUNT, 0)
            .apply(state)
            .weights()
            .values();

    assertThat(weights[0] / (roster.getSettings().serverRate() * clipNorm))
        .isCloseTo(1, within(0.04));
    // The threshold is one standard deviation, which 68.3% of the noise is within.
    double zeroCount = (double) IntStream.range(0, DIMENSION).filter(i -> weights[i] == 0).count();
    assertThat(zeroCount / DIMENSION).isCloseTo(0.683, within(0.03));
  }

  @Test
  void failedTrainingsAreNoEvidenceOfCalibration(@TempDir Path directory) throws IOException {
    Settings settings =
        new TestFederation(directory, DIMENSION, SITE_COUNT, List.of(SITE_COUNT))
            .getRoster()
            .getSettings();
    var calibration = new Calibration(DIMENSION, SITE_COUNT, SITE_COUNT, 77, 9, 12_289, 14);
    int[] aggregate = new int[Release.getLength(DIMENSION)];
    for (int failureCount : new int[] {0, SITE_COUNT}) {
      aggregate[DIMENSION] = (int) (failureCount / calibration.getUnit());
      Checkpoint next = settings.createBuiltInModel();
      for (int remainingRounds = 4; remainingRounds >= 0; remainingRounds--) {
        next =
            ServerStep.createUnweighted(
                    settings, calibration, aggregate, SITE_COUNT, remainingRounds)
                .apply(next.optimizerState());
      }

      assertThat(RiskCalibration.fromWeights(next.weights()))
          .isEqualTo(failureCount == 0 ? RiskCalibration.UNCALIBRATED : RiskCalibration.UNRELIABLE);
    }
  }

  @Test
  void finalPhaseFollowsTheSpendAndNotTheRoundNumber(@TempDir Path directory) throws IOException {
    var federation = new TestFederation(directory, DIMENSION, SITE_COUNT, List.of(SITE_COUNT));
    Roster roster = federation.getRoster();
    RoundSpec spec =
        federation.createSpec(1, TestFederation.MODEL_HASH, federation.createRoundKeys(1));
    long cap = roster.getSettings().budget().getCap();
    List<Boolean> areFinal = new ArrayList<>();
    for (long totalSpent : new long[] {spec.getCost(), cap - spec.getCost()}) {
      List<Header> headers =
          roster.getSites().stream()
              .map(
                  site ->
                      Header.newBuilder().setSiteId(site.id()).setTotalSpent(totalSpent).build())
              .toList();
      Checkpoint next = roster.getSettings().createBuiltInModel();
      for (int step = 0; step < 2; step++) {
        next =
            ServerStep.create(
                    roster, spec, IntSource.wrap(new int[spec.getPaddedLength()]), headers)
                .apply(next.optimizerState());
      }
      areFinal.add(
          InterceptQuery.findIn(next.weights()).orElseThrow().share()
                  + SlopeQuery.findIn(next.weights()).orElseThrow().share()
              == 1);
    }
    assertThat(areFinal).containsExactly(false, true);
  }

  @Test
  void evaluationCountsTheRoundsThatOnlyMinSitesCanPayFor(@TempDir Path directory) {
    RoundSpecFixture fixture = new RoundSpecFixture(directory);

    assertThat(fixture.countRemainingRounds(4, 8, 24)).as("the floor can pay").isEqualTo(1);
    assertThat(fixture.countRemainingRounds(5, 8, 24)).isEqualTo(1);
    assertThat(fixture.countRemainingRounds(5, 7, 24)).isZero();
  }

  /** 24 sites with an evaluation and 5 planned rounds. The floor is 16, and min_sites is 8. */
  private static final class RoundSpecFixture {
    private final Settings settings;
    private final RoundSpec spec;

    RoundSpecFixture(Path directory) {
      var evaluation = new EvaluationSettings(0.5, Map.of());
      settings =
          new Settings(
              DIMENSION,
              new Budget(8, 1e-6, 5),
              SITE_COUNT,
              Settings.DEFAULT_FLOOR_FRACTION,
              1,
              1,
              Optimizer.NEWTON,
              TrainingSettings.DEFAULT,
              new RecordSchema(
                  "y",
                  List.of("1"),
                  List.of("0"),
                  List.of("a"),
                  List.of(),
                  List.of(),
                  Map.of(),
                  4,
                  "id",
                  evaluation),
              Schedule.DEFAULT,
              null,
              PrivacyUnit.PATIENT,
              /* wideSums= */ false);
      var federation = new TestFederation(directory, settings, List.of(24));
      Roster roster = federation.getRoster();
      Version base =
          Version.newBuilder()
              .setWeights(BlobRef.newBuilder().setHash(TestFederation.MODEL_HASH))
              .build();
      spec =
          RoundSpec.verify(
              RoundSpec.create(roster, 1, base, 24, federation.createRoundKeys(1)), roster);
    }

    /** Each listed site has paid {@code paidCount} times, or once less if it is a dropout. */
    long countRemainingRounds(int paidCount, int dropoutCount, int listedCount) {
      List<Header> headers =
          IntStream.range(0, listedCount)
              .mapToLong(index -> spec.getCost() * (paidCount - (index < dropoutCount ? 1 : 0)))
              .mapToObj(totalSpent -> Header.newBuilder().setTotalSpent(totalSpent).build())
              .toList();
      return ServerStep.countRemainingRounds(settings, spec, headers);
    }
  }
}
