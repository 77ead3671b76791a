package org.nareva.model.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.nareva.model.evaluation.Evaluation.CalibrationBin;
import org.nareva.records.synthetic.SyntheticRecords;

class EvaluationTest {
  @Test
  void aucEqualsPairwiseCountWithTies() {
    Random random = new Random(1);
    double[] positives = random.ints(70, -3, 6).asDoubleStream().sorted().toArray();
    double[] negatives = random.ints(90, -5, 4).asDoubleStream().sorted().toArray();
    double winCount = 0;
    for (double positive : positives) {
      for (double negative : negatives) {
        winCount += (Math.signum(positive - negative) + 1) / 2;
      }
    }
    assertThat(Evaluation.summarizeLogits(positives, negatives).auc())
        .isEqualTo(winCount / (70 * 90));
  }

  @Test
  void brierScoreIsTheMeanSquaredError() {
    double logit = Math.log(3);
    Evaluation.Report report =
        Evaluation.summarizeLogits(new double[] {logit}, new double[] {-logit, 0, logit});

    assertThat(report.meanPrediction()).isCloseTo(2.25 / 4, within(1e-12));
    assertThat(report.brierScore()).isCloseTo((1 + 1 + 4 + 9) / 64.0, within(1e-12));
    assertThat(report.constantBrierScore()).isEqualTo(0.25 * 0.75);
  }

  /** With two distinct logits, the line passes through both groups' observed log-odds. */
  @Test
  void calibrationLineHasTheClosedFormOfTwoGroups() {
    double[] positives = {-3, -2.5, -2.5, -2.5};
    double[] negatives = {-3, -3, -3, -3, -2.5};

    CalibrationLine line = CalibrationLine.fitLine(positives, negatives).orElseThrow();

    assertThat(line.slope()).isCloseTo(2 * Math.log(12), within(1e-6));
    assertThat(line.intercept() - 3 * line.slope()).isCloseTo(Math.log(0.25), within(1e-6));
    assertThat(line.slopeMargin()).isCloseTo(1.96 * 2 * Math.sqrt(2.25 + 1.0 / 3), within(1e-2));
    assertThat(CalibrationLine.fitLine(new double[] {1}, new double[] {1, 1})).isEmpty();
    assertThat(CalibrationLine.fitLine(new double[] {1, 2}, new double[] {0, 1})).isEmpty();
  }

  /** Unit Gaussians whose means differ by 1 have an AUC of 0.7602, and a calibration slope of 1. */
  @Test
  void intervalsCoverTheTrueValues() {
    var random = new Random(1);
    int aucCount = 0;
    int slopeCount = 0;
    for (int trial = 0; trial < 1000; trial++) {
      double[] positives =
          DoubleStream.generate(() -> 1 + random.nextGaussian()).limit(60).sorted().toArray();
      double[] negatives =
          DoubleStream.generate(random::nextGaussian).limit(300).sorted().toArray();
      Evaluation.Report report = Evaluation.summarizeLogits(positives, negatives);
      CalibrationLine line = Objects.requireNonNull(report.calibrationLine());
      aucCount += Math.abs(report.auc() - 0.7602) <= report.aucMargin() ? 1 : 0;
      slopeCount += Math.abs(line.slope() - 1) <= line.slopeMargin() ? 1 : 0;
    }

    assertThat(aucCount).isBetween(925, 975);
    assertThat(slopeCount).isBetween(925, 975);
  }

  @Test
  void aucIsUndefinedForOneClass() {
    assertThat(Evaluation.summarizeLogits(new double[] {1}, new double[0]).auc()).isNaN();
  }

  @Test
  void reportsCalibrationAndLoss() {
    Evaluation.Report report =
        Evaluation.summarizeLogits(new double[] {0, 1000}, new double[] {0, 0, 0});
    assertThat(report.calibration())
        .containsExactly(
            new CalibrationBin(0.5, 0.6, 4, 0.5, 0.25), new CalibrationBin(0.9, 1, 1, 1, 1));
    assertThat(report.logLoss()).isCloseTo(0.8 * Math.log(2), within(1e-12));
  }

  @Test
  void predictsEachRecordInOrder() throws IOException {
    List<Long> positions = new ArrayList<>();
    float[] weights = {(float) Math.log(3) / 4};
    new SyntheticRecords(0, 0, 3, 1)
        .forEach(
            record -> {
              positions.add(record.getPosition());
              assertThat(record.computeProbability(weights)).isCloseTo(0.75, within(1e-6));
            });
    assertThat(positions).containsExactly(0L, 1L, 2L);
  }
}
