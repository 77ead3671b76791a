package org.nareva.derivation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.derivation.DeltaOptimizer.ModelPaths;
import org.nareva.documents.DeltaFile;
import org.nareva.masking.Segment;
import org.nareva.model.ModelDescription;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.FrozenTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.RunPlan;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;
import org.nareva.tensors.TensorLayout.Tensor;

@SuppressWarnings("NullAway.Init")
class DeltaOptimizerTest {
  private static final ModelDescription DESCRIPTION =
      new ModelDescription("test", ModelDescription.Privacy.NOISED, null);

  private static final double NOISE_DEVIATION = 0.5;

  private final Random random = new Random(1);
  @TempDir Path directory;
  private Version version = Version.getDefaultInstance();
  private int number;
  private int dimension;
  private int plannedRounds = 20;

  @ParameterizedTest
  @CsvSource({"1", "4095", "4097", "32769", "2097157"})
  void deltaYieldsThePublishedFile(int length) throws IOException {
    startRun(TensorLayout.ofVector("w", length), createVector(length, _ -> 1), Map.of());
    for (int round = 0; round < 3; round++) {
      Version previous = version;
      applyUpdate(createVector(length, _ -> 0.01 * random.nextGaussian()));
      Path result = directory.resolve("result-" + round);

      assertThat(DeltaFile.applyDelta(getPaths(round).weights(), getDeltaFile(), result))
          .isEqualTo(version.getWeights());
      assertThat(Files.mismatch(result, getPaths(number).weights())).isEqualTo(-1);
      assertThat(Hashes.compute(Files.readAllBytes(result)))
          .isEqualTo(version.getWeights().getHash());
      assertThat(Hashes.compute(Files.readAllBytes(getDeltaFile())))
          .isEqualTo(version.getDelta().getHash());
      assertThat(Hashes.compute(Files.readAllBytes(getPaths(number).optimizerState())))
          .isEqualTo(version.getOptimizerState().getHash());
      assertThat(DeltaFile.readHeader(getDeltaFile()).getBaseDelta())
          .isEqualTo(previous.getDelta());
    }
  }

  /** Without feedback, the updates of a tenth of a step would all round to zero. */
  @Test
  void weightsStayWithinHalfAStepOfTheSumOfAllUpdates() throws IOException {
    int length = 10_000;
    startRun(TensorLayout.ofVector("w", length), new float[length], Map.of());
    double[] expected = new double[length];
    for (int round = 0; round < 100; round++) {
      float[] update =
          createVector(length, index -> index % 50 == 0 ? 0.08 : random.nextGaussian());
      Arrays.setAll(expected, index -> expected[index] + update[index]);
      applyUpdate(update);
    }

    float[] weights = readWeights();
    for (int index = 0; index < length; index++) {
      assertThat(Math.abs(weights[index] - expected[index])).isLessThan(0.47);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "gaussian, 0.34",
    "cauchy, 0.4",
    "constant, 0.4",
    "half, 0.45",
    "spike, 0.4",
    "zero, 0.01"
  })
  void sizeIsBoundedForEachDistribution(String name, double maxBytesPerValue) throws IOException {
    int length = 100_000;
    startRun(TensorLayout.ofVector("w", length), new float[length], Map.of());

    applyUpdate(
        createVector(
            length,
            index ->
                switch (name) {
                  case "gaussian" -> random.nextGaussian();
                  case "cauchy" -> Math.tan(Math.PI * random.nextDouble());
                  case "constant" -> 1;
                  case "half" ->
                      index % 2 == 0
                          ? 0.49 + 1.02 * (index % 4) / 2
                          : 0.51 + 0.49 * (index % 4 - 1);
                  case "spike" -> index % 4096 == 0 ? 1e20 : 0;
                  default -> 0;
                }));

    assertThat((double) version.getDelta().getSize() / length).isLessThan(maxBytesPerValue);
  }

  @Test
  void frozenTensorsKeepTheirBits() throws IOException {
    int frozenLength = Segment.CHUNK_LENGTH + 5000;
    var layout =
        new TensorLayout(
            List.of(
                new Tensor("a", List.of(7)),
                new Tensor("b", List.of(frozenLength)),
                new Tensor("c", List.of(9))));
    float[] initial = createVector(frozenLength + 16, index -> index % 2 == 0 ? -0.0 : 0.3);
    startRun(layout, initial, Map.of(FrozenTensors.METADATA_KEY, "[\"b\"]"));

    applyUpdate(createVector(initial.length, _ -> 1));
    applyUpdate(createVector(initial.length, _ -> 1));

    float[] weights = readWeights();
    for (int index = 0; index < initial.length; index++) {
      if (index >= 7 && index < 7 + frozenLength) {
        assertThat(Float.floatToRawIntBits(weights[index]))
            .isEqualTo(Float.floatToRawIntBits(initial[index]));
      } else {
        assertThat(weights[index] - initial[index]).isBetween(1.99f, 2.01f);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"momentum, 0.9, 2.0", "adam, 0.6, 0.01"})
  void optimizerFollowsItsFormulaAcrossSegments(String name, double momentum, double tolerance)
      throws IOException {
    int length = Segment.LENGTH + 5000;
    startPlannedRun(TensorLayout.ofVector("w", length), "{'optimizer':'" + name + "'}");
    double[] expected = new double[length];
    double[] velocities = new double[length];
    double[] squareSums = new double[length];
    for (int step = 1; step <= 5; step++) {
      float[] update = createVector(length, index -> index % 3 - 1 + 0.5 * random.nextGaussian());
      double rate = 0.065 / Math.sqrt(plannedRounds) * (1 - (step - 1.0) / plannedRounds);
      for (int index = 0; index < length; index++) {
        velocities[index] = momentum * velocities[index] + update[index];
        squareSums[index] += update[index] * update[index];
        double change = momentum * velocities[index] + update[index];
        double mean = change * (1 - momentum) / (1 - Math.pow(momentum, step + 1));
        double scale = Math.max(NOISE_DEVIATION, Math.sqrt(squareSums[index] / step));
        expected[index] += name.equals("adam") ? rate * mean / scale : change;
      }
      applyUpdate(update);
    }

    float[] weights = readWeights();
    Arrays.setAll(expected, index -> Math.abs(expected[index] - weights[index]));
    assertThat(Arrays.stream(expected).max().orElseThrow()).isLessThan(tolerance);
    assertThat(weights[length - length % 3 - 1]).isGreaterThan((float) (2 * tolerance));
  }

  @Test
  void statisticsAreExactAndChangeOnlyInTheirPhases() throws IOException {
    plannedRounds = 40;
    startPlannedRun(
        new TensorLayout(
            List.of(
                new Tensor("counts", List.of(5000)),
                new Tensor("norms", List.of(1)),
                new Tensor("weight", List.of(1)))),
        "{'optimizer':'adam','learning_rate':0.5,'momentum':0,'statistics_phases':2,"
            + "'rate_factors':{'weight':0.5},'statistics':{'counts':[0,0],'norms':[1,2]}}");
    int[][] roundCounts = {{1, 0, 0}, {2, 0, 0}, {2, 1, 0}, {2, 2, 0}, {2, 3, 1}, {2, 4, 2}};

    for (int[] counts : roundCounts) {
      applyUpdate(createVector(dimension, index -> index + 1));

      float[] weights = readWeights();
      for (int index : new int[] {0, 4095, 4999, 5000}) {
        double expected = (index + 1) * Math.sqrt(counts[index / 5000]) / NOISE_DEVIATION;
        assertThat((double) weights[index]).isCloseTo(expected, withinPercentage(1e-4));
      }
      assertThat(weights[5001]).isCloseTo(0.25f * counts[2], withinPercentage(1));
      Path result = directory.resolve("result-" + number);
      assertThat(DeltaFile.applyDelta(getPaths(number - 1).weights(), getDeltaFile(), result))
          .isEqualTo(version.getWeights());
    }
    assertThat(RunPlan.Progress.find(Safetensors.readFloats(getPaths(number).weights())))
        .contains(new RunPlan.Progress(6, 2, 34));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'optimizer':'sgd'}                                 | sgd
      {'rate':1}                                          | rate
      {'learning_rate':1}                                 | learning_rate needs
      {'optimizer':'adam','momentum':1}                   | momentum needs
      {'statistics':{'w':[0,1]}}                          | from 0 to statistics_phases
      {'statistics_phases':1,'statistics':{'other':[0,0]}} | "other", which is a frozen
      {'round_config':[1]}                                | run_plan is invalid
      """)
  void invalidPlanCannotBePublished(String plan, String message) throws IOException {
    startPlannedRun(TensorLayout.ofVector("w", 2), plan);
    FloatTensors model = Safetensors.readFloats(getPaths(0).weights());

    assertThatThrownBy(() -> ModelDescription.requirePublishable(model, null))
        .isInstanceOf(InvalidTensorFileException.class)
        .hasMessageContaining(message);
  }

  private void startPlannedRun(TensorLayout layout, String plan) throws IOException {
    startRun(
        layout,
        new float[layout.getValueCount()],
        Map.of(RunPlan.METADATA_KEY, plan.replace('\'', '"')));
  }

  @Test
  void infiniteUpdateIsRefused() throws IOException {
    startRun(TensorLayout.ofVector("w", 2), new float[2], Map.of());

    assertThatThrownBy(() -> applyUpdate(new float[] {1, Float.POSITIVE_INFINITY}))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void damagedDeltaIsRefusedOrYieldsAnotherHash() throws IOException {
    startRun(TensorLayout.ofVector("w", 100), new float[100], Map.of());
    applyUpdate(createVector(100, _ -> random.nextGaussian()));
    byte[] delta = Files.readAllBytes(getDeltaFile());
    Path result = directory.resolve("result");

    for (int length = 0; length < delta.length; length++) {
      Files.deleteIfExists(result);
      Files.write(getDeltaFile(), Arrays.copyOf(delta, length));
      assertThatThrownBy(() -> DeltaFile.applyDelta(getPaths(0).weights(), getDeltaFile(), result))
          .isInstanceOf(InvalidTensorFileException.class);

      byte[] flipped = delta.clone();
      flipped[length] ^= 0x10;
      Files.deleteIfExists(result);
      Files.write(getDeltaFile(), flipped);
      try {
        boolean isEqual =
            DeltaFile.applyDelta(getPaths(0).weights(), getDeltaFile(), result)
                .equals(version.getWeights());
        assertThat(isEqual).isEqualTo(Files.mismatch(result, getPaths(1).weights()) == -1);
      } catch (InvalidTensorFileException _) {
        // Any other exception fails the test.
      }
    }
  }

  private void startRun(TensorLayout layout, float[] weights, Map<String, String> metadata)
      throws IOException {
    dimension = weights.length;
    try (OutputStream output = Files.newOutputStream(getPaths(0).weights());
        OutputStream state = Files.newOutputStream(getPaths(0).optimizerState())) {
      Safetensors.writeFloats(output, new FloatTensors(layout, weights, metadata));
      SuppliedModel.writeEmptyState(state);
    }
  }

  private void applyUpdate(float[] update) throws IOException {
    number++;
    version =
        DeltaOptimizer.applyStep(
            version,
            getPaths(number - 1),
            dimension,
            _ -> FloatSource.wrap(update),
            new PlannedStep.RoundFacts(NOISE_DEVIATION, plannedRounds - number),
            DESCRIPTION,
            getPaths(number),
            getDeltaFile());
  }

  private float[] readWeights() throws IOException {
    return Safetensors.readFloats(getPaths(number).weights()).values();
  }

  private ModelPaths getPaths(int versionNumber) {
    return new ModelPaths(
        directory.resolve("weights-" + versionNumber), directory.resolve("state-" + versionNumber));
  }

  private Path getDeltaFile() {
    return directory.resolve("delta");
  }

  private static float[] createVector(int length, IntToDoubleFunction generator) {
    float[] values = new float[length];
    for (int index = 0; index < length; index++) {
      values[index] = (float) generator.applyAsDouble(index);
    }
    return values;
  }
}
