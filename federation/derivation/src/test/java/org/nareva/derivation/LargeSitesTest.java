package org.nareva.derivation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.FederationFile;
import org.nareva.config.Settings;
import org.nareva.masking.Segment;
import org.nareva.model.Checkpoint;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.model.patient.PatientTrainer;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;
import org.nareva.privacy.Rotation;
import org.nareva.privacy.SizeClasses;
import org.nareva.privacy.SumBounds;
import org.nareva.records.CsvRecords;
import org.nareva.records.EncodedRecords;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.IntSource;

/** Under the patient unit, each record has equal weight among 1,400 sites of unequal size. */
class LargeSitesTest {
  private static final int DIMENSION = 1000;
  private static final int SITE_COUNT = 1400;
  private static final int LARGE_SITE_COUNT = 14;
  private static final int ROUND_COUNT = 20;

  @TempDir Path directory;

  @Test
  void evaluationAndMeanRiskCountEachRecordOfALargeSite() throws IOException {
    Settings settings =
        loadSettings(
            """
            [records]
            patient_id = "id"
            label = "y"
            categorical = ["ward"]
            evaluation.held_out_fraction = 0.5
            """);
    Checkpoint checkpoint = settings.createBuiltInModel();
    var random = new Random(1);
    try (EncodedRecords small = encodeRecords(settings, 20_000, /* positiveInterval= */ 10);
        EncodedRecords large = encodeRecords(settings, 400_000, /* positiveInterval= */ 4)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        Optional<byte[]> copy = TrainingCopy.encode(checkpoint);
        Calibration calibration = selectCalibration(settings);
        FloatTensors model =
            copy.isEmpty()
                ? checkpoint.weights()
                : TrainingCopy.read(Files.write(directory.resolve("copy"), copy.get()), DIMENSION);
        long[] total =
            new PatientTrainer(small, settings.records())
                .computeSum(model)
                .roundValues(calibration, 0);
        long[] largeSum =
            new PatientTrainer(large, settings.records())
                .computeSum(model)
                .roundValues(calibration, 0);
        Arrays.setAll(
            total,
            index ->
                (SITE_COUNT - LARGE_SITE_COUNT) * total[index]
                    + LARGE_SITE_COUNT * largeSum[index]);
        double deviation = calibration.getStandardDeviation(SITE_COUNT);
        int[] aggregate =
            Arrays.stream(total)
                .mapToDouble(value -> (double) value / calibration.quantizationStep())
                .mapToInt(value -> (int) Math.rint(random.nextGaussian(value, deviation)))
                .toArray();
        checkpoint =
            ServerStep.createUnweighted(
                    settings, calibration, aggregate, SITE_COUNT, ROUND_COUNT - 1 - round)
                .apply(checkpoint.optimizerState());
      }
    }

    PrivateEvaluation.Group overall =
        PrivateEvaluation.find(checkpoint.weights().metadata()).orElseThrow().groups().getFirst();
    double smallCount = 20_000.0 * (SITE_COUNT - LARGE_SITE_COUNT);
    double largeCount = 400_000.0 * LARGE_SITE_COUNT;
    float expectedRate = (float) ((smallCount / 10 + largeCount / 4) / (smallCount + largeCount));
    assertThat((double) overall.recordCount())
        .isCloseTo((smallCount + largeCount) / 2, withinPercentage(2));
    assertThat(Objects.requireNonNull(overall.observedRate()).value())
        .isCloseTo(expectedRate, within(0.005f));
    assertThat(Objects.requireNonNull(overall.meanPrediction()).value())
        .isCloseTo(expectedRate, within(0.005f));
  }

  /** Both steps get a total whose one value, without the rotation, exceeds 32 bits. */
  @ParameterizedTest
  @CsvSource({"0, 400000", "2000000, 2000000"})
  void ownTrainersSumOfAlignedPatientsKeepsItsWeight(int size, int patientCount)
      throws IOException {
    Settings settings = loadSettings("optimizer = 'averaging'\nserver_rate = 1\nclip_norm = 1");
    int[] sizes = new int[SITE_COUNT];
    Arrays.fill(sizes, size);
    Calibration calibration =
        settings.computeCalibration(DIMENSION, SizeClasses.create(sizes), SITE_COUNT);
    double[] sum = new double[Release.getLength(DIMENSION)];
    sum[7] = patientCount;
    var rotation = new Rotation(sum.length);
    rotation.rotateSpan(rotation.findSpan(0), sum, 0);
    var bounds = new SumBounds(calibration, size, 1, (double) patientCount * patientCount);
    int[] aggregate =
        Arrays.stream(sum)
            .mapToInt(
                value ->
                    (int) (SITE_COUNT * bounds.roundValue(value) / calibration.quantizationStep()))
            .toArray();

    float[] weights =
        ServerStep.createUnweighted(settings, calibration, aggregate, SITE_COUNT, 5)
            .apply(settings.createBuiltInModel().optimizerState())
            .weights()
            .values();

    assertThat(patientCount * (double) SITE_COUNT / calibration.getUnit())
        .isGreaterThan(Integer.MAX_VALUE);
    assertThat((double) weights[7]).isCloseTo(patientCount, withinPercentage(0.01));
    float[] streamed = new float[1];
    new RotatedTotal(IntSource.wrap(aggregate))
        .restoreSegment(new Segment(0, 0, DIMENSION), calibration.getUnit() / SITE_COUNT)
        .read(7, streamed, 0, 1);
    assertThat((double) streamed[0]).isCloseTo(patientCount, withinPercentage(0.01));
  }

  /** Its sum is 50 times that of a site of 20,000, once the model predicts their mean risk. */
  @Test
  void builtInTrainersUndeclaredSiteOfAMillionPatientsIsNotProjected() throws IOException {
    Settings settings =
        loadSettings("[records]\npatient_id = 'id'\nlabel = 'y'\ncategorical = ['ward']\n");
    Calibration calibration = selectCalibration(settings);
    double[] sum = new double[Release.getLength(DIMENSION)];
    try (EncodedRecords records = encodeRecords(settings, 20_000, /* positiveInterval= */ 4)) {
      var trainer = new PatientTrainer(records, settings.records());
      Checkpoint initial = settings.createBuiltInModel();
      int[] aggregate =
          Arrays.stream(trainer.computeSum(initial.weights()).rotateValues(calibration))
              .mapToInt(value -> (int) (SITE_COUNT * value / calibration.getUnit()))
              .toArray();
      Checkpoint next =
          ServerStep.createUnweighted(settings, calibration, aggregate, SITE_COUNT, 5)
              .apply(initial.optimizerState());
      trainer.computeSum(next.weights()).addTo(sum);
    }
    double squaredNorm = SumBounds.sumSquares(sum, 0, sum.length);

    assertThat(squaredNorm).isPositive();
    assertThat(new SumBounds(calibration, 0, 50, squaredNorm).isProjected()).isFalse();
  }

  @Test
  void eachSegmentIsRestoredAsInTheWholeTotal() throws IOException {
    int[] aggregate = new Random(1).ints(2 * Segment.LENGTH + 4096, -1000, 1000).toArray();
    var total = new RotatedTotal(IntSource.wrap(aggregate));
    float[] streamed = new float[aggregate.length];

    for (Segment segment : Segment.split(aggregate.length)) {
      total
          .restoreSegment(segment, 1)
          .read(segment.start(), streamed, segment.start(), segment.length());
    }

    int[] whole = total.restoreAll().values();
    assertThat(
            IntStream.range(0, whole.length).filter(i -> Math.abs(whole[i] - streamed[i]) > 0.501))
        .isEmpty();
  }

  private static Calibration selectCalibration(Settings settings) {
    return settings.computeCalibration(
        DIMENSION,
        SizeClasses.createUndeclared(SITE_COUNT),
        Calibration.computeFloor(settings.minSites(), settings.floorFraction(), SITE_COUNT));
  }

  /** {@code extraLines} continue the table [model]. */
  private Settings loadSettings(String extraLines) throws IOException {
    String text =
        """
        name = "test"
        privacy = { unit = "patient", planned_rounds = %d }
        regions = [{ id = "north", sites = 8 }]
        [model]
        dimension = %d
        %s"""
            .formatted(ROUND_COUNT, DIMENSION, extraLines);
    return FederationFile.load(Files.writeString(directory.resolve("f.toml"), text)).settings();
  }

  private EncodedRecords encodeRecords(Settings settings, int recordCount, int positiveInterval)
      throws IOException {
    var text = new StringBuilder("id,ward,y\n");
    for (int id = 0; id < recordCount; id++) {
      text.append(id)
          .append(",w")
          .append(id % 3)
          .append(id % positiveInterval == 0 ? ",1\n" : ",0\n");
    }
    Path file = Files.writeString(directory.resolve(recordCount + ".csv"), text);
    return EncodedRecords.encodeFile(
        new CsvRecords(
            file, Objects.requireNonNull(settings.records()), settings.createTrainingMap()),
        directory,
        /* groupedByPatient= */ true);
  }
}
