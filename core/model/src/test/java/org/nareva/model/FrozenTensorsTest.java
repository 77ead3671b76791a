package org.nareva.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.tensors.FloatSink;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.FrozenTensors;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorLayout;
import org.nareva.tensors.TensorLayout.Tensor;
import org.nareva.tensors.WeightDifference;

class FrozenTensorsTest {
  private static final String FROZEN_NAMES = "[\"body\", \"norm.running_var\"]";

  private static FloatTensors createModel(String frozenNames) {
    var layout =
        new TensorLayout(
            List.of(
                new Tensor("body", List.of(2)),
                new Tensor("head", List.of(1)),
                new Tensor("norm.running_var", List.of(1)),
                new Tensor("output", List.of(1))));
    return new FloatTensors(
        layout, new float[] {-0f, 0.1f, 1, 1e-5f, 2}, Map.of("frozen_tensors", frozenNames));
  }

  @Test
  void streamedStepHasTheBytesOfTheStepOnTheHeap(@TempDir Path directory) throws IOException {
    var layout =
        new TensorLayout(
            List.of(
                new TensorLayout.Tensor("a", List.of(20_000)),
                new TensorLayout.Tensor("b", List.of(20_000))));
    int[] aggregate = new Random(1).ints(40_000, -99, 99).toArray();
    for (Map<String, String> metadata :
        List.of(Map.<String, String>of(), Map.of(FrozenTensors.METADATA_KEY, "[\"a\"]"))) {
      float[] values = new float[40_000];
      Arrays.fill(values, -0f);
      FloatTensors state =
          ServerOptimizer.createInitial(new FloatTensors(layout, values, metadata))
              .optimizerState();
      Path file = Files.write(directory.resolve("state"), encodeTensors(state));
      var optimizer = new ServerOptimizer(0.7);
      Checkpoint expected =
          optimizer.applyStep(state, new ServerOptimizer.Step(aggregate, 40_000, 0.01, 9, 5));

      var output = new ByteArrayOutputStream();
      try (TensorFile previous = TensorFile.open(file)) {
        optimizer.writeNextState(output, previous, IntSource.wrap(aggregate), 0.01, 9, 5);
      }
      assertThat(output.toByteArray()).isEqualTo(encodeTensors(expected.optimizerState()));
      Files.write(file, output.toByteArray());
      output.reset();
      try (TensorFile next = TensorFile.open(file)) {
        ModelFile.writeCanonical(output, next, /* description= */ null);
      }
      assertThat(output.toByteArray()).isEqualTo(encodeTensors(expected.weights()));
    }
  }

  private static byte[] encodeTensors(FloatTensors tensors) throws IOException {
    var output = new ByteArrayOutputStream();
    Safetensors.writeFloats(output, tensors);
    return output.toByteArray();
  }

  @Test
  void everyVersionKeepsFrozenValuesBitForBit() throws IOException {
    ModelDescription.requirePublishable(createModel(FROZEN_NAMES), null);
    Checkpoint checkpoint = ServerOptimizer.createInitial(createModel(FROZEN_NAMES));
    var step = new ServerOptimizer.Step(new int[] {3, -3, 1, -7, -2}, 5, 1, 1, 4);
    for (int round = 1; round <= 2; round++) {
      checkpoint = new ServerOptimizer(1).applyStep(checkpoint.optimizerState(), step);
    }

    assertThat(checkpoint.weights().values()).isEqualTo(new float[] {-0f, 0.1f, 3, 1e-5f, -2});
    assertThat(checkpoint.weights().metadata()).containsEntry("frozen_tensors", FROZEN_NAMES);
  }

  @Test
  void updateOmitsATrainersChangeToFrozenValues() throws IOException {
    float[] trained = {5, 5, 1.5f, 900, 2};

    FloatTensors model = createModel(FROZEN_NAMES);
    new WeightDifference(model, FloatSource.wrap(model.values()))
        .subtractModel(FloatSource.wrap(trained), FloatSink.wrap(trained));

    assertThat(trained).containsExactly(0, 0, 0.5f, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "layer1.bn.running_var",
        "running_mean",
        "bn/moving_variance:0",
        "bn._variance",
        "batch_stats.BatchNorm_0.var"
      })
  void refusesAPlainFileWithARunningStatistic(String name) {
    var model = new FloatTensors(TensorLayout.ofVector(name, 1), new float[1], Map.of());

    assertThatThrownBy(() -> ModelDescription.requirePublishable(model, null))
        .hasMessageContaining('"' + name + "\" is a running statistic");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ["body"]                                       | is a running statistic
          ["body", "head", "norm.running_var", "output"] | names every tensor
          ["norm.running_var", "bias"]                   | names "bias"
          body,head                                      | not a JSON array
          [1]                                            | not a JSON array
          """)
  void refusesAnInvalidList(String frozenNames, String expectedMessage) {
    assertThatThrownBy(() -> ModelDescription.requirePublishable(createModel(frozenNames), null))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void siteRejectsAnInvalidListBeforeTraining(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("model");
    try (OutputStream output = Files.newOutputStream(file)) {
      Safetensors.writeFloats(output, createModel("[\"bias\"]"));
    }

    assertThatThrownBy(() -> TrainingCopy.read(file, 5)).hasMessageContaining("names \"bias\"");
  }
}
