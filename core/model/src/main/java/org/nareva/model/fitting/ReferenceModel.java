package org.nareva.model.fitting;

import java.io.IOException;
import java.util.Objects;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.records.EncodedRecord;
import org.nareva.records.RecordSource;

/**
 * A textbook logistic regression without privacy, to compare a federation with: standardized
 * numbers, an indicator for each present number and each code, and an L2 penalty. It shares neither
 * the product's features of numbers nor its prior.
 */
public final class ReferenceModel {
  /** The largest is the default of scikit-learn. Tables with many rare codes need a smaller one. */
  private static final double[] PRIOR_DEVIATIONS = {0.1, 0.3, 1};

  private final int dimension;
  private final double[] counts;
  private final double[] means;
  private final double[] squareSums;

  private ReferenceModel(int dimension, int columnCount) {
    this.dimension = dimension;
    counts = new double[columnCount];
    means = new double[columnCount];
    squareSums = new double[columnCount];
  }

  /**
   * Fits {@code training} under each penalty, and returns the best result on {@code heldOut}. Both
   * are raw records with {@code columnCount} numeric columns.
   */
  public static Evaluation.Report evaluate(
      RecordSource training, RecordSource heldOut, int columnCount) throws IOException {
    var model = new ReferenceModel(training.getDimension(), columnCount);
    training.forEach(model::addNumbers);
    int weightCount = model.dimension + 2 * columnCount;
    Evaluation.Report best = null;
    for (double deviation : PRIOR_DEVIATIONS) {
      float[] weights =
          FineTuning.fitWeights(
              new float[weightCount],
              training.transformRecords(weightCount, model::standardizeRecord),
              deviation);
      Evaluation.Report report =
          Evaluation.createReport(
              weights, heldOut.transformRecords(weightCount, model::standardizeRecord));
      best = best == null || report.auc() > best.auc() ? report : best;
    }
    return Objects.requireNonNull(best);
  }

  /** Welford's update. */
  private void addNumbers(EncodedRecord record) {
    for (int feature = 0; feature < record.getFeatureCount(); feature++) {
      int rank = record.getIndex(feature) - dimension;
      if (rank >= 0) {
        double difference = record.getValue(feature) - means[rank];
        means[rank] += difference / ++counts[rank];
        squareSums[rank] += difference * (record.getValue(feature) - means[rank]);
      }
    }
  }

  private void standardizeRecord(EncodedRecord raw, EncodedRecord target) {
    target.copyHeader(raw);
    for (int feature = 0; feature < raw.getFeatureCount(); feature++) {
      int index = raw.getIndex(feature);
      int rank = index - dimension;
      if (rank < 0) {
        target.addIndexedFeature(index, raw.getValue(feature));
      } else if (squareSums[rank] > 0) {
        double deviation = Math.sqrt(squareSums[rank] / counts[rank]);
        target.addIndexedFeature(
            index, (float) ((raw.getValue(feature) - means[rank]) / deviation));
        target.addIndexedFeature(index + counts.length, 1);
      }
    }
  }
}
