package org.nareva.tensors;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.masking.Segment;
import org.nareva.tensors.TensorLayout.Tensor;

class WeightDifferenceTest {
  private static final int LENGTH = Segment.LENGTH + 1000;

  /** The second tensor stays in F32, as a norm layer does in mixed precision. */
  @ParameterizedTest
  @ValueSource(strings = {"F32", "F16", "BF16", "truncated BF16"})
  void keepsTheTrainedChangeAndDropsTheRoundingError(String precision) throws IOException {
    var random = new Random(1);
    float[] weights = new float[LENGTH + 1];
    float[] trained = new float[LENGTH + 1];
    for (int index = 0; index < LENGTH; index++) {
      weights[index] = random.nextFloat(1, 1.5f);
      trained[index] = roundValue(weights[index], precision);
    }
    trained[7] += 0.25f;
    weights[LENGTH] = 1.001f;
    trained[LENGTH] = Math.nextUp(weights[LENGTH]);
    var layout =
        new TensorLayout(List.of(new Tensor("a", List.of(LENGTH)), new Tensor("b", List.of())));

    new WeightDifference(TensorInfo.of(layout, Map.of()), FloatSource.wrap(weights))
        .subtractModel(FloatSource.wrap(trained), FloatSink.wrap(trained));

    float[] expected = new float[LENGTH + 1];
    expected[7] = 0.25f;
    expected[LENGTH] = Math.ulp(1f);
    assertThat(trained).isEqualTo(expected);
  }

  /** {@code value} is in [1, 2). */
  private static float roundValue(float value, String precision) {
    return (float)
        switch (precision) {
          case "F16" -> Math.rint(value * 1024) / 1024;
          case "BF16" -> Math.rint(value * 128) / 128;
          case "truncated BF16" -> Math.floor(value * 128) / 128;
          default -> value;
        };
  }
}
