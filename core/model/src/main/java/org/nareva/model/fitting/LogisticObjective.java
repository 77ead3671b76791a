package org.nareva.model.fitting;

import static org.nareva.records.EncodedRecord.INTERCEPT_VALUE;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.DoubleSupplier;
import java.util.function.LongToDoubleFunction;
import org.nareva.records.CompactRecords;
import org.nareva.records.EncodedRecord;
import org.nareva.records.RecordSource;
import org.nareva.records.TimeBudget;
import org.nareva.tensors.Dimensions;

/**
 * The mean logistic loss of a base model plus an update, with an L2 penalty on the update. Vectors
 * are indexed by the slots of {@link CompactRecords}. Not thread-safe.
 */
public final class LogisticObjective {
  /**
   * The objective at one update, with the diagonal and the intercept's row of its Hessian.
   *
   * <p>Those are the Hessian's large entries, because every feature correlates with the intercept.
   */
  @SuppressWarnings("ArrayRecordComponent")
  public // Never compared; the arrays are not modified.
  record Point(
      double loss,
      double[] gradient,
      double[] diagonal,
      double[] interceptRow,
      long recordCount,
      long positiveCount) {
    /** Multiplies {@code vector} in place by the inverse Hessian of uncorrelated features. */
    void applyPreconditioner(double[] vector) {
      double interceptCorrection = 0;
      for (int slot = 1; slot < vector.length; slot++) {
        double mean = interceptRow[slot] / diagonal[0];
        vector[slot] =
            (vector[slot] - mean * vector[0]) / (diagonal[slot] - mean * interceptRow[slot]);
        interceptCorrection += mean * vector[slot];
      }
      vector[0] = vector[0] / diagonal[0] - interceptCorrection;
    }
  }

  // A slot's fields are adjacent in `sums`, so that a feature costs one cache line.
  private static final int WEIGHT = 0;
  private static final int PENDING_VALUE = 1;
  private static final int GRADIENT = 2;
  private static final int DIAGONAL = 3;
  private static final int INTERCEPT_ROW = 4;
  private static final int STRIDE = 5;

  private final float[] base;
  private final DoubleSupplier logitOffset;
  private final TimeBudget budget;
  private final int[] indices;
  private final CompactRecords.Scan records;
  private final LongToDoubleFunction regularizationByRecordCount;
  private final double[] sums;
  private double lossSum;
  private long recordCount;
  private long positiveCount;

  LogisticObjective(
      float[] base, RecordSource records, LongToDoubleFunction regularizationByRecordCount)
      throws IOException {
    this(base, records, regularizationByRecordCount, TimeBudget.createUnlimited());
  }

  /** An evaluation that exhausts {@code budget} covers only an even sample of the records. */
  public LogisticObjective(
      float[] base,
      RecordSource records,
      LongToDoubleFunction regularizationByRecordCount,
      TimeBudget budget)
      throws IOException {
    this(
        base,
        records.toInterleaved().limitTime(budget),
        () -> 0,
        regularizationByRecordCount,
        budget);
    Dimensions.requireMatch(base, records.getDimension());
  }

  /** {@code logitOffset} gives a fixed term in the log-odds of the record that is being scanned. */
  public LogisticObjective(
      float[] base,
      CompactRecords records,
      DoubleSupplier logitOffset,
      LongToDoubleFunction regularizationByRecordCount,
      TimeBudget budget) {
    this.base = base;
    this.logitOffset = logitOffset;
    this.budget = budget;
    indices = records.indices();
    this.records = records.scan();
    sums = new double[indices.length * STRIDE];
    this.regularizationByRecordCount = regularizationByRecordCount;
  }

  boolean isBudgetExhausted() {
    return budget.isExhausted();
  }

  /** Evaluates the zero update, in one pass over the records. */
  public Point evaluateBase() throws IOException {
    return evaluateUpdate(new double[indices.length]);
  }

  /** Evaluates {@code update}, in one pass over the records. */
  Point evaluateUpdate(double[] update) throws IOException {
    accumulateRecords(update);
    return createPoint(update);
  }

  /** Converts a vector of slots to one of the model's dimension. */
  public float[] expandUpdate(double[] update) {
    float[] expanded = new float[base.length];
    for (int slot = 0; slot < update.length; slot++) {
      expanded[indices[slot]] = (float) update[slot];
    }
    return expanded;
  }

  private void accumulateRecords(double[] update) throws IOException {
    Arrays.fill(sums, 0);
    lossSum = 0;
    recordCount = 0;
    positiveCount = 0;
    for (int slot = 0; slot < update.length; slot++) {
      sums[slot * STRIDE + WEIGHT] = base[indices[slot]] + update[slot];
    }
    records.forEach(this::accumulateRecord);
  }

  private void accumulateRecord(EncodedRecord record) {
    int featureCount = record.getFeatureCount();
    double logit = logitOffset.getAsDouble() + INTERCEPT_VALUE * sums[WEIGHT];
    for (int feature = 0; feature < featureCount; feature++) {
      int offset = record.getIndex(feature) * STRIDE;
      sums[offset + PENDING_VALUE] += record.getValue(feature);
      logit += sums[offset + WEIGHT] * record.getValue(feature);
    }
    double probability = EncodedRecord.computeProbability(logit);
    double residual = record.isPositive() ? probability - 1 : probability;
    double curvature = probability * (1 - probability);
    lossSum += computeLoss(logit, record.isPositive());
    recordCount++;
    positiveCount += record.isPositive() ? 1 : 0;
    accumulateFeature(0, INTERCEPT_VALUE, residual, curvature);
    for (int feature = 0; feature < featureCount; feature++) {
      // A repeated index adds its total value at its first occurrence and 0 afterwards.
      int offset = record.getIndex(feature) * STRIDE;
      accumulateFeature(offset, sums[offset + PENDING_VALUE], residual, curvature);
      sums[offset + PENDING_VALUE] = 0;
    }
  }

  /** Returns the negative log-likelihood of a label, without overflow. */
  public static double computeLoss(double logit, boolean positive) {
    return Math.max(positive ? -logit : logit, 0) + Math.log(1 + Math.exp(-Math.abs(logit)));
  }

  private void accumulateFeature(int offset, double value, double residual, double curvature) {
    sums[offset + GRADIENT] += residual * value;
    sums[offset + DIAGONAL] += curvature * value * value;
    sums[offset + INTERCEPT_ROW] += curvature * value * INTERCEPT_VALUE;
  }

  private Point createPoint(double[] update) {
    long divisor = Math.max(1, recordCount);
    double regularization = regularizationByRecordCount.applyAsDouble(divisor);
    double loss = lossSum / divisor;
    double[] gradient = new double[update.length];
    double[] diagonal = new double[update.length];
    double[] interceptRow = new double[update.length];
    for (int slot = 0; slot < update.length; slot++) {
      int offset = slot * STRIDE;
      loss += regularization * update[slot] * update[slot] / 2;
      gradient[slot] = sums[offset + GRADIENT] / divisor + regularization * update[slot];
      diagonal[slot] = sums[offset + DIAGONAL] / divisor + regularization;
      interceptRow[slot] = sums[offset + INTERCEPT_ROW] / divisor;
    }
    return new Point(loss, gradient, diagonal, interceptRow, recordCount, positiveCount);
  }
}
