package org.nareva.model.copies;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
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
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.hospital.CalibratedOptimizer;
import org.nareva.model.hospital.InterceptQuery;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.TensorLayout;

class TrainingCopyTest {
  private static final int EXACT_COUNT_OFFSET = 32;

  /** Of each weight of {@link #createNoisedCheckpoint}, before thresholding. */
  private static final double NOISE_DEVIATION = 0.02;

  @TempDir Path directory;

  /** Published records hold these hashes, so a different hash needs a new format. */
  @ParameterizedTest
  @CsvSource({"true, 31b9f120ed514b1d", "false, 795405e620c77c0a"})
  void defaultModelHasFixedBytesAndBoundedError(boolean isCalibrated, String expectedHashPrefix)
      throws Exception {
    Checkpoint checkpoint = createNoisedCheckpoint(ModelFile.DEFAULT_DIMENSION, isCalibrated);
    float[] weights = checkpoint.weights().values();
    byte[] copy = TrainingCopy.encode(checkpoint).orElseThrow();
    float[] decoded = readWeights(copy, weights.length);

    assertThat(copy.length).isLessThan(850_000);
    assertThat(decoded[0]).isNotZero().isEqualTo(weights[0]);
    assertThat(decoded[1]).isGreaterThan(1).isEqualTo(weights[1]);
    double maxError =
        IntStream.range(0, weights.length)
            .mapToDouble(index -> Math.abs(decoded[index] - weights[index]))
            .max()
            .orElseThrow();
    assertThat(maxError / NOISE_DEVIATION).isBetween(0.24, 0.2501);
    assertThat(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(copy)))
        .startsWith(expectedHashPrefix);
  }

  @Test
  void numericColumnWeightsAreExact() throws IOException {
    int dimension = 600_001;
    List<String> columns = IntStream.range(0, 30).mapToObj(index -> "lab" + index).toList();
    var schema =
        new RecordSchema(
            "label",
            List.of("1"),
            List.of("0"),
            List.of(),
            columns,
            List.of(),
            Map.of(),
            2,
            null,
            null);
    Checkpoint checkpoint =
        createNoisedCheckpoint(dimension, /* isCalibrated= */ false)
            .withDescription(new ModelDescription("test", ModelDescription.Privacy.NOISED, schema));
    float[] weights = checkpoint.weights().values();
    float[] decoded = readWeights(TrainingCopy.encode(checkpoint).orElseThrow(), dimension);

    assertThat(Arrays.mismatch(decoded, weights)).isPositive();
    assertThat(schema.computeNumericIndices(dimension))
        .anyMatch(index -> weights[index] != 0)
        .allMatch(index -> decoded[index] == weights[index]);
  }

  @ParameterizedTest
  @ValueSource(ints = {63, 64, 65_535, 65_536, 65_537, 524_288})
  void smallModelIsLossless(int dimension) throws IOException {
    assertLossless(createNoisedCheckpoint(dimension, /* isCalibrated= */ true));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 600_001})
  void sparseSuppliedModelIsLossless(int dimension) throws IOException {
    assertLossless(createSuppliedCheckpoint(createSparseWeights(dimension)));
  }

  @Test
  void denseModelsAndOtherLayoutsAreDownloadedAsPublished() throws IOException {
    float[] dense = {0.1f, 0.2f, 0};
    assertThat(TrainingCopy.encode(createSuppliedCheckpoint(dense))).isEmpty();
    var ownModel = new FloatTensors(TensorLayout.ofVector("bias", 3), new float[3], Map.of());
    assertThat(TrainingCopy.encode(ServerOptimizer.createInitial(ownModel))).isEmpty();
    Path file = directory.resolve("dense");
    try (OutputStream output = Files.newOutputStream(file)) {
      ModelFile.write(output, dense);
    }
    assertThat(TrainingCopy.read(file, 3).values()).isEqualTo(dense);
  }

  @Test
  void format1HasABitmapAndFiniteBfloat16Values() throws IOException {
    float[] weights = {0, 1.001f, -0f, 0, -Float.MAX_VALUE};
    byte[] expected =
        HexFormat.of().parseHex("4e41524556414331" + "05000000" + "1200000000000000" + "803f7fff");

    assertThat(TrainingCopy.encodeFormat1(ModelFile.createTensors(weights)).orElseThrow())
        .isEqualTo(expected);
    assertThat(readWeights(expected, 5)).containsExactly(0, 1, 0, 0, -0x1.fep127f);
  }

  @Test
  void modelWithAQueryHasNoFormat1Copy() throws IOException {
    assertThat(TrainingCopy.encodeFormat1(CalibratedOptimizer.createInitial(8).weights()))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void corruptFileIsRejectedOrHasTheExpectedDimension(boolean isFormat1) throws IOException {
    Checkpoint checkpoint = createSuppliedCheckpoint(createSparseWeights(71));
    byte[] valid =
        (isFormat1
                ? TrainingCopy.encodeFormat1(checkpoint.weights())
                : TrainingCopy.encode(checkpoint))
            .orElseThrow();
    for (int length = 0; length < valid.length + 9; length++) {
      if (length != valid.length) {
        assertRejected(Arrays.copyOf(valid, length), 71);
      }
    }
    assertRejected(valid, 72);
    Random random = new Random(2);
    for (int trial = 0; trial < 2000; trial++) {
      byte[] corrupt = valid.clone();
      for (int flip = 0; flip < 2; flip++) {
        corrupt[random.nextInt(valid.length)] ^= (byte) (1 << random.nextInt(8));
      }
      try {
        assertThat(readWeights(corrupt, 71)).hasSize(71);
      } catch (InvalidTensorFileException rejected) {
        assertThat(rejected).message().isNotBlank();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 2, 1 << 30, Integer.MAX_VALUE})
  void wrongExactValueCountIsRejected(int exactCount) throws IOException {
    byte[] copy = TrainingCopy.encode(ServerOptimizer.createInitial(100)).orElseThrow();
    ByteBuffer.wrap(copy).order(ByteOrder.LITTLE_ENDIAN).putInt(EXACT_COUNT_OFFSET, exactCount);
    assertRejected(copy, 100);
  }

  @Test
  void streamMustInflateToExactlyOneCodeForEachWeight() throws IOException {
    int dimension = 100_000;
    assertThat(readWeights(createZeroCopy(dimension, dimension / 2), dimension))
        .isEqualTo(new float[dimension]);
    for (int inflatedSize : new int[] {dimension / 2 - 1, dimension / 2 + 1, 20_000_000}) {
      assertRejected(createZeroCopy(dimension, inflatedSize), dimension);
    }
  }

  private static byte[] createZeroCopy(int dimension, int inflatedSize) throws IOException {
    var output = new ByteArrayOutputStream();
    byte[] valid = TrainingCopy.encode(ServerOptimizer.createInitial(dimension)).orElseThrow();
    output.write(valid, 0, EXACT_COUNT_OFFSET);
    output.write(new byte[Integer.BYTES]);
    output.write(HuffmanEncoder.encodeBytes(new byte[inflatedSize]));
    return output.toByteArray();
  }

  private static Checkpoint createNoisedCheckpoint(int dimension, boolean isCalibrated)
      throws IOException {
    var random = new Random(1); // Its algorithm is specified, so the hashes hold on every JDK.
    int[] aggregate = new int[dimension];
    Arrays.setAll(aggregate, _ -> (int) Math.round(1000 * random.nextGaussian()));
    aggregate[0] = 1700;
    aggregate[1] = 100_100;
    var step = new ServerOptimizer.Step(aggregate, dimension, 1e-3, 100, 1000);
    return isCalibrated
        ? new CalibratedOptimizer(dimension, 2, 0.3, 10, null)
            .applyStep(
                createStateWithFeatureShare(dimension),
                step,
                new CalibratedOptimizer.Turnout(100, 9))
        : new ServerOptimizer(2)
            .applyStep(ServerOptimizer.createInitial(dimension).optimizerState(), step);
  }

  /** Returns the initial state with a query that leaves the whole clip norm to the features. */
  private static FloatTensors createStateWithFeatureShare(int dimension) {
    FloatTensors state = CalibratedOptimizer.createInitial(dimension).optimizerState();
    Map<String, String> metadata = new HashMap<>(state.metadata());
    metadata.putAll(new InterceptQuery(1e-9, 1).toMetadata());
    return new FloatTensors(state.layout(), state.values(), metadata);
  }

  private static Checkpoint createSuppliedCheckpoint(float[] weights) {
    return ServerOptimizer.createInitial(ModelFile.createTensors(weights));
  }

  private static float[] createSparseWeights(int dimension) {
    Random random = new Random(dimension);
    float[] weights = new float[dimension];
    for (int index = 2; index < dimension; index += 3) {
      weights[index] = (float) Math.scalb(random.nextGaussian(), random.nextInt(-30, 30));
    }
    return weights;
  }

  private void assertLossless(Checkpoint checkpoint) throws IOException {
    float[] weights = checkpoint.weights().values();
    float[] decoded = readWeights(TrainingCopy.encode(checkpoint).orElseThrow(), weights.length);
    assertThat(IntStream.range(0, weights.length).filter(index -> decoded[index] != weights[index]))
        .isEmpty();
  }

  private void assertRejected(byte[] content, int dimension) {
    assertThatExceptionOfType(InvalidTensorFileException.class)
        .isThrownBy(() -> readWeights(content, dimension));
  }

  private float[] readWeights(byte[] content, int dimension) throws IOException {
    float[] staleWeights = new float[dimension];
    Arrays.fill(staleWeights, 7);
    return TrainingCopy.read(Files.write(directory.resolve("copy"), content), staleWeights)
        .values();
  }
}
