package org.nareva.model.nesterov;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/**
 * The public, noised estimates of the statistics rounds so far.
 *
 * @param recordCount of an average site
 * @param countNoise the standard deviation of such an average count
 * @param rareCount the mean number of a record's categories that are not in {@code indices}
 * @param indices ascending; of the numeric columns and the frequent categories
 */
@SuppressWarnings("ArrayRecordComponent")
public // Never compared; the arrays are not modified.
record FeatureStatistics(
    float recordCount,
    float countNoise,
    float baseRate,
    float rareCount,
    int[] indices,
    float[] means,
    float[] variances) {
  static final int MAX_FEATURE_COUNT = 1 << 16;

  public static final String METADATA_KEY = "feature_statistics";
  private static final int HEADER_SIZE = Integer.BYTES + 4 * Float.BYTES;
  private static final int FEATURE_SIZE = Integer.BYTES + 2 * Float.BYTES;

  public static boolean isAttached(FloatTensors tensors) {
    return tensors.metadata().containsKey(METADATA_KEY);
  }

  public static FeatureStatistics readFrom(FloatTensors tensors, int dimension)
      throws InvalidTensorFileException {
    try {
      byte[] bytes = Base64.getDecoder().decode(tensors.metadata().getOrDefault(METADATA_KEY, ""));
      return decode(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN), dimension);
    } catch (IllegalArgumentException _) {
      throw new InvalidTensorFileException("metadata " + METADATA_KEY + " is not Base64");
    }
  }

  /** Reads the result of {@link #encode} from the position of {@code input}. */
  public static FeatureStatistics decode(ByteBuffer input, int dimension)
      throws InvalidTensorFileException {
    TrainingCopy.requireValid(input.remaining() >= HEADER_SIZE, METADATA_KEY);
    int count = input.getInt();
    TrainingCopy.requireValid(
        count >= 0
            && count <= MAX_FEATURE_COUNT
            && input.remaining() + Integer.BYTES >= HEADER_SIZE + count * FEATURE_SIZE,
        METADATA_KEY);
    var result =
        new FeatureStatistics(
            input.getFloat(),
            input.getFloat(),
            input.getFloat(),
            input.getFloat(),
            new int[count],
            new float[count],
            new float[count]);
    int previousIndex = 0;
    for (int position = 0; position < count; position++) {
      int index = input.getInt();
      TrainingCopy.requireValid(index > previousIndex && index < dimension, METADATA_KEY);
      previousIndex = index;
      result.indices[position] = index;
      result.means[position] = input.getFloat();
      result.variances[position] = input.getFloat();
    }
    return result;
  }

  public byte[] encode() {
    byte[] bytes = new byte[HEADER_SIZE + indices.length * FEATURE_SIZE];
    ByteBuffer output = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    output
        .putInt(indices.length)
        .putFloat(recordCount)
        .putFloat(countNoise)
        .putFloat(baseRate)
        .putFloat(rareCount);
    for (int position = 0; position < indices.length; position++) {
      output.putInt(indices[position]).putFloat(means[position]).putFloat(variances[position]);
    }
    return bytes;
  }

  public Map<String, String> toMetadata() {
    return Map.of(METADATA_KEY, Base64.getEncoder().encodeToString(encode()));
  }

  /** Returns the mean of the feature at a weight's {@code index}, or 0 if it is rare. */
  public double getMean(int index) {
    int position = Arrays.binarySearch(indices, index);
    return position < 0 ? 0 : means[position];
  }

  /** Returns an average site's curvature in a feature's weight. The intercept has variance 1. */
  double computeCurvature(double variance) {
    return baseRate * (1.0 - baseRate) * recordCount * variance + 2 * computeNoiseCurvature();
  }

  /** Returns the curvature of a rare feature whose count is {@code countNoise}. */
  double computeNoiseCurvature() {
    return baseRate * (1.0 - baseRate) * countNoise;
  }
}
