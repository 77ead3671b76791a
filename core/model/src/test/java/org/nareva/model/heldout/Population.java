package org.nareva.model.heldout;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.nareva.records.EncodedRecord;

/** Generated patients, whose records have the scores of a candidate and of a baseline. */
enum Population {
  TYPICAL(1, 0.11),
  RARE_OUTCOME(1, 0.01),
  COMMON_OUTCOME(1, 0.1),
  SKEWED_SCORES(1, 0.05),
  CONCENTRATED_SCORES(1, 0.11),
  DISCRETE_SCORES(1, 0.11),
  NEARLY_SEPARABLE(1, 0.2),
  UNRELATED_MODELS(1, 0.11),
  /** As in Diabetes 130: 1.4 records a patient, and frequent patients have the highest risk. */
  REPEAT_PATIENTS(3, 0.11),
  /** Every patient has three equal records. */
  DUPLICATED_RECORDS(3, 0.11),
  /** Half of the records are of patients with 24, and only those are ranked well. */
  FREQUENT_PATIENTS(3, 0.11),
  /** The same with 500 records, far more than the count of omitted records can measure. */
  VERY_FREQUENT_PATIENTS(3, 0.11);

  record Row(boolean isPositive, double score, double baselineScore) {}

  final double recordLimit;
  final double expectedRate;

  Population(double recordLimit, double expectedRate) {
    this.recordLimit = recordLimit;
    this.expectedRate = expectedRate;
  }

  List<List<Row>> drawPatients(RandomGenerator random, int recordCount) {
    List<List<Row>> patients = new ArrayList<>();
    for (int count = 0; count < recordCount; count += patients.getLast().size()) {
      patients.add(drawPatient(random));
    }
    return patients;
  }

  /** Returns the sorted scores of the positive records, and those of the negative ones. */
  static double[][] splitScores(List<List<Row>> patients, ToDoubleFunction<Row> score) {
    List<Row> rows = patients.stream().flatMap(List::stream).toList();
    return new double[][] {
      rows.stream().filter(Row::isPositive).mapToDouble(score).sorted().toArray(),
      rows.stream().filter(row -> !row.isPositive()).mapToDouble(score).sorted().toArray()
    };
  }

  private List<Row> drawPatient(RandomGenerator random) {
    double gaussian = random.nextGaussian();
    return switch (this) {
      case TYPICAL, UNRELATED_MODELS -> List.of(drawRow(random, -2.25 + 0.65 * gaussian, 1));
      case RARE_OUTCOME -> List.of(drawRow(random, -5.3 + 1.2 * gaussian, 1));
      case COMMON_OUTCOME -> List.of(drawRow(random, 1 + gaussian, 0.5));
      case SKEWED_SCORES -> List.of(drawRow(random, -4 + 0.5 * Math.exp(gaussian), 1));
      case CONCENTRATED_SCORES -> List.of(drawRow(random, -2.25 + 0.65 * gaussian, 6));
      case DISCRETE_SCORES -> List.of(drawRow(random, -2.25 + 0.6 * Math.rint(gaussian), 1));
      case NEARLY_SEPARABLE -> List.of(drawRow(random, -6 + 6 * gaussian, 1));
      case DUPLICATED_RECORDS -> {
        Row row = drawRow(random, -2.25 + 0.65 * gaussian, 1);
        yield List.of(row, row, row);
      }
      case REPEAT_PATIENTS -> {
        int size = (int) (1 + 2.6 * (Math.pow(1 - random.nextDouble(), -0.22) - 1));
        List<Row> rows = new ArrayList<>();
        while (rows.size() < size) {
          double logit = -2.6 + 0.7 * Math.log(size) + 0.35 * (gaussian + random.nextGaussian());
          rows.add(drawRow(random, logit, 1));
        }
        yield rows;
      }
      case FREQUENT_PATIENTS, VERY_FREQUENT_PATIENTS -> {
        int maxSize = this == FREQUENT_PATIENTS ? 24 : 500;
        int size = random.nextInt(maxSize + 1) == 0 ? maxSize : 1;
        List<Row> rows = new ArrayList<>();
        while (rows.size() < size) {
          double score = -2.25 + random.nextGaussian();
          rows.add(new Row(drawLabel(random, size == 1 ? -2 : score), score, score));
        }
        yield rows;
      }
    };
  }

  /** The candidate has the calibration slope {@code slope}. */
  private Row drawRow(RandomGenerator random, double logit, double slope) {
    double score = -2 + (logit + 2) / slope;
    double baselineScore =
        this == UNRELATED_MODELS
            ? -2 + random.nextGaussian()
            : score + 0.3 / slope * random.nextGaussian();
    return new Row(drawLabel(random, logit), score, baselineScore);
  }

  private static boolean drawLabel(RandomGenerator random, double logit) {
    return random.nextDouble() < EncodedRecord.computeProbability(logit);
  }
}
