package org.nareva.derivation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;
import org.nareva.tensors.TensorLayout.Tensor;

@SuppressWarnings("NullAway.Init")
class DeltaOptimizerTest {
  private static final ModelDescription DESCRIPTION =
      new ModelDescription("test", ModelDescription.Privacy.NOISED, null);

  private final Random random = new Random(1);
  @TempDir Path directory;
  private Version version = Version.getDefaultInstance();
  private int number;
  private int dimension;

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
