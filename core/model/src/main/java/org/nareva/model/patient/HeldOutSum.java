package org.nareva.model.patient;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.nareva.privacy.PatientSum;
import org.nareva.privacy.SiteSum;
import org.nareva.records.EncodedRecord;

/**
 * A site's sum for an {@link EvaluationQuery}. A patient whose histograms exceed the clip norm has
 * them scaled down, and adds the totals of the removed part, the <i>excess</i>, on a coarser scale.
 * {@link PatientSum} enforces the sensitivity of both parts together. Used once.
 */
final class HeldOutSum {
  /** Of a clipped patient's histograms. An excess that would need more room is clipped too. */
  private static final double MIN_KEPT_NORM = 0.6;

  private final EvaluationQuery query;
  private final PatientSum sum;

  /** The current patient's histograms, in clip norms. */
  private final double[] values;

  private boolean hasRecords;

  /** {@code start} is the index of the query's first coordinate in the round's vector. */
  HeldOutSum(EvaluationQuery query, int start) {
    this.query = query;
    int[] indices = IntStream.range(start, start + query.getLength()).toArray();
    sum = new PatientSum(indices, new int[0], new double[0]);
    values = new double[query.getHistogramLength()];
  }

  void addRecord(EncodedRecord record, double logit) {
    query.addRecord(record, logit, values);
    hasRecords = true;
  }

  void commitPatient() {
    if (!hasRecords) {
      return;
    }
    double norm = computeNorm(values);
    if (norm <= 1) {
      addValues(0, values, 1);
    } else {
      double[] totals = query.computeExcessTotals(values);
      double totalsNorm = computeNorm(totals);
      double keptFraction = computeKeptFraction(norm, totalsNorm);
      addValues(0, values, keptFraction);
      double maxExcessNorm = Math.sqrt(Math.max(0, 1 - norm * norm * keptFraction * keptFraction));
      addValues(values.length, totals, Math.min(1 - keptFraction, maxExcessNorm / totalsNorm));
    }
    sum.commitPatient();
    Arrays.fill(values, 0);
    hasRecords = false;
  }

  SiteSum computeTotal() {
    return sum.computeTotal();
  }

  /** Returns the largest k for which k times the histograms and 1 - k times the totals fit. */
  private static double computeKeptFraction(double norm, double totalsNorm) {
    double squaredTotals = totalsNorm * totalsNorm;
    double squaredSum = norm * norm + squaredTotals;
    double discriminant = squaredSum - norm * norm * squaredTotals;
    double root = discriminant < 0 ? 0 : (squaredTotals + Math.sqrt(discriminant)) / squaredSum;
    return Math.max(MIN_KEPT_NORM / norm, root);
  }

  private void addValues(int firstSlot, double[] vector, double factor) {
    for (int offset = 0; offset < vector.length; offset++) {
      if (vector[offset] != 0) {
        sum.addValue(firstSlot + offset, factor * vector[offset]);
      }
    }
  }

  private static double computeNorm(double[] vector) {
    double squaredNorm = 0;
    for (double value : vector) {
      squaredNorm += value * value;
    }
    return Math.sqrt(squaredNorm);
  }
}
