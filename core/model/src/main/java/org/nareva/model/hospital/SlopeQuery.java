package org.nareva.model.hospital;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.nareva.records.CompactRecords;
import org.nareva.records.EncodedRecord;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;
import org.nareva.tensors.TensorInfo;

/**
 * Asks sites whether the model's calibration slope on their records exceeds {@code candidate}. The
 * response is coordinate 0 of an otherwise empty update, so the privacy cost is that of any round.
 */
public record SlopeQuery(double candidate) {
  /** The relative error of the candidate at which the response starts to saturate. */
  static final double SCALE = 0.1;

  private static final String CANDIDATE = "slope_candidate";
  private static final double MAX_CANDIDATE = 100;

  // Scores are binned, so that the fit's duration does not depend on the record count.
  private static final int BINS_PER_LOGIT = 256;
  private static final int MAX_LOGIT = 8;
  private static final int ZERO_BIN = MAX_LOGIT * BINS_PER_LOGIT;
  private static final int BISECTION_COUNT = 40;

  /** Returns the query in the metadata of {@code model}, if it has one. */
  public static Optional<SlopeQuery> findIn(TensorInfo model) throws InvalidTensorFileException {
    return model.metadata().containsKey(CANDIDATE)
        ? Optional.of(createFromStored(MetadataNumbers.parseNonNegative(model, CANDIDATE)))
        : Optional.empty();
  }

  public static SlopeQuery createFromStored(double candidate) throws InvalidTensorFileException {
    if (!(candidate >= 1 / MAX_CANDIDATE && candidate <= MAX_CANDIDATE)) {
      throw new InvalidTensorFileException(CANDIDATE + " must be in [0.01, 100], got " + candidate);
    }
    return new SlopeQuery(candidate);
  }

  public Map<String, String> toMetadata() {
    return Map.of(CANDIDATE, Double.toString(candidate));
  }

  /**
   * Returns a value in [-1, 1] with the sign of the records' slope minus the candidate, or 0 if the
   * records have only one label or one score.
   */
  double computeResponse(float[] weights, CompactRecords records) throws IOException {
    double[] counts = new double[2 * ZERO_BIN + 1];
    double[] positiveCounts = new double[counts.length];
    int[] indices = records.indices();
    records
        .scan()
        .forEach(
            record -> {
              double score = 0;
              for (int feature = 0; feature < record.getFeatureCount(); feature++) {
                score += weights[indices[record.getIndex(feature)]] * record.getValue(feature);
              }
              int bin =
                  ZERO_BIN + Math.clamp(Math.round(score * BINS_PER_LOGIT), -ZERO_BIN, ZERO_BIN);
              counts[bin]++;
              positiveCounts[bin] += record.isPositive() ? 1 : 0;
            });
    return StrictMath.tanh(estimateRelativeError(counts, positiveCounts) / SCALE);
  }

  /** Takes one Newton step for the slope, from the candidate and the intercept that fits it. */
  private double estimateRelativeError(double[] counts, double[] positiveCounts) {
    double intercept = fitIntercept(counts, positiveCounts);
    double gradient = 0;
    double[] moments = new double[3];
    for (int bin = 0; bin < counts.length; bin++) {
      double score = computeScore(bin);
      double risk = EncodedRecord.computeProbability(intercept + score);
      double curvature = counts[bin] * risk * (1 - risk);
      gradient += score * (positiveCounts[bin] - counts[bin] * risk);
      moments[0] += curvature;
      moments[1] += curvature * score;
      moments[2] += curvature * score * score;
    }
    double information = moments[2] - moments[1] * moments[1] / moments[0];
    return information > 1e-3 ? gradient / information : 0;
  }

  private double fitIntercept(double[] counts, double[] positiveCounts) {
    double upper = (candidate + 4) * MAX_LOGIT;
    double lower = -upper;
    for (int step = 0; step < BISECTION_COUNT; step++) {
      double middle = (lower + upper) / 2;
      double residual = 0;
      for (int bin = 0; bin < counts.length; bin++) {
        double risk = EncodedRecord.computeProbability(middle + computeScore(bin));
        residual += positiveCounts[bin] - counts[bin] * risk;
      }
      if (residual > 0) {
        lower = middle;
      } else {
        upper = middle;
      }
    }
    return lower;
  }

  private double computeScore(int bin) {
    return candidate * (bin - ZERO_BIN) / BINS_PER_LOGIT;
  }
}
