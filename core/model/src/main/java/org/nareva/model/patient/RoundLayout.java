package org.nareva.model.patient;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.privacy.Release;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;

/**
 * Where each sum is in a round's vector, and the numbering of the optimizer's features.
 *
 * <p>Feature 0 is the intercept. The codes follow, and then for each numeric column its presence
 * and its polynomials.
 *
 * <pre>
 * histogram round: records | code counts   | unused             | evaluation | totals, sizes, trees
 * Newton round:    gradient of those       | codes' curvatures  | evaluation | numbers' gradients and curvatures, block
 * </pre>
 */
public final class RoundLayout {
  static final int MAX_DEGREE = 4;
  static final int FEATURES_PER_COLUMN = 1 + MAX_DEGREE;

  /** Half-octave bins, in the histograms of rows for each patient and of codes for each row. */
  static final int SIZE_BIN_COUNT = 28;

  private static final int MIN_SLOT_COUNT = 32;
  private static final int MAX_SLOT_COUNT = 1024;
  private static final int MAX_BLOCK_SIZE = 256;

  final int dimension;
  final int length;
  final @Nullable RecordSchema schema;
  final int columnCount;
  final int codeCount;
  final int featureCount;
  final int evaluationStart;
  final int positiveCountIndex;
  final int sizesStart;
  final int triangleStart;
  final int maxBlockSize;

  /** The most counts in one level of a column's tree. */
  final int slotCount;

  private final int numbersStart;
  private final int treesStart;

  /**
   * {@code schema} is null for synthetic records.
   *
   * @throws IllegalArgumentException if {@code dimension} is too small for {@code schema}
   */
  public RoundLayout(int dimension, @Nullable RecordSchema schema) {
    this.dimension = dimension;
    this.schema = schema;
    length = Release.getLength(dimension);
    columnCount = schema == null ? 0 : schema.numeric().size();
    codeCount = FeatureMap.countCodeWeights(dimension);
    featureCount = 1 + codeCount + FEATURES_PER_COLUMN * columnCount;
    evaluationStart = 1 + 2 * codeCount;
    numbersStart = evaluationStart + findEvaluation().map(EvaluationQuery::getLength).orElse(0);
    positiveCountIndex = numbersStart;
    sizesStart = positiveCountIndex + 1;
    treesStart = sizesStart + 2 * SIZE_BIN_COUNT;
    triangleStart = numbersStart + 2 * FEATURES_PER_COLUMN * columnCount;
    int slots = MAX_SLOT_COUNT;
    while (slots >= MIN_SLOT_COUNT
        && treesStart + (long) columnCount * NumberTree.computeLength(slots) > length) {
      slots /= 2;
    }
    int lastWeight = FeatureMap.createRaw(dimension, schema).getMissingIndex(columnCount - 1);
    if (slots < MIN_SLOT_COUNT || lastWeight >= dimension) {
      throw new IllegalArgumentException(
          "%d is too small for %d numeric columns under the patient unit; use %d or more"
              .formatted(dimension, columnCount, computeFullDimension(schema)));
    }
    slotCount = slots;
    maxBlockSize = Math.min(MAX_BLOCK_SIZE, (int) Math.sqrt(2.0 * (length - triangleStart)) - 1);
  }

  /** Returns a dimension at which no histogram or block is made smaller to fit. */
  public static int computeFullDimension(@Nullable RecordSchema schema) {
    int columnCount = schema == null ? 0 : schema.numeric().size();
    int treesLength = columnCount * NumberTree.computeLength(MAX_SLOT_COUNT);
    return 4 * (treesLength + MAX_BLOCK_SIZE * MAX_BLOCK_SIZE);
  }

  Optional<EvaluationQuery> findEvaluation() {
    return Optional.ofNullable(schema).map(RecordSchema::evaluation).map(EvaluationQuery::new);
  }

  /** Degree 0 is the column's presence. */
  int getNumberFeature(int rank, int degree) {
    return 1 + codeCount + FEATURES_PER_COLUMN * rank + degree;
  }

  int getGradientIndex(int feature) {
    return feature <= codeCount ? feature : numbersStart + feature - codeCount - 1;
  }

  /** Is not defined for the intercept, which is always in the block. */
  int getCurvatureIndex(int feature) {
    return feature <= codeCount
        ? codeCount + feature
        : getGradientIndex(feature) + FEATURES_PER_COLUMN * columnCount;
  }

  int getTreeStart(int rank) {
    return treesStart + rank * NumberTree.computeLength(slotCount);
  }
}
