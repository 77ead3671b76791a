package org.nareva.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrainingCopyTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 63, 64, 65, 10_000, 140_000})
  void keepsZerosAndEightSignificantBits(int dimension) throws IOException {
    float[] weights = createSparseWeights(dimension);
    float[] decoded = read(encode(weights), dimension);
    for (int index = 0; index < dimension; index++) {
      assertThat(decoded[index]).isCloseTo(weights[index], within(Math.abs(weights[index]) / 256));
    }
  }

  @Test
  void largestWeightStaysFinite() throws IOException {
    assertThat(read(encode(new float[] {-Float.MAX_VALUE, 0}), 2)[0]).isFinite().isNegative();
  }

  @Test
  void denseAndSuppliedModelsAreDownloadedAsPublished() throws IOException {
    float[] dense = {0.1f, 0.2f, 0};
    assertThat(TrainingCopy.encode(ModelFile.createTensors(dense))).isEmpty();
    assertThat(
            TrainingCopy.encode(
                new FloatTensors(TensorLayout.ofVector("bias", 3), new float[3], Map.of())))
        .isEmpty();
    Path file = directory.resolve("dense");
    try (OutputStream output = Files.newOutputStream(file)) {
      ModelFile.write(output, dense);
    }
    assertThat(TrainingCopy.read(file, 3).values()).isEqualTo(dense);
  }

  @Test
  void damagedFileIsRejectedOrHasTheExpectedDimension() throws IOException {
    byte[] valid = encode(createSparseWeights(70));
    for (int length = 0; length < valid.length + 9; length++) {
      byte[] resized = Arrays.copyOf(valid, length);
      if (length != valid.length) {
        assertThatExceptionOfType(InvalidTensorFileException.class)
            .isThrownBy(() -> read(resized, 70));
      }
    }
    Random random = new Random(2);
    for (int trial = 0; trial < 500; trial++) {
      byte[] damaged = valid.clone();
      for (int flip = 0; flip < 2; flip++) {
        damaged[random.nextInt(28)] ^= (byte) (1 << random.nextInt(8));
      }
      try {
        assertThat(read(damaged, 70)).hasSize(70);
      } catch (InvalidTensorFileException rejected) {
        assertThat(rejected).message().isNotBlank();
      }
    }
  }

  private static float[] createSparseWeights(int dimension) {
    Random random = new Random(dimension);
    float[] weights = new float[dimension];
    for (int index = 2; index < dimension; index += 3) {
      weights[index] = (float) Math.scalb(random.nextGaussian(), random.nextInt(-30, 30));
    }
    return weights;
  }

  private static byte[] encode(float[] weights) throws IOException {
    return TrainingCopy.encode(ModelFile.createTensors(weights)).orElseThrow();
  }

  private float[] read(byte[] content, int dimension) throws IOException {
    float[] staleWeights = new float[dimension];
    Arrays.fill(staleWeights, 7);
    return TrainingCopy.read(Files.write(directory.resolve("copy"), content), staleWeights)
        .values();
  }
}
