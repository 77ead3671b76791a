package org.nareva.model.nesterov;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.model.copies.SparseCopy;
import org.nareva.model.patient.EvaluationQuery;
import org.nareva.privacy.Release;
import org.nareva.records.RecordSchema;

/**
 * The coordinates of a statistics round. Each record adds its features at their own indices, 1 at
 * index 0, and after the last weight its label, its number of categories, and the square of each
 * numeric column's logarithm. The scales make these terms of similar size. The coordinates of an
 * {@link EvaluationQuery} follow.
 */
final class StatisticsQuery {
  private static final double LOGARITHM_SCALE = 0.25;
  private static final int TYPICAL_CODE_COUNT = 5;
  private static final int SYNTHETIC_CATEGORY_COUNT = 16;

  /** The clip norm, in norms of a typical record. */
  private static final double CLIP_RATIO = 2.2;

  /** In noise deviations. About one unused weight in 4,000,000 exceeds it. */
  static final int FREQUENCY_THRESHOLD = 5;

  private final int dimension;
  private final int[] numericIndices;
  private final double typicalCategoryCount;
  private final double clipNorm;
  private final @Nullable EvaluationQuery evaluation;

  /**
   * {@code schema} is null for synthetic records.
   *
   * @throws IllegalArgumentException if the padding of a release is too short
   */
  StatisticsQuery(int dimension, @Nullable RecordSchema schema) {
    this.dimension = dimension;
    List<Integer> columnIndices =
        schema == null ? List.of() : schema.computeNumericIndices(dimension);
    numericIndices =
        columnIndices.stream()
            .mapToInt(index -> index)
            .filter(index -> index > 0)
            .distinct()
            .sorted()
            .toArray();
    typicalCategoryCount =
        schema == null
            ? SYNTHETIC_CATEGORY_COUNT
            : schema.categorical().size()
                + schema.numeric().size()
                + TYPICAL_CODE_COUNT * schema.codeLists().size();
    clipNorm = CLIP_RATIO * Math.sqrt(2 + typicalCategoryCount + numericIndices.length);
    evaluation =
        schema == null || schema.evaluation() == null
            ? null
            : new EvaluationQuery(schema.evaluation());
    int paddedLength = Release.getLength(dimension);
    if (getTotalLength() > paddedLength) {
      throw new IllegalArgumentException(
          "the patient unit needs %d values of padding, but dimension %d leaves %d; use dimension %d"
              .formatted(
                  getTotalLength() - dimension, dimension, paddedLength - dimension, paddedLength));
    }
  }

  /** Returns the number of coordinates without those of the evaluation. */
  int getLength() {
    return dimension + 2 + numericIndices.length;
  }

  int getTotalLength() {
    return getLength() + (evaluation == null ? 0 : evaluation.getHistogramLength());
  }

  Optional<EvaluationQuery> findEvaluation() {
    return Optional.ofNullable(evaluation);
  }

  /**
   * Derives the statistics from the total of {@code contributionCount} contributions. {@code sums}
   * and its deviation {@code noise} are in clip norms. Noise moves each estimate toward more
   * curvature, and so toward shorter steps.
   */
  FeatureStatistics estimateStatistics(float[] sums, double noise, double contributionCount) {
    double count = Math.max(sums[0], 4 * noise);
    double baseRate = (Math.clamp(sums[dimension], 0, count) + noise) / (count + 2 * noise);
    double threshold =
        Math.max(
            FREQUENCY_THRESHOLD * noise,
            SparseCopy.findThreshold(
                sums, 0, dimension, FeatureStatistics.MAX_FEATURE_COUNT - numericIndices.length));
    int[] indices =
        IntStream.concat(
                IntStream.range(1, dimension).filter(index -> sums[index] >= threshold),
                Arrays.stream(numericIndices))
            .sorted()
            .distinct()
            .toArray();
    float[] means = new float[indices.length];
    float[] variances = new float[indices.length];
    double rareCount = typicalCategoryCount * Math.max(sums[dimension + 1], 4 * noise) / count;
    for (int position = 0; position < indices.length; position++) {
      double mean = sums[indices[position]] / count;
      int column = Arrays.binarySearch(numericIndices, indices[position]);
      if (column < 0) {
        rareCount -= mean;
        means[position] = (float) mean;
        // A mean above 1 arises where categories share a weight.
        variances[position] = (float) (mean < 1 ? mean * (1 - mean) : mean - 1);
      } else {
        double squaredMean = mean * mean;
        double variance = Math.max(0, sums[dimension + 2 + column] / count - squaredMean);
        double error = noise / count * Math.sqrt(1 + squaredMean * (4 + squaredMean));
        means[position] = (float) (mean / LOGARITHM_SCALE);
        variances[position] = (float) ((variance + error) / (LOGARITHM_SCALE * LOGARITHM_SCALE));
      }
    }
    return new FeatureStatistics(
        (float) (clipNorm * count / contributionCount),
        (float) (clipNorm * noise / contributionCount),
        (float) Math.clamp(baseRate, 1e-4, 1 - 1e-4),
        (float) Math.max(0, rareCount),
        indices,
        means,
        variances);
  }
}
