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
import java.util.Objects;
import java.util.Random;
import java.util.function.DoubleFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.model.Checkpoint;
import org.nareva.model.ServerOptimizer.Step;
import org.nareva.model.TrainingSettings;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.model.hospital.CalibratedOptimizer.Turnout;
import org.nareva.records.CsvRecords;
import org.nareva.records.EncodedRecord;
import org.nareva.records.EncodedRecords;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.records.TimeBudget;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;

/**
 * Trains on a ward and a number, whose true log-odds are known. Every site has the same records.
 */
class HospitalOptimizerTest {
  private static final double CLIP_NORM = 0.3;

  /** The aggregate's value for a mean update of one clip norm. */
  private static final int FULL_SCALE = 10_000;

  /** Of a round's mean update, at epsilon 3 and 20 rounds. */
  private static final double NOISE_OF_48_SITES = 0.4;

  private static final double NOISE_OF_200_SITES = 0.1;
  private static final RecordSchema SCHEMA =
      RecordSchema.create("label", null, null, List.of("ward"), List.of("x"), null);
  private static final int DIMENSION = UpdateLayout.computeFullDimension(SCHEMA);
  private static final HospitalOptimizer OPTIMIZER =
      new HospitalOptimizer(DIMENSION, 1, CLIP_NORM, 20, SCHEMA);

  @TempDir Path directory;
  private final Random random = new Random(1);
  private Checkpoint checkpoint = OPTIMIZER.createInitial();
  private EncodedRecords records;

  @AfterEach
  void closeRecords() throws IOException {
    if (records != null) {
      records.close();
    }
  }

  /** The true log-odds have an AUC of 0.71, and the ward alone 0.5. */
  @ParameterizedTest
  @CsvSource({"139, 4", "7.39, 0.06", "2015, 6", "1.7e9, 3e7", "1.5e-10, 2e-11", "0, 1", "-20, 4"})
  void unitAndOffsetOfANumberDoNotMatter(double mean, double deviation) throws IOException {
    createTable(score -> Double.toString(mean + deviation * score), score -> -2 + 0.8 * score, 0);

    runRounds(10, 0, NOISE_OF_200_SITES);

    assertThat(assertCalibrated().auc()).isGreaterThan(0.69);
  }

  @Test
  void learnsAUShapedRiskDespitePlaceholdersAndMissingNumbers() throws IOException {
    createTable(
        score ->
            switch (random.nextInt(50)) {
              case 0 -> "10000"; // An import refuses an undeclared 9999.
              case 1 -> "";
              default -> Double.toString(139 + 4 * score);
            },
        score -> -2.5 + 0.5 * score * score,
        0);

    runRounds(20, 0, NOISE_OF_200_SITES);

    assertThat(assertCalibrated().auc()).isGreaterThan(0.65);
  }

  @Test
  void lastVersionOfARareOutcomeIsCalibrated() throws IOException {
    createTable(_ -> "", _ -> -5.3, 3.5);

    runRounds(20, 0, NOISE_OF_200_SITES);

    assertCalibrated();
  }

  @Test
  void versionHalfwayThroughThePlanIsCalibrated() throws IOException {
    createTable(Double::toString, score -> -3 + 1.5 * score, 2);

    runRounds(10, 10, NOISE_OF_200_SITES / 2);

    assertCalibrated();
  }

  @Test
  void shortPlanIsCalibrated() throws IOException {
    createTable(_ -> "", _ -> -2.5, 1.5);

    runRounds(6, 0, NOISE_OF_200_SITES);

    assertCalibrated();
  }

  @Test
  void highNoiseIsStatedAndFixesTheFeaturesOfTheLastRounds() throws IOException {
    createTable(Double::toString, score -> -2 + 0.8 * score, 1);
    runRounds(5, 15, NOISE_OF_48_SITES);
    assertThat(RiskCalibration.fromWeights(checkpoint.weights()))
        .isEqualTo(RiskCalibration.UNRELIABLE);
    runRounds(11, 4, NOISE_OF_48_SITES);
    float[] sums = checkpoint.optimizerState().values().clone();

    runRounds(4, 0, NOISE_OF_48_SITES);

    assertThat(checkpoint.optimizerState().values()).containsExactly(sums, within(0f));
    assertCalibrated();
  }

  @Test
  void updateWithBothResponsesIsWithinTheClipNorm() throws IOException {
    createTable(Double::toString, score -> 1 + 3 * score, 1);
    runRounds(1, 19, NOISE_OF_200_SITES);

    float[] update = computeUpdate();

    assertThat(update[0]).isPositive();
    assertThat(update[DIMENSION - 1]).isPositive();
    assertThat(IntStream.range(0, DIMENSION).mapToDouble(i -> update[i] * update[i]).sum())
        .isCloseTo(CLIP_NORM * CLIP_NORM, within(1e-6));
  }

  @Test
  void everyRangeHasAUnitPulseThatOnlySimilarRangesResemble() {
    var grid = new RangeGrid(Integer.MAX_VALUE);
    for (int sample = 0; sample < 10_000; sample++) {
      NumberRange range =
          grid.limitRange(
              new NumberRange(random.nextGaussian(3, 10), Math.exp(random.nextGaussian(-3, 8))));
      RangeGrid.Pulse pulse = grid.encodeRange(range);
      assertThat(pulse.computeOverlap(pulse)).isCloseTo(1, within(1e-12));
      assertThat(Arrays.stream(pulse.cells())).allMatch(c -> c >= 0 && c < grid.getCellCount());
    }
    RangeGrid.Pulse sodium = grid.encodeRange(new NumberRange(4.94, 0.03));
    assertThat(sodium.resembles(grid.encodeRange(new NumberRange(4.95, 0.035)))).isTrue();
    assertThat(sodium.resembles(grid.encodeRange(new NumberRange(4.64, 0.03)))).isFalse();
  }

  /** Saved versions are audited against this step, so another hash needs a new mechanism. */
  @Test
  void stepIsReproducibleBitForBit() throws Exception {
    var digest = MessageDigest.getInstance("SHA-256");
    var output = new DigestOutputStream(OutputStream.nullOutputStream(), digest);
    UpdateLayout layout = UpdateLayout.find(DIMENSION, SCHEMA).orElseThrow();
    float[] update = new float[DIMENSION];
    update[layout.getStart(0, 0) + 300] = 0.2f;
    for (double noise : new double[] {0.02, 0.5}) {
      checkpoint = OPTIMIZER.createInitial();
      for (int remainingRounds = 9; remainingRounds >= 0; remainingRounds--) {
        applyStep(update, noise, remainingRounds);
        Safetensors.writeFloats(output, checkpoint.weights());
        Safetensors.writeFloats(output, checkpoint.optimizerState());
      }
    }
    assertThat(HexFormat.of().formatHex(digest.digest()))
        .isEqualTo("dbc8494a87b0ea3b05dc82d5793b6af324fe3d4ac44d239a3804be8d1418de11");
  }

  @ParameterizedTest
  @ValueSource(ints = {Integer.MIN_VALUE, -FULL_SCALE, 0, FULL_SCALE / 8, Integer.MAX_VALUE})
  void anyRepeatedAggregateGivesAModelThatSitesAccept(int value) throws IOException {
    int dimension = 4000;
    var optimizer = new HospitalOptimizer(dimension, 1, CLIP_NORM, 20, SCHEMA);
    checkpoint = optimizer.createInitial();
    int[] aggregate = new int[dimension];
    Arrays.fill(aggregate, value);
    for (int round = 0; round < 200; round++) {
      double noise = FULL_SCALE * (round < 100 ? 1e-4 : 3);
      checkpoint =
          optimizer.applyStep(
              checkpoint.optimizerState(),
              new Step(aggregate, dimension, CLIP_NORM / FULL_SCALE, 1, noise),
              new Turnout(1, Math.max(0, 20 - round)));
      assertThat(FeatureMap.fromModel(checkpoint.weights(), SCHEMA).hasKnots()).isTrue();
      assertThat(SlopeQuery.findIn(checkpoint.weights())).isPresent();
    }
  }

  @ParameterizedTest
  @CsvSource({"slope_query,0.5 1 0", "gain_filter,1", "curve_0,NaN", "hospital_step_count,-1"})
  void invalidStateIsRefusedWithItsKey(String key, String value) {
    FloatTensors state = checkpoint.optimizerState();
    Map<String, String> metadata = new HashMap<>(state.metadata());
    metadata.put(key, value);
    checkpoint =
        new Checkpoint(
            checkpoint.weights(), new FloatTensors(state.layout(), state.values(), metadata));

    assertThatThrownBy(() -> applyStep(new float[DIMENSION], 0.1, 4))
        .isInstanceOf(InvalidTensorFileException.class)
        .hasMessageContaining(key);
  }

  @Test
  void quantizedCopyKeepsTheCurvesAndATruncatedOneIsRefused() throws IOException {
    createTable(Double::toString, score -> -2 + 0.8 * score, 1);
    runRounds(2, 18, NOISE_OF_200_SITES);
    byte[] copy = TrainingCopy.encodeWithStep(checkpoint, SCHEMA, 0.5);
    int start = FeatureMap.fromModel(checkpoint.weights(), SCHEMA).getKnotIndex(0, 0);

    FloatTensors decoded = readCopy(copy);

    assertThat(checkpoint.weights().metadata()).containsAllEntriesOf(decoded.metadata());
    assertThat(decoded.metadata()).hasSize(4);
    assertThat(Arrays.copyOfRange(decoded.values(), start, DIMENSION))
        .containsExactly(
            Arrays.copyOfRange(checkpoint.weights().values(), start, DIMENSION), within(0f));
    for (int length = 8; length < 600; length++) {
      byte[] truncated = Arrays.copyOf(copy, length);
      assertThatThrownBy(() -> readCopy(truncated)).isInstanceOf(InvalidTensorFileException.class);
    }
  }

  /** A twentieth of the records are from a ward that adds {@code wardTerm} to the log-odds. */
  private void createTable(
      DoubleFunction<String> cellByScore, DoubleUnaryOperator logitByScore, double wardTerm)
      throws IOException {
    var text = new StringBuilder("label,ward,x\n");
    for (int row = 0; row < 20_000; row++) {
      double score = random.nextGaussian();
      boolean isIntensive = row % 20 == 0;
      double logit = logitByScore.applyAsDouble(score) + (isIntensive ? wardTerm : 0);
      text.append(random.nextDouble() < EncodedRecord.computeProbability(logit) ? "1," : "0,")
          .append(isIntensive ? "intensive," : "general,")
          .append(cellByScore.apply(score))
          .append('\n');
    }
    Path file = Files.writeString(directory.resolve("records.csv"), text);
    records =
        EncodedRecords.encodeFile(
            new CsvRecords(file, SCHEMA, FeatureMap.createRaw(DIMENSION, SCHEMA)), directory);
  }

  private void runRounds(int roundCount, int laterRoundCount, double noise) throws IOException {
    for (int remaining = roundCount - 1; remaining >= 0; remaining--) {
      applyStep(computeUpdate(), noise, remaining + laterRoundCount);
    }
  }

  private float[] computeUpdate() throws IOException {
    FloatTensors model = readCopy(TrainingCopy.encode(checkpoint).orElseThrow());
    return new ReadmissionTrainer(records, SCHEMA, TrainingSettings.DEFAULT, () -> CLIP_NORM)
        .computeUpdate(model, 1, TimeBudget.createUnlimited());
  }

  private void applyStep(float[] update, double noise, int remainingRounds) throws IOException {
    int[] aggregate = new int[DIMENSION];
    Arrays.setAll(
        aggregate,
        index -> (int) (FULL_SCALE * (update[index] / CLIP_NORM + noise * random.nextGaussian())));
    checkpoint =
        OPTIMIZER.applyStep(
            checkpoint.optimizerState(),
            new Step(aggregate, DIMENSION, CLIP_NORM / FULL_SCALE, 1, noise * FULL_SCALE),
            new Turnout(1, remainingRounds));
  }

  private FloatTensors readCopy(byte[] copy) throws IOException {
    return TrainingCopy.read(Files.write(directory.resolve("copy"), copy), DIMENSION);
  }

  private Evaluation.Report assertCalibrated() throws IOException {
    FloatTensors model = checkpoint.weights();
    Evaluation.Report report =
        Evaluation.createReport(
            model.values(), FeatureMap.fromModel(model, SCHEMA).convertSource(records));
    assertThat(Objects.requireNonNull(report.calibrationLine()).slope()).isBetween(0.8, 1.25);
    assertThat(report.meanPrediction() * report.recordCount() / report.positiveCount())
        .isBetween(0.85, 1.15);
    return report;
  }
}
