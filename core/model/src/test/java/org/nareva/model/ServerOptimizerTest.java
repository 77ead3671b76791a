package org.nareva.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.model.ServerOptimizer.Step;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;
import org.nareva.tensors.TensorLayout.Tensor;

class ServerOptimizerTest {
  @TempDir Path directory;
  private FloatTensors state = ServerOptimizer.createInitial(3).optimizerState();

  @Test
  void everyVersionKeepsTheTiedWeightsAndNoOtherMetadata() throws Exception {
    var supplied =
        new FloatTensors(
            TensorLayout.ofVector("a", 1),
            new float[1],
            Map.of("tied_weights", "ties", "format", "pt"));
    Checkpoint initial = ServerOptimizer.createInitial(supplied);
    Checkpoint next =
        new ServerOptimizer(1)
            .applyStep(initial.optimizerState(), new ServerOptimizer.Step(new int[1], 1, 1, 1, 1));

    assertThat(next.weights().metadata())
        .isEqualTo(initial.weights().metadata())
        .isEqualTo(Map.of("tied_weights", "ties"));
  }

  @Test
  void thresholdsTheRunningSumAtTheAccumulatedNoise() throws IOException {
    // One integer is 2 * 1 / 8 = 0.25. The last value is padding.
    assertThat(applyStep(new Step(new int[] {7, -5, 2, 99}, 3, 1, 8, 3)).values())
        .containsExactly(1, -0.5f, 0);
    // The noise is now sqrt(3^2 + 4^2) = 5, and the third weight's first 2 were kept.
    assertThat(applyStep(new Step(new int[] {0, 0, 4, 99}, 3, 1, 8, 4)).values())
        .containsExactly(0.5f, 0, 0.25f);
  }

  @Test
  void preservesSuppliedLayoutWithoutThresholding() throws IOException {
    TensorLayout layout =
        new TensorLayout(
            List.of(new Tensor("kernel", List.of(2, 1)), new Tensor("bias", List.of())));
    state =
        ServerOptimizer.createInitial(new FloatTensors(layout, new float[] {1, 2, 3}, Map.of()))
            .optimizerState();
    FloatTensors next = applyStep(new Step(new int[] {4, 0, -4}, 3, 1, 8, 100));
    assertThat(next.layout()).isEqualTo(layout);
    assertThat(next.values()).containsExactly(2, 2, 2);
  }

  @Test
  void rejectsWrongDimensionOverflowAndForeignState() throws IOException {
    state = ServerOptimizer.createInitial(1).optimizerState();
    assertThatThrownBy(() -> applyStep(new Step(new int[2], 2, 1, 1, 1)))
        .hasMessageContaining("expected 2");
    assertThatThrownBy(() -> applyStep(new Step(new int[] {1}, 1, 1e300, 1, 1)))
        .hasMessageContaining("Infinity");
    state = ModelFile.createTensors(new float[1]);
    assertThatThrownBy(() -> applyStep(new Step(new int[1], 1, 1, 1, 1)))
        .hasMessageContaining("noise_variance");
  }

  @Test
  void defaultRateFallsWithPlannedRounds() {
    assertThat(ServerOptimizer.computeDefaultRate(0.3, 48, 5)).isEqualTo(2);
    assertThat(ServerOptimizer.computeDefaultRate(0.3, 1400, 2160)).isCloseTo(0.048, within(1e-3));
  }

  private FloatTensors applyStep(Step step) throws IOException {
    Path previousState = directory.resolve("state");
    try (var output = Files.newOutputStream(previousState)) {
      Safetensors.writeFloats(output, state);
    }
    Checkpoint next = new ServerOptimizer(2).applyStep(Safetensors.readFloats(previousState), step);
    state = next.optimizerState();
    return next.weights();
  }
}
