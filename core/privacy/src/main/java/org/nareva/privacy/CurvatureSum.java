package org.nareva.privacy;

import java.util.Arrays;

/**
 * Sums {@code c (x - m)(x - m)'} over rows x with curvatures c and a public center m: a block's
 * upper triangle, and the other features' diagonal. It enforces a bound on each patient's Frobenius
 * norm, whatever rows it is given. docs/design/patient-unit-proof.md has the argument.
 *
 * <p>Feature 0 is the intercept. The center is subtracted from the totals, so a row costs only its
 * nonzero values. The sums are integers, so the patients' order has no effect. Not thread-safe.
 */
public final class CurvatureSum {
  /** Keeps the integer sums within 63 bits. */
  public static final double MAX_CENTER = 7.5;

  private static final double FIXED_POINT_SCALE = 0x1p31;

  /** Leaves room for the error of the integer sums. */
  private static final double NORM_FRACTION = 0.99;

  private final double[] center;
  private final double squaredCenterNorm;
  private final int[] block;

  /** By feature: its position in {@link #block}, or -1. */
  private final int[] blockPositions;

  private final long[] linearSums;
  private final long[] squareSums;

  /** A square matrix, in which either of a pair's two entries may get its product. */
  private final long[] productSums;

  // The current patient's rows, one after another.
  private int[] features = new int[64];
  private double[] values = new double[64];
  private int valueCount;
  private int[] rowEnds = new int[8];
  private double[] curvatures = new double[8];
  private int rowCount;
  private double normBound;

  /** By feature: 1 plus its position in {@link #values} in the current row, or 0. */
  private final int[] valuePositions;

  private double squaredRowNorm;
  private final int[] rowBlockPositions;
  private final double[] rowBlockValues;

  /** {@code center} is by feature. {@code block} has distinct features. */
  public CurvatureSum(double[] center, int[] block) {
    if (center[0] != 0 || !Arrays.stream(center).allMatch(value -> Math.abs(value) <= MAX_CENTER)) {
      throw new IllegalArgumentException("center must start with 0, and be within " + MAX_CENTER);
    }
    this.center = center;
    this.block = block;
    squaredCenterNorm = SumBounds.sumSquares(center, 0, center.length);
    blockPositions = new int[center.length];
    Arrays.fill(blockPositions, -1);
    for (int position = 0; position < block.length; position++) {
      blockPositions[block[position]] = position;
    }
    linearSums = new long[center.length];
    squareSums = new long[center.length];
    productSums = new long[block.length * block.length];
    valuePositions = new int[center.length];
    rowBlockPositions = new int[block.length];
    rowBlockValues = new double[block.length];
  }

  /** Adds {@code value} to the current row's {@code feature}, which must be positive. */
  public void addValue(int feature, double value) {
    if (valuePositions[feature] > 0) {
      values[valuePositions[feature] - 1] += value;
      return;
    }
    if (valueCount == values.length) {
      features = Arrays.copyOf(features, 2 * valueCount);
      values = Arrays.copyOf(values, 2 * valueCount);
    }
    features[valueCount] = feature;
    values[valueCount] = value;
    valuePositions[feature] = ++valueCount;
  }

  /** Adds the intercept's 1 to the current row, and returns the row's centered norm. */
  public double closeRow() {
    double sum = squaredCenterNorm;
    for (int position = getRowStart(rowCount); position < valueCount; position++) {
      sum += values[position] * (values[position] - 2 * center[features[position]]);
      valuePositions[features[position]] = 0;
    }
    addValue(0, 1);
    valuePositions[0] = 0;
    squaredRowNorm = 1 + Math.max(0, sum);
    return Math.sqrt(squaredRowNorm);
  }

  /** Adds the closed row to {@code gradient}, times {@code residual}, and keeps its curvature. */
  public void commitRow(double curvature, double residual, PatientSum gradient) {
    for (int position = getRowStart(rowCount); position < valueCount; position++) {
      gradient.addValue(features[position], residual * values[position]);
    }
    gradient.subtractCenter(residual);
    if (rowCount == rowEnds.length) {
      rowEnds = Arrays.copyOf(rowEnds, 2 * rowCount);
      curvatures = Arrays.copyOf(curvatures, 2 * rowCount);
    }
    curvatures[rowCount] = Math.max(0, curvature);
    normBound += curvatures[rowCount] * squaredRowNorm;
    rowEnds[rowCount++] = valueCount;
  }

  /** Commits the patient in both sums. Their two vectors together have a norm of at most 1. */
  public void commitPatient(PatientSum gradient) {
    double gradientNorm = gradient.clipPatient(1);
    gradient.commitPatient();
    double maxNorm = NORM_FRACTION * Math.sqrt(1 - gradientNorm * gradientNorm);
    double factor = normBound <= maxNorm ? 1 : maxNorm / normBound;
    for (int row = 0; row < rowCount && Double.isFinite(normBound); row++) {
      // A whole number, so that the intercept's sum is exact.
      accumulateRow(row, Math.floor(factor * curvatures[row] * FIXED_POINT_SCALE));
    }
    valueCount = 0;
    rowCount = 0;
    normBound = 0;
  }

  /**
   * Returns the sum of the committed patients.
   *
   * @param triangleStart the coordinate of the block's triangle, which follows row by row. An entry
   *     off the diagonal is multiplied by the square root of 2, since it stands for two.
   * @param diagonalIndices by feature, the coordinate of one that is outside the block
   */
  public SiteSum computeTotal(int triangleStart, int[] diagonalIndices) {
    int[] indices = new int[block.length * (block.length - 1) / 2 + center.length];
    double[] total = new double[indices.length];
    int count = 0;
    for (int row = 0; row < block.length; row++) {
      for (int column = row; column < block.length; column++, count++) {
        indices[count] = triangleStart + count;
        total[count] =
            row == column
                ? centerSum(squareSums[block[row]], block[row], block[row])
                : Math.sqrt(2)
                    * centerSum(
                        productSums[row * block.length + column]
                            + productSums[column * block.length + row],
                        block[row],
                        block[column]);
      }
    }
    for (int feature = 0; feature < center.length; feature++) {
      if (blockPositions[feature] < 0) {
        indices[count] = diagonalIndices[feature];
        total[count++] = centerSum(squareSums[feature], feature, feature);
      }
    }
    return new SiteSum(indices, total);
  }

  private double centerSum(long productSum, int first, int second) {
    return (productSum
            - center[first] * linearSums[second]
            - center[second] * linearSums[first]
            + center[first] * center[second] * linearSums[0])
        / FIXED_POINT_SCALE;
  }

  private void accumulateRow(int row, double curvature) {
    int count = 0;
    for (int position = getRowStart(row); position < rowEnds[row]; position++) {
      int feature = features[position];
      double weighted = curvature * values[position];
      linearSums[feature] += (long) weighted;
      squareSums[feature] += (long) (weighted * values[position]);
      if (blockPositions[feature] >= 0) {
        int offset = blockPositions[feature] * block.length;
        for (int other = 0; other < count; other++) {
          productSums[offset + rowBlockPositions[other]] +=
              (long) (weighted * rowBlockValues[other]);
        }
        rowBlockPositions[count] = blockPositions[feature];
        rowBlockValues[count++] = values[position];
      }
    }
  }

  private int getRowStart(int row) {
    return row == 0 ? 0 : rowEnds[row - 1];
  }
}
