package org.nareva.derivation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.config.FederationFile;
import org.nareva.config.Settings;
import org.nareva.model.Checkpoint;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.model.patient.PatientTrainer;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;
import org.nareva.privacy.TrustedSum;
import org.nareva.records.CsvRecords;
import org.nareva.records.EncodedRecords;
import org.nareva.tensors.FloatTensors;
import org.opentest4j.MultipleFailuresError;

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
        long[] total = new long[Release.getLength(DIMENSION)];
        new PatientTrainer(small, settings.records())
            .computeSum(model)
            .roundValues(
                calibration,
                (index, value) -> total[index] += (SITE_COUNT - LARGE_SITE_COUNT) * value);
        new PatientTrainer(large, settings.records())
            .computeSum(model)
            .roundValues(calibration, (index, value) -> total[index] += LARGE_SITE_COUNT * value);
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

  @Test
  void ownTrainersLargestSumIsNeitherClampedNorProjected() throws IOException {
    assertThat(computeReleasedNorm(400_000)).isEqualTo(400_000);
  }

  /** Its sum is 50 times that of a site of 20,000, once the model predicts their mean risk. */
  @Test
  void builtInTrainersSiteOfAMillionPatientsKeepsItsWeight() throws IOException {
    Settings settings =
        loadSettings("[records]\npatient_id = 'id'\nlabel = 'y'\ncategorical = ['ward']\n");
    Calibration calibration = selectCalibration(settings);
    double[] sum = new double[Release.getLength(DIMENSION)];
    try (EncodedRecords records = encodeRecords(settings, 20_000, /* positiveInterval= */ 4)) {
      var trainer = new PatientTrainer(records, settings.records());
      Checkpoint initial = settings.createBuiltInModel();
      trainer.computeSum(initial.weights()).addTo(sum);
      int[] aggregate =
          Arrays.stream(sum)
              .mapToInt(value -> (int) (SITE_COUNT * value / calibration.getUnit()))
              .toArray();
      Checkpoint next =
          ServerStep.createUnweighted(settings, calibration, aggregate, SITE_COUNT, 5)
              .apply(initial.optimizerState());
      Arrays.fill(sum, 0);
      trainer.computeSum(next.weights()).addTo(sum);
    }
    int norm = (int) (50 * Math.sqrt(Arrays.stream(sum).map(value -> value * value).sum()));

    assertThat(computeReleasedNorm(norm)).isEqualTo(norm);
  }

  @Test
  @ExpectedToFail(
      value = "a site's share of the modulus holds only 400,000 clip norms",
      withExceptions = MultipleFailuresError.class)
  void ownTrainersSumOfTwoMillionAlignedPatientsKeepsItsWeight() throws IOException {
    double norm = computeReleasedNorm(2_000_000);

    assertSoftly(softly -> softly.assertThat(norm).isCloseTo(2_000_000, withinPercentage(1)));
  }

  /** Returns, in clip norms, what the statistics query keeps of a sum of identical patients. */
  private double computeReleasedNorm(int patientCount) throws IOException {
    Calibration calibration = selectCalibration(loadSettings(""));
    var kernels = new TrustedSum(calibration, 1, 1);
    float[] sum = {patientCount};
    int[] remainder = new int[1];
    int[] quotient = new int[1];
    kernels.splitChunk(sum, 1, kernels.computeSquaredNorm(sum, 1), remainder, quotient);
    return ((double) quotient[0] * calibration.quantizationStep() + remainder[0])
        / calibration.getGrid();
  }

  private static Calibration selectCalibration(Settings settings) {
    return settings.computeCalibration(
        DIMENSION,
        SITE_COUNT,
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
