package org.nareva.model.patient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.model.fitting.FineTuning;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Query;
import org.nareva.privacy.Release;
import org.nareva.privacy.SumRange;
import org.nareva.records.CsvRecords;
import org.nareva.records.EncodedRecord;
import org.nareva.records.EncodedRecords;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;

/** Trains on tables whose true log-odds are known. Every site has the same records. */
class NewtonOptimizerTest {
  private static final int DIMENSION = 1 << 17;
  private static final int SITE_COUNT = 16;

  private record Row(double logit, String cells) {}

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final List<Double> logits = new ArrayList<>();
  private Calibration calibration = createCalibration(1L << 33);
  private int recordsPerPatient = 1;
  private RecordSchema schema;
  private EncodedRecords records;

  @AfterEach
  void closeRecords() throws IOException {
    records.close();
  }

  @ParameterizedTest
  @CsvSource({"139, 4", "7.39, 0.06", "1.7e9, 3e6", "1.5e-10, 2e-11", "-2, 4"})
  void unitAndOffsetOfANumberDoNotMatter(double mean, double deviation) throws IOException {
    createNumbers(mean, deviation);

    assertThat(computeLogitError(trainModel(20))).isLessThan(0.08);
  }

  @Test
  void learnsAUShapedRiskAndAHeavyTail() throws IOException {
    createTable(
        List.of(),
        List.of("potassium", "cost"),
        List.of(),
        _ -> {
          double score = random.nextGaussian();
          double cost = Math.pow(random.nextDouble(), -1.25);
          return new Row(
              -3 + 0.3 * score * score + 0.3 * Math.log(cost), (4.2 + score / 2) + "," + cost);
        });

    assertThat(computeLogitError(trainModel(20))).isLessThan(0.1);
  }

  @Test
  void nearlySeparableTableIsNotUndertrained() throws IOException {
    createTable(
        List.of(),
        List.of("x"),
        List.of(),
        _ -> {
          double score = random.nextGaussian();
          return new Row(-10 + 8 * score, Double.toString(score));
        });

    FloatTensors model = trainModel(20).weights();

    // Far from the boundary no label determines the log-odds, so their error says nothing.
    Evaluation.Report report =
        Evaluation.createReport(
            model.values(), FeatureMap.fromModel(model, schema).convertSource(records));
    assertThat(Objects.requireNonNull(report.calibrationLine()).slope()).isBetween(0.9, 1.1);
  }

  /** The 25 cells of a laboratory panel are empty together. */
  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void predictsTheRiskWithAndWithoutAPanel(int panelInterval) throws IOException {
    createTable(
        List.of(),
        listColumns(25),
        List.of(),
        id ->
            id % panelInterval == 0
                ? new Row(-2, "14" + ",14".repeat(24))
                : new Row(-3, ",".repeat(24)));

    assertThat(computeLogitError(trainModel(20))).isLessThan(0.1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void shortPlanDoesNotLeaveAWideTableUndertrained(int roundCount) throws IOException {
    createTable(
        listColumns(60),
        List.of(),
        List.of(),
        _ -> {
          int[] levels = random.ints(60, 0, 3).toArray();
          return new Row(-2 + 0.15 * (Arrays.stream(levels).sum() - 60), joinCodes(levels, ","));
        });

    assertThat(computeLogitError(trainModel(roundCount))).isLessThan(0.3);
  }

  @Test
  void learnsMoreCodesThanTheBlockHas() throws IOException {
    createTable(
        List.of(),
        List.of(),
        List.of("codes"),
        _ -> {
          int[] codes = random.ints(8, 0, 600).distinct().toArray();
          return new Row(
              -2 + Arrays.stream(codes).mapToDouble(code -> 0.5 * (code % 3 - 1)).sum(),
              joinCodes(codes, ";"));
        });

    // A model without features has an error of 1.15.
    assertThat(computeLogitError(trainModel(20))).isLessThan(0.55);
  }

  @Test
  void everyTrainedVersionHasAnEvaluationAndTheFinalOneItsOwn() throws IOException {
    createNumbers(139, 4);
    Checkpoint checkpoint = ServerOptimizer.createInitial(DIMENSION);
    List<Long> laterStepCounts = new ArrayList<>();

    for (int remaining = 5; remaining >= 0; remaining--) {
      checkpoint = runRound(checkpoint, remaining);
      laterStepCounts.add(
          PrivateEvaluation.find(checkpoint.weights().metadata())
              .map(PrivateEvaluation::gradientRoundsSince)
              .orElse(-1L));
    }

    assertThat(laterStepCounts).containsExactly(-1L, -1L, 1L, 1L, 1L, 0L);
    assertThat(
            PrivateEvaluation.find(checkpoint.weights().metadata())
                .orElseThrow()
                .findMiscalibration())
        .isEmpty();
  }

  @Test
  void sitesAndServerUseTheRecordLimitOfTheMeasuredPatientSize() throws IOException {
    recordsPerPatient = 6;
    createNumbers(139, 4);

    PrivateEvaluation evaluation =
        PrivateEvaluation.find(trainModel(6).weights().metadata()).orElseThrow();

    long heldOutCount =
        IntStream.range(0, 30_000)
            .filter(id -> EvaluationSettings.DEFAULT.isHeldOut(Integer.toString(id / 6)))
            .count();
    assertThat(evaluation.recordLimit()).isBetween(10, 16);
    assertThat((double) evaluation.groups().getFirst().recordCount() / (SITE_COUNT * heldOutCount))
        .isCloseTo(1, within(0.1));
  }

  /** The first factor scales the intercept, and the second the other weights. */
  @ParameterizedTest
  @CsvSource({"0.6, 1", "1, 5"})
  void evaluationShowsTheMiscalibrationOfASuppliedModel(float interceptFactor, float slopeFactor)
      throws IOException {
    createNumbers(139, 4);
    FloatTensors model = trainModel(8).weights();
    for (int index = 0; index < DIMENSION; index++) {
      model.values()[index] *= index == 0 ? interceptFactor : slopeFactor;
    }

    Checkpoint next = runRound(ServerOptimizer.createInitial(model), 0);

    assertThat(next.weights().values()).isEqualTo(model.values());
    assertThat(PrivateEvaluation.find(next.weights().metadata()).orElseThrow().findMiscalibration())
        .isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void runStartsFromTheRisksOfAnEarlierModel(boolean hasKnots) throws IOException {
    createNumbers(10, 3);
    FloatTensors earlier =
        hasKnots
            ? trainModel(8).weights()
            : ModelFile.createTensors(
                FineTuning.fitWeights(
                    new float[DIMENSION],
                    FeatureMap.createLogarithmic(DIMENSION, schema).convertSource(records),
                    0.3));
    Checkpoint start = ServerOptimizer.createInitial(earlier);
    double earlierError = computeLogitError(start);

    Checkpoint next = runRound(start, 5);

    assertThat(FeatureEncoding.isAttached(next.weights())).isTrue();
    assertThat(computeLogitError(next)).isCloseTo(earlierError, within(0.06)).isLessThan(0.2);
  }

  @Test
  void noisyRunKeepsTheAccuracyOfItsInitialModel() throws IOException {
    double[] effects = random.doubles(100, -1, 1).toArray();
    createTable(
        List.of("code"),
        List.of(),
        List.of(),
        id -> new Row(-1 + effects[id % effects.length], "C" + id % effects.length));
    Checkpoint checkpoint = ServerOptimizer.createInitial(trainModel(8).weights());
    double initialError = computeLogitError(checkpoint);

    calibration = createCalibration(1L << 20);
    for (int remaining = 3; remaining >= 0; remaining--) {
      checkpoint = runRound(checkpoint, remaining);
    }

    assertThat(computeLogitError(checkpoint)).isLessThan(initialError + 0.1);
  }

  @Test
  void copyIsExactAndADamagedOneIsDecodedOrRefused() throws IOException {
    createNumbers(139, 4);
    FloatTensors model = trainModel(3).weights();
    Arrays.fill(model.values(), 1, FeatureMap.countCodeWeights(DIMENSION) + 1, 0);
    byte[] copy = TrainingCopy.encode(new Checkpoint(model, model)).orElseThrow();
    var trainer = new PatientTrainer(records, schema);
    assertThat(readCopy(copy).values()).containsExactly(model.values(), within(0f));
    int refusalCount = 0;

    for (int length = 8; length < copy.length; length++) {
      byte[] flipped = copy.clone();
      flipped[length] ^= (byte) 0x80;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(copy, length))) {
        try {
          refusalCount += trainer.acceptsModel(readCopy(damaged)) ? 0 : 1;
        } catch (InvalidTensorFileException _) {
          refusalCount++;
        }
      }
    }

    assertThat(refusalCount).isGreaterThan(copy.length);
  }

  private void createNumbers(double mean, double deviation) throws IOException {
    createTable(
        List.of(),
        List.of("x"),
        List.of(),
        _ -> {
          double score = random.nextGaussian();
          return new Row(-2 + 0.6 * score, Double.toString(mean + deviation * score));
        });
  }

  private void createTable(
      List<String> categorical,
      List<String> numeric,
      List<String> codeLists,
      Function<Integer, Row> generator)
      throws IOException {
    schema =
        RecordSchema.fromJson(
            "y",
            null,
            null,
            categorical,
            numeric,
            codeLists,
            null,
            4,
            "id",
            EvaluationSettings.DEFAULT);
    var text = new StringBuilder("id,y," + String.join(",", schema.listFeatureColumns()) + "\n");
    for (int id = 0; id < 30_000; id++) {
      Row row = generator.apply(id);
      logits.add(row.logit);
      boolean isPositive = random.nextDouble() < EncodedRecord.computeProbability(row.logit);
      text.append(id / recordsPerPatient)
          .append(isPositive ? ",1," : ",0,")
          .append(row.cells)
          .append('\n');
    }
    Path file = Files.writeString(directory.resolve("records.csv"), text);
    records =
        EncodedRecords.encodeFile(
            new CsvRecords(file, schema, FeatureMap.createRaw(DIMENSION, schema)),
            directory,
            /* groupedByPatient= */ true);
  }

  private static Calibration createCalibration(long allowance) {
    return Calibration.compute(
        Query.PATIENT_STATISTICS, SumRange.WIDE, DIMENSION, SITE_COUNT, SITE_COUNT, allowance);
  }

  private static List<String> listColumns(int count) {
    return IntStream.range(0, count).mapToObj(index -> "c" + index).toList();
  }

  private static String joinCodes(int[] codes, String separator) {
    return Arrays.stream(codes).mapToObj(code -> "C" + code).collect(Collectors.joining(separator));
  }

  private Checkpoint trainModel(int roundCount) throws IOException {
    Checkpoint checkpoint = ServerOptimizer.createInitial(DIMENSION);
    for (int remaining = roundCount - 1; remaining >= 0; remaining--) {
      checkpoint = runRound(checkpoint, remaining);
    }
    return checkpoint;
  }

  /** Passes the model and the state through their files. */
  private Checkpoint runRound(Checkpoint checkpoint, int remainingRounds) throws IOException {
    byte[] copy = TrainingCopy.encode(checkpoint).orElse(null);
    double[] total = new double[Release.getLength(DIMENSION)];
    new PatientTrainer(records, schema)
        .computeSum(copy == null ? checkpoint.weights() : readCopy(copy))
        .addTo(total);
    double deviation = calibration.getStandardDeviation(SITE_COUNT);
    int[] aggregate =
        Arrays.stream(total)
            .mapToInt(
                value ->
                    (int)
                        Math.rint(
                            random.nextGaussian(
                                SITE_COUNT * value / calibration.getUnit(), deviation)))
            .toArray();
    var state = new ByteArrayOutputStream();
    Safetensors.writeFloats(state, checkpoint.optimizerState());
    return NewtonOptimizer.applyStep(
        Safetensors.readFloats(new ByteArrayInputStream(state.toByteArray()), state.size()),
        aggregate,
        calibration.getUnit(),
        calibration,
        SITE_COUNT,
        remainingRounds,
        schema);
  }

  private FloatTensors readCopy(byte[] copy) throws IOException {
    return TrainingCopy.read(Files.write(directory.resolve("copy"), copy), DIMENSION);
  }

  /** Scores the file as {@code model predict} does, and returns the root mean square error. */
  private double computeLogitError(Checkpoint checkpoint) throws IOException {
    FloatTensors model = checkpoint.weights();
    double[] squareSum = {0};
    new CsvRecords(directory.resolve("records.csv"), schema, FeatureMap.fromModel(model, schema))
        .forEach(
            record -> {
              double error =
                  record.computeLogit(model.values()) - logits.get((int) record.getPosition() - 2);
              squareSum[0] += error * error;
            });
    return Math.sqrt(squareSum[0] / logits.size());
  }
}
