package org.nareva.records;

import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;

/**
 * A reusable buffer for one record: its label and hashed features.
 *
 * <p>Weight 0 is the intercept, which every record has implicitly. Features hash to the other
 * weights, so a model of dimension 1 has none. An index may occur more than once.
 */
public final class EncodedRecord {
  /** The intercept's feature value. Above 1, so that its update uses little of the clip norm. */
  public static final double INTERCEPT_VALUE = 4;

  private final int dimension;
  private int[] indices = new int[64];
  private float[] values = new float[64];
  private int featureCount;
  private long position;
  private boolean positive;
  private int evaluationGroups;

  public EncodedRecord(int dimension) {
    this.dimension = dimension;
  }

  /** Returns the record's line in a CSV file, or its index in any other source. */
  public long getPosition() {
    return position;
  }

  public boolean isPositive() {
    return positive;
  }

  /** Returns the log-odds of a readmission under {@code weights}. */
  public double computeLogit(float[] weights) {
    double logit = INTERCEPT_VALUE * weights[0];
    for (int i = 0; i < featureCount; i++) {
      logit += (double) weights[indices[i]] * values[i];
    }
    return logit;
  }

  /** As {@link #computeLogit(float[])}, for weights that are not in an array. */
  public double computeLogit(IntToDoubleFunction weights) {
    double logit = INTERCEPT_VALUE * weights.applyAsDouble(0);
    for (int i = 0; i < featureCount; i++) {
      logit += weights.applyAsDouble(indices[i]) * values[i];
    }
    return logit;
  }

  /** Returns the probability of a readmission under {@code weights}. */
  public double computeProbability(float[] weights) {
    return computeProbability(computeLogit(weights));
  }

  public static double computeProbability(double logit) {
    return 1 / (1 + Math.exp(-logit));
  }

  public int getFeatureCount() {
    return featureCount;
  }

  public int getIndex(int feature) {
    return indices[feature];
  }

  public float getValue(int feature) {
    return values[feature];
  }

  /** Starts the next record. Every source calls this, so it is where interruption is noticed. */
  public void reset(long newPosition) throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted while reading records");
    }
    position = newPosition;
    featureCount = 0;
    positive = false;
    evaluationGroups = 0;
  }

  /**
   * Returns a bit for each of its {@link EvaluationSettings} groups, or 0 for a training record.
   */
  public int getEvaluationGroups() {
    return evaluationGroups;
  }

  public void setEvaluationGroups(int groups) {
    evaluationGroups = groups;
  }

  public void setPositive(boolean label) {
    positive = label;
  }

  /** Starts a record without features that has the position, label and groups of {@code source}. */
  public void copyHeader(EncodedRecord source) {
    position = source.position;
    positive = source.positive;
    evaluationGroups = source.evaluationGroups;
    featureCount = 0;
  }

  /** Adds a feature, given its {@link FeatureHash}. */
  void addFeature(long hash, float value) {
    addIndexedFeature(computeIndex(hash, dimension), value);
  }

  /** Returns a feature's weight index, or 0 if the model has only an intercept. */
  public static int computeIndex(long hash, int dimension) {
    return dimension == 1 ? 0 : 1 + (int) Math.unsignedMultiplyHigh(hash, dimension - 1);
  }

  void mapIndices(IntUnaryOperator mapping) {
    for (int feature = 0; feature < featureCount; feature++) {
      indices[feature] = mapping.applyAsInt(indices[feature]);
    }
  }

  /** Ignores index 0. */
  public void addIndexedFeature(int index, float value) {
    if (index == 0) {
      return;
    }
    if (featureCount == indices.length) {
      indices = Arrays.copyOf(indices, 2 * featureCount);
      values = Arrays.copyOf(values, 2 * featureCount);
    }
    indices[featureCount] = index;
    values[featureCount++] = value;
  }
}
