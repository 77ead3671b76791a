package org.nareva.model.hospital;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer.Step;
import org.nareva.model.TrainingSettings;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.hospital.CalibratedOptimizer.Turnout;
import org.nareva.records.RecordSchema;
import org.nareva.records.TimeBudget;
import org.nareva.records.synthetic.SyntheticRecords;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;

class CalibratedOptimizerTest {
  private static final int DIMENSION = 500;
  private static final double CLIP_NORM = 0.3;

  /** The aggregate's value for a mean update of one clip norm. */
  private static final int FULL_SCALE = 10_000;

  private static final RecordSchema SCHEMA =
      RecordSchema.create("label", null, null, List.of("ward"), List.of("age", "stay"), null);

  private static final CalibratedOptimizer OPTIMIZER =
      new CalibratedOptimizer(DIMENSION, 0.5, CLIP_NORM, 20, SCHEMA);

  private Checkpoint checkpoint = CalibratedOptimizer.createInitial(DIMENSION);

  /**
   * Saved versions are audited against this step, so another hash needs a new mechanism version.
   */
  @Test
  void stepIsReproducibleBitForBit() throws Exception {
    var random = new Random(1);
    var digest = MessageDigest.getInstance("SHA-256");
    var output = new DigestOutputStream(OutputStream.nullOutputStream(), digest);
    for (double noise : new double[] {0.02, 0.5}) {
      checkpoint = CalibratedOptimizer.createInitial(DIMENSION);
      for (int remainingRounds = 19; remainingRounds >= 0; remainingRounds--) {
        checkpoint =
            OPTIMIZER.applyStep(
                checkpoint.optimizerState(),
                createStep(drawNoise(random, noise), noise),
                new Turnout(1, remainingRounds));
        Safetensors.writeFloats(output, RiskCalibration.applyMechanism2Label(checkpoint).weights());
        Safetensors.writeFloats(output, checkpoint.optimizerState());
      }
    }
    assertThat(HexFormat.of().formatHex(digest.digest()))
        .isEqualTo("f754d99cfbb07472a9767bacc8b8875edbd10f2589f45acd89e66458630b485e");
  }

  @Test
  void highNoiseFixesTheFeaturesInTheLastRoundsOnly() throws IOException {
    var random = new Random(2);
    applyStep(drawNoise(random, 0.5), 0.5, 19);
    assertThat(InterceptQuery.readFrom(checkpoint.weights()).share()).isLessThan(1);
    applyStep(drawNoise(random, 0.5), 0.5, 1);
    float[] before = checkpoint.weights().values();

    applyStep(drawNoise(random, 0.5), 0.5, 0);

    float[] after = checkpoint.weights().values();
    assertThat(IntStream.range(0, DIMENSION).filter(index -> before[index] != after[index]))
        .containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {Integer.MIN_VALUE, -FULL_SCALE, 0, 2 * FULL_SCALE, Integer.MAX_VALUE})
  void anyRepeatedAggregateGivesAValidState(int value) throws IOException {
    int[] aggregate = new int[DIMENSION];
    Arrays.fill(aggregate, value);
    for (int round = 0; round < 200; round++) {
      applyStep(aggregate, round < 100 ? 1e-4 : 3, Math.max(0, 20 - round));
      assertThat(InterceptFilter.readFrom(checkpoint.optimizerState(), List.of(1, 2)).getVariance())
          .isPositive();
    }
  }

  @Test
  void filterLearnsTheMeanOfANumericColumn() {
    var filter = new InterceptFilter(List.of(7));
    var query = new InterceptQuery(0.5, 0.5);
    double intercept = -3;
    for (int round = 0; round < 40; round++) {
      double response = query.addVariance(0.06).computeResponse(intercept - filter.getIntercept());
      filter.observeResponse(query, response, 0.1);
      filter.applyWeightChange(_ -> 0.1, 1e-4);
      intercept -= 0.1 * 4.2;
    }
    // The last change of 0.42 was never observed.
    assertThat(filter.getIntercept()).isCloseTo(intercept, within(0.02));
  }

  @ParameterizedTest
  @CsvSource({"mechanism,3", "intercept_share,2", "filter_mean,1", "rate,NaN", "step_count,-1"})
  void invalidStateIsRefusedWithItsKey(String key, String value) throws IOException {
    applyStep(new int[DIMENSION], 0.1, 5);
    setStateMetadata(key, value);

    assertThatThrownBy(() -> applyStep(new int[DIMENSION], 0.1, 4))
        .isInstanceOf(InvalidTensorFileException.class)
        .hasMessageContaining(key);
  }

  @Test
  void trainingCopyKeepsTheQuery(@TempDir Path directory) throws IOException {
    applyStep(drawNoise(new Random(3), 0.1), 0.1, 5);
    byte[] copy = TrainingCopy.encode(checkpoint).orElseThrow();
    Path file = Files.write(directory.resolve("copy"), copy);

    assertThat(InterceptQuery.findIn(TrainingCopy.read(file, DIMENSION)))
        .contains(InterceptQuery.readFrom(checkpoint.weights()));

    Arrays.fill(copy, 16, 24, (byte) -1);
    Files.write(file, copy);
    assertThatThrownBy(() -> TrainingCopy.read(file, DIMENSION))
        .isInstanceOf(InvalidTensorFileException.class);
  }

  @Test
  void denseModelWithAnInvalidQueryIsRefusedBeforeTraining(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("weights");
    try (OutputStream output = Files.newOutputStream(file)) {
      Safetensors.writeFloats(
          output,
          new FloatTensors(
              ModelFile.createLayout(1), new float[1], Map.of("intercept_share", "2")));
    }
    assertThatThrownBy(() -> TrainingCopy.read(file, 1))
        .isInstanceOf(InvalidTensorFileException.class);
  }

  @ParameterizedTest
  @CsvSource({"0.02,5000,-6", "0.8,5000,1", "1,5000,-6", "0.5,1,200", "0.5,50,-200"})
  void responseOpposesTheErrorAndSurvivesClipping(double share, int recordCount, float intercept)
      throws IOException {
    float[] weights = new float[DIMENSION];
    weights[0] = intercept / 4;
    var model =
        new FloatTensors(
            ModelFile.createLayout(DIMENSION),
            weights,
            new InterceptQuery(share, 0.1).toMetadata());
    var records = new SyntheticRecords(0, 0, recordCount, DIMENSION);

    float[] update =
        new ReadmissionTrainer(records, null, TrainingSettings.DEFAULT, () -> CLIP_NORM)
            .computeUpdate(model, 1, TimeBudget.createUnlimited());

    assertThat((double) update[0])
        .isCloseTo(Math.copySign(CLIP_NORM * Math.sqrt(share), -intercept), within(1e-4));
    assertThat(IntStream.range(0, DIMENSION).mapToDouble(i -> update[i] * update[i]).sum())
        .isLessThan(CLIP_NORM * CLIP_NORM + 1e-6);
  }

  @ParameterizedTest
  @CsvSource({
    "-2 1 1,0.13,UNCALIBRATED",
    "-4 1 1,0.13,UNRELIABLE",
    "-2 1 3,0.13,UNRELIABLE",
    "-4 1 12,0.07,UNCALIBRATED"
  })
  void rareOutcomeOrLargeColumnNeedsASmallerDeviation(
      String filterMean, double deviation, RiskCalibration expected) throws IOException {
    applyStep(new int[DIMENSION], 0.01, 5);
    setStateMetadata("filter_mean", filterMean);
    setStateMetadata("filter_covariance", deviation * deviation + " 0 0 0 1 0 0 0 1");
    setStateMetadata("intercept_share", "1");

    applyStep(new int[DIMENSION], 100, 0);

    assertThat(RiskCalibration.fromWeights(checkpoint.weights())).isEqualTo(expected);
  }

  private void setStateMetadata(String key, String value) {
    FloatTensors state = checkpoint.optimizerState();
    Map<String, String> metadata = new HashMap<>(state.metadata());
    metadata.put(key, value);
    checkpoint =
        new Checkpoint(
            checkpoint.weights(), new FloatTensors(state.layout(), state.values(), metadata));
  }

  private static int[] drawNoise(Random random, double deviation) {
    return IntStream.generate(() -> (int) (random.nextGaussian() * deviation * FULL_SCALE))
        .limit(DIMENSION)
        .toArray();
  }

  private void applyStep(int[] aggregate, double noiseDeviation, long remainingRounds)
      throws IOException {
    assertThat(CalibratedOptimizer.ownsState(checkpoint.optimizerState())).isTrue();
    checkpoint =
        OPTIMIZER.applyStep(
            checkpoint.optimizerState(),
            createStep(aggregate, noiseDeviation),
            new Turnout(1, remainingRounds));
  }

  private static Step createStep(int[] aggregate, double noiseDeviation) {
    return new Step(aggregate, DIMENSION, CLIP_NORM / FULL_SCALE, 1, noiseDeviation * FULL_SCALE);
  }
}
