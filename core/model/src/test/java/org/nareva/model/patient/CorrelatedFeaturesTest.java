package org.nareva.model.patient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.model.Checkpoint;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Query;
import org.nareva.privacy.Release;
import org.nareva.privacy.SumRange;
import org.nareva.records.CompactRecords;
import org.nareva.records.CsvRecords;
import org.nareva.records.EncodedRecords;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.opentest4j.MultipleFailuresError;

/** Trains on a laboratory panel whose 25 cells are empty together. */
class CorrelatedFeaturesTest {
  private static final int SITE_COUNT = 64;
  private static final int RECORD_COUNT = 4000;
  private static final int POSITIVE_INTERVAL_WITH_PANEL = 20;
  private static final int POSITIVE_INTERVAL_WITHOUT_PANEL = 50;
  private static final List<String> COLUMNS =
      IntStream.range(0, 25).mapToObj(index -> "lab" + index).toList();
  private RecordSchema schema =
      RecordSchema.fromJson("y", null, null, null, COLUMNS, null, null, 3, "id", null);

  @TempDir Path directory;
  private int roundCount = 20;
  private int dimension = 65_536;

  @ParameterizedTest
  @ValueSource(ints = {2000, 200})
  void finalModelPredictsTheRiskWithAndWithoutThePanel(int panelCount) throws IOException {
    try (EncodedRecords records = encodeRecords(panelCount)) {
      float[] weights = trainModel(records, /* narrowRoundCount= */ 0);

      assertThat(computeMaxLogitError(records, weights)).isLessThan(0.2);
    }
  }

  @Test
  @ExpectedToFail(
      value = "the variance of two correlated categories that share a weight is underestimated",
      withExceptions = MultipleFailuresError.class)
  void finalModelPredictsTheRiskAlthoughTwoCategoriesOfThePanelCollide() throws IOException {
    dimension = 4000;
    try (EncodedRecords records = encodeRecords(2000)) {
      double error = computeMaxLogitError(records, trainModel(records, /* narrowRoundCount= */ 0));

      assertSoftly(softly -> softly.assertThat(error).isLessThan(0.2));
    }
  }

  @Test
  @ExpectedToFail(
      value = "without wide_sums, the step ignores correlations, and diverges",
      withExceptions = MultipleFailuresError.class)
  void rosterWithoutWideSumsPredictsTheRisk() throws IOException {
    try (EncodedRecords records = encodeRecords(2000)) {
      double error = computeMaxLogitError(records, trainModel(records, roundCount));

      assertSoftly(softly -> softly.assertThat(error).isLessThan(0.2));
    }
  }

  @Test
  void trustRadiusDoesNotLeaveManyIndependentCodesUndertrained() throws IOException {
    schema = RecordSchema.fromJson("y", null, null, null, null, List.of("dx"), null, 3, "id", null);
    var random = new Random(1);
    var text = new StringBuilder("id,y,dx\n");
    for (int id = 0; id < 10 * RECORD_COUNT; id++) {
      int[] codes = random.ints(15, 0, 3000).toArray();
      double logit = -2.5 + Arrays.stream(codes).mapToDouble(code -> 0.3 * (code % 3 - 1)).sum();
      text.append(id).append(random.nextDouble() * (1 + Math.exp(-logit)) < 1 ? ",1," : ",0,");
      Arrays.stream(codes).forEach(code -> text.append('C').append(code).append(';'));
      text.append('\n');
    }

    assertThat(computeNormRatio(text)).isBetween(0.9, 1.1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void trustRadiusDoesNotLeaveAWideTableUndertrained(int plannedRounds) throws IOException {
    roundCount = plannedRounds;

    assertThat(computeNormRatio(createWideTable())).isGreaterThan(0.9);
  }

  private CharSequence createWideTable() {
    List<String> columns = IntStream.range(0, 200).mapToObj(index -> "c" + index).toList();
    schema = RecordSchema.fromJson("y", null, null, columns, null, null, null, 3, "id", null);
    var random = new Random(1);
    var text = new StringBuilder("id," + String.join(",", columns) + ",y\n");
    for (int id = 0; id < 5 * RECORD_COUNT; id++) {
      int[] levels = random.ints(columns.size(), 0, 5).toArray();
      double logit = -2.5 + Arrays.stream(levels).mapToDouble(level -> 0.07 * (level - 2)).sum();
      text.append(id);
      Arrays.stream(levels).forEach(level -> text.append(",L").append(level));
      text.append(random.nextDouble() * (1 + Math.exp(-logit)) < 1 ? ",1\n" : ",0\n");
    }
    return text;
  }

  /** Returns the norm of the final weights with the trust radius, over that without it. */
  private double computeNormRatio(CharSequence text) throws IOException {
    try (EncodedRecords records = encodeText(text)) {
      return computeFeatureNorm(trainModel(records, /* narrowRoundCount= */ 0))
          / computeFeatureNorm(trainModel(records, roundCount));
    }
  }

  private static double computeFeatureNorm(float[] weights) {
    return Math.sqrt(
        IntStream.range(1, weights.length)
            .mapToDouble(index -> weights[index] * weights[index])
            .sum());
  }

  /** The hash is from release 0.4.2, whose run diverges. */
  @Test
  void rosterWithoutWideSumsKeepsItsStep() throws Exception {
    assertThat(computeStateHash(roundCount))
        .isEqualTo("147cff31855e403510ab211edc1100a781046ecd3f1f506b34035d4569d152a6");
  }

  /**
   * Saved versions are audited against this step, so another hash needs a new mechanism version.
   */
  @Test
  void stepIsReproducibleAfterARosterEnablesWideSums() throws Exception {
    assertThat(computeStateHash(3))
        .isEqualTo("8f818fabc2de962bce1d11a6f7ca86e347332c041aaf2f140dbb4269512ec56d");
  }

  private String computeStateHash(int narrowRoundCount) throws Exception {
    try (EncodedRecords records = encodeRecords(2000)) {
      var _ = trainModel(records, narrowRoundCount);
    }
    byte[] state = Files.readAllBytes(directory.resolve("state"));
    return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(state));
  }

  private static double computeMaxLogitError(EncodedRecords records, float[] weights)
      throws IOException {
    CompactRecords compact = records.toCompact();
    float[] weightsBySlot = new float[compact.indices().length];
    for (int slot = 0; slot < weightsBySlot.length; slot++) {
      weightsBySlot[slot] = weights[compact.indices()[slot]];
    }
    var errors = new DoubleSummaryStatistics();
    compact.forEachPatient(
        record -> {
          // A number has two features, and an empty cell one.
          boolean hasPanel = record.getFeatureCount() > COLUMNS.size();
          double expectedLogit = -Math.log(getPositiveInterval(hasPanel) - 1);
          errors.accept(Math.abs(record.computeLogit(weightsBySlot) - expectedLogit));
        },
        () -> {});
    return errors.getMax();
  }

  private static int getPositiveInterval(boolean hasPanel) {
    return hasPanel ? POSITIVE_INTERVAL_WITH_PANEL : POSITIVE_INTERVAL_WITHOUT_PANEL;
  }

  /** Saves the optimizer state in each round, and returns the final weights. */
  private float[] trainModel(EncodedRecords records, int narrowRoundCount) throws IOException {
    var random = new Random(1);
    Checkpoint checkpoint = ServerOptimizer.createInitial(dimension);
    FloatTensors state = checkpoint.optimizerState();
    for (int round = 1; round <= roundCount; round++) {
      Optional<byte[]> copy = round == 1 ? Optional.empty() : TrainingCopy.encode(checkpoint);
      Calibration calibration =
          Calibration.compute(
              copy.isEmpty() ? Query.PATIENT_STATISTICS : Query.PATIENT_GRADIENT,
              round <= narrowRoundCount ? SumRange.NARROW : SumRange.BUILT_IN_TRAINER,
              dimension,
              SITE_COUNT,
              SITE_COUNT,
              1L << 33);
      FloatTensors model =
          copy.isEmpty()
              ? checkpoint.weights()
              : TrainingCopy.read(Files.write(directory.resolve("copy"), copy.get()), dimension);
      double[] total = new double[Release.getLength(dimension)];
      new PatientTrainer(records, schema)
          .computeSum(model, calibration)
          .roundValues(
              calibration,
              (index, value) ->
                  total[index] += (double) SITE_COUNT * value / calibration.quantizationStep());
      double deviation = calibration.getStandardDeviation(SITE_COUNT);
      int[] aggregate =
          Arrays.stream(total)
              .mapToInt(value -> (int) Math.rint(value + deviation * random.nextGaussian()))
              .toArray();
      checkpoint =
          NesterovOptimizer.applyStep(
              state,
              aggregate,
              calibration,
              SITE_COUNT,
              roundCount - round,
              schema,
              /* mechanism= */ 4);
      try (OutputStream output = Files.newOutputStream(directory.resolve("state"))) {
        Safetensors.writeFloats(output, checkpoint.optimizerState());
      }
      state = Safetensors.readFloats(directory.resolve("state"));
    }
    return checkpoint.weights().values();
  }

  private EncodedRecords encodeRecords(int panelCount) throws IOException {
    var text = new StringBuilder("id,y," + String.join(",", COLUMNS) + "\n");
    for (int id = 0; id < RECORD_COUNT; id++) {
      boolean hasPanel = id < panelCount;
      text.append(id)
          .append(id % getPositiveInterval(hasPanel) == 0 ? ",1" : ",0")
          .append((hasPanel ? ",14" : ",").repeat(COLUMNS.size()))
          .append('\n');
    }
    return encodeText(text);
  }

  private EncodedRecords encodeText(CharSequence text) throws IOException {
    Path file = Files.writeString(directory.resolve("records.csv"), text);
    return EncodedRecords.encodeFile(
        new CsvRecords(file, schema, dimension), directory, /* groupedByPatient= */ true);
  }
}
