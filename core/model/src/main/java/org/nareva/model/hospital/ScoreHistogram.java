package org.nareva.model.hospital;

import java.util.stream.IntStream;
import org.nareva.records.EncodedRecord;

/**
 * A site's records by their predicted log-odds, from which it fits the model's intercept and slope.
 * The bins make a fit's duration independent of the record count. Not thread-safe.
 */
final class ScoreHistogram {
  private static final int BINS_PER_LOGIT = 64;
  private static final int MAX_LOGIT = 32;
  private static final int ZERO_BIN = MAX_LOGIT * BINS_PER_LOGIT;
  private static final int BISECTION_COUNT = 20;
  private static final double MIN_SLOPE = 0.05;
  private static final double MIN_INFORMATION = 1e-6;

  private final double[] counts = new double[2 * ZERO_BIN + 1];
  private final double[] logitSums = new double[counts.length];
  private long recordCount;
  private long positiveCount;
  private double positiveLogitSum;

  void addRecord(double logit, boolean isPositive) {
    double clamped = Math.clamp(logit, -MAX_LOGIT, MAX_LOGIT);
    int bin = ZERO_BIN + (int) Math.round(clamped * BINS_PER_LOGIT);
    counts[bin]++;
    logitSums[bin] += clamped;
    recordCount++;
    if (isPositive) {
      positiveCount++;
      positiveLogitSum += clamped;
    }
  }

  long getRecordCount() {
    return recordCount;
  }

  /** Returns the observed rate, with half a record of each label added. */
  double estimateRate() {
    return (positiveCount + 0.5) / (recordCount + 1);
  }

  /**
   * Returns the change in log-odds that makes the mean prediction the observed rate. Both have half
   * a record of each label added, so a site with no positive record asks only for what it can show.
   */
  double estimateInterceptError() {
    double[] moments = sumMoments(listBins(), 0, 1);
    double observed = estimateRate();
    double predicted = (moments[0] + 0.5) / (recordCount + 1);
    // The mean prediction moves less than a single one, by the ratio of their curvatures.
    double curvature = (moments[2] + 0.25) / (recordCount + 1);
    return Math.log(observed * (1 - predicted) / (predicted * (1 - observed)))
        * (predicted * (1 - predicted) / curvature);
  }

  /**
   * Returns the calibration slope's logarithm, by one Newton step. It is 0 for a constant score.
   */
  double estimateSlopeError() {
    int[] bins = listBins();
    double[] moments = sumMoments(bins, fitIntercept(bins, 1), 1);
    double meanLogit = moments[3] / moments[2];
    double information = moments[4] - meanLogit * moments[3];
    double gradient = positiveLogitSum - moments[1] - meanLogit * (positiveCount - moments[0]);
    return information > MIN_INFORMATION
        ? Math.log(Math.max(MIN_SLOPE, 1 + gradient / information))
        : 0;
  }

  /** Returns the intercept at which {@code slope} times the log-odds predicts the observed rate. */
  double fitIntercept(double slope) {
    return fitIntercept(listBins(), slope);
  }

  private double fitIntercept(int[] bins, double slope) {
    double upper = (slope + 1) * MAX_LOGIT;
    double lower = -upper;
    for (int step = 0; step < BISECTION_COUNT; step++) {
      double middle = (lower + upper) / 2;
      if (sumMoments(bins, middle, slope)[0]
          < Math.clamp((double) positiveCount, 0.5, recordCount - 0.5)) {
        lower = middle;
      } else {
        upper = middle;
      }
    }
    return lower;
  }

  private int[] listBins() {
    return IntStream.range(0, counts.length).filter(bin -> counts[bin] > 0).toArray();
  }

  /** Returns the sums of p, p s, c, c s and c s^2, for risks p, curvatures c and log-odds s. */
  private double[] sumMoments(int[] bins, double intercept, double slope) {
    double[] moments = new double[5];
    for (int bin : bins) {
      double logit = logitSums[bin] / counts[bin];
      double risk = EncodedRecord.computeProbability(intercept + slope * logit);
      double curvature = counts[bin] * risk * (1 - risk);
      moments[0] += counts[bin] * risk;
      moments[1] += counts[bin] * risk * logit;
      moments[2] += curvature;
      moments[3] += curvature * logit;
      moments[4] += curvature * logit * logit;
    }
    return moments;
  }
}
