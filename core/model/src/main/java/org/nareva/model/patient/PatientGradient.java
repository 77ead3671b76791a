package org.nareva.model.patient;

import java.io.IOException;
import java.util.Arrays;
import org.nareva.privacy.PatientSum;
import org.nareva.privacy.SiteSum;
import org.nareva.records.CompactRecords;
import org.nareva.records.EncodedRecord;

/**
 * One site's sum of its patients' gradients of the logistic loss, on centered and scaled features.
 * Each term depends on one patient's records and public values only. Used once.
 */
final class PatientGradient {
  // A slot's fields are adjacent in `fields`, so that a feature costs one cache line.
  private static final int WEIGHT = 0;
  private static final int SCALE = 1;
  private static final int CENTER = 2;
  private static final int STRIDE = 3;

  /** Keeps residuals far from subnormal numbers, with which a model could slow a site down. */
  private static final double MAX_LOGIT = 30;

  private final CompactRecords records;
  private final double[] fields;
  private final PatientSum sum;
  private final double interceptScale;
  private double squaredCenterNorm;
  private double residualSum;

  PatientGradient(
      CompactRecords records,
      float[] weights,
      FeatureStatistics statistics,
      GradientScales scales) {
    this.records = records;
    interceptScale = scales.computeInterceptScale();
    double[] frequentScales = new double[statistics.indices().length];
    double[] center = new double[frequentScales.length];
    for (int position = 0; position < center.length; position++) {
      frequentScales[position] = scales.computeFeatureScale(statistics.variances()[position]);
      center[position] = frequentScales[position] * statistics.means()[position];
      squaredCenterNorm += center[position] * center[position];
    }
    int[] indices = records.indices();
    double rareScale = scales.computeFeatureScale(0);
    fields = new double[indices.length * STRIDE];
    for (int slot = 0; slot < indices.length; slot++) {
      int position = Arrays.binarySearch(statistics.indices(), indices[slot]);
      fields[slot * STRIDE + WEIGHT] = weights[indices[slot]];
      fields[slot * STRIDE + SCALE] = position < 0 ? rareScale : frequentScales[position];
      fields[slot * STRIDE + CENTER] = position < 0 ? 0 : center[position];
    }
    sum = new PatientSum(indices, statistics.indices(), center);
  }

  SiteSum sumPatients() throws IOException {
    records.forEachPatient(this::addRecord, this::commitPatient);
    return sum.computeTotal();
  }

  /** Gives the same bits on every JVM, as the proof of sensitivity and audits require. */
  static double computeProbability(double logit) {
    return 1 / (1 + StrictMath.exp(-Math.clamp(logit, -MAX_LOGIT, MAX_LOGIT)));
  }

  private void addRecord(EncodedRecord record) {
    if (record.getEvaluationGroups() != 0) {
      return;
    }
    double logit = EncodedRecord.INTERCEPT_VALUE * fields[WEIGHT];
    double squaredNorm = squaredCenterNorm;
    for (int feature = 0; feature < record.getFeatureCount(); feature++) {
      int offset = record.getIndex(feature) * STRIDE;
      double scaled = fields[offset + SCALE] * record.getValue(feature);
      logit += fields[offset + WEIGHT] * record.getValue(feature);
      squaredNorm += scaled * (scaled - 2 * fields[offset + CENTER]);
    }
    double residual = computeProbability(logit) - (record.isPositive() ? 1 : 0);
    residualSum += residual;
    // Unlike clipping the gradient, this weight ignores the label, so it does not bias the risks.
    double weighted =
        residual
            / Math.max(1, Math.sqrt(Math.max(0, squaredNorm)) / GradientScales.MAX_FEATURE_NORM);
    for (int feature = 0; feature < record.getFeatureCount(); feature++) {
      int slot = record.getIndex(feature);
      sum.addValue(slot, weighted * fields[slot * STRIDE + SCALE] * record.getValue(feature));
    }
    sum.subtractCenter(weighted);
  }

  /** The intercept is clipped apart, because clipping it with the features lowers the mean risk. */
  private void commitPatient() {
    sum.clipPatient(GradientScales.MAX_FEATURE_NORM);
    sum.addValue(
        0,
        interceptScale
            * Math.clamp(residualSum, -GradientScales.MAX_RESIDUAL, GradientScales.MAX_RESIDUAL));
    sum.commitPatient();
    residualSum = 0;
  }
}
