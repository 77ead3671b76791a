package org.nareva.model.copies;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.nareva.model.ModelFile;
import org.nareva.model.nesterov.FeatureStatistics;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/**
 * The training copy of a {@link NesterovState}: its statistics, and the part of its dense iterate
 * that matters. An omitted weight counts as 0 at the sites, but the server step goes on updating
 * it, so it enters the copy once its average is among the largest.
 *
 * <p>After the magic, in little-endian order: the dimension, the {@link FeatureStatistics}, the
 * intercept and each frequent feature's weight as F32, and then each other weight as an unsigned
 * byte, the distance from the previous index, and an F16. A weight of 0 only advances the index.
 */
public final class SparseCopy {
  static final String MAGIC = "NRVSPRS1";

  private static final int MAX_RARE_WEIGHT_COUNT = 1 << 17;
  private static final int MAX_GAP = 255;
  private static final int ENTRY_SIZE = 1 + Short.BYTES;
  private static final float MAX_FLOAT16 = 65_504;

  private SparseCopy() {}

  static byte[] encodeState(FloatTensors state, int dimension) throws InvalidTensorFileException {
    FeatureStatistics statistics = FeatureStatistics.readFrom(state, dimension);
    float[] values = state.values(); // The average, and then the iterate.
    TrainingCopy.requireValid(values.length / 2 >= dimension, "optimizer state");
    int[] frequentIndices = statistics.indices();
    byte[] statisticsBytes = statistics.encode();
    byte[] bytes =
        new byte
            [MAGIC.length()
                + statisticsBytes.length
                + Float.BYTES * (2 + frequentIndices.length)
                + ENTRY_SIZE * (MAX_RARE_WEIGHT_COUNT + dimension / MAX_GAP)];
    ByteBuffer output = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    output.put(MAGIC.getBytes(StandardCharsets.US_ASCII)).putInt(dimension).put(statisticsBytes);
    output.putFloat(values[dimension]);
    for (int index : frequentIndices) {
      output.putFloat(values[dimension + index]);
    }
    float threshold = findThreshold(values, 1, dimension, MAX_RARE_WEIGHT_COUNT);
    for (int index = 1, previousIndex = 0, position = 0; index < dimension; index++) {
      if (position < frequentIndices.length && frequentIndices[position] == index) {
        position++;
      } else if (Math.abs(values[index]) >= threshold) {
        for (; index - previousIndex > MAX_GAP; previousIndex += MAX_GAP) {
          output.put((byte) MAX_GAP).putShort((short) 0);
        }
        float weight = Math.clamp(values[dimension + index], -MAX_FLOAT16, MAX_FLOAT16);
        output.put((byte) (index - previousIndex)).putShort(Float.floatToFloat16(weight));
        previousIndex = index;
      }
    }
    return Arrays.copyOf(bytes, output.position());
  }

  /** Reads what follows the magic, and overwrites all of {@code weights}. */
  static FloatTensors readModel(InputStream stream, float[] weights) throws IOException {
    ByteBuffer input = ByteBuffer.wrap(stream.readAllBytes()).order(ByteOrder.LITTLE_ENDIAN);
    TrainingCopy.requireValid(
        input.remaining() >= Integer.BYTES && input.getInt() == weights.length, "dimension");
    FeatureStatistics statistics = FeatureStatistics.decode(input, weights.length);
    int entriesSize = input.remaining() - Float.BYTES * (1 + statistics.indices().length);
    TrainingCopy.requireValid(entriesSize >= 0 && entriesSize % ENTRY_SIZE == 0, "size");
    Arrays.fill(weights, 0);
    weights[0] = input.getFloat();
    for (int index : statistics.indices()) {
      weights[index] = input.getFloat();
    }
    for (int index = 0; input.hasRemaining(); ) {
      index += Byte.toUnsignedInt(input.get());
      TrainingCopy.requireValid(index < weights.length, "index");
      weights[index] += Float.float16ToFloat(input.getShort());
    }
    return new FloatTensors(
        ModelFile.createLayout(weights.length), weights, statistics.toMetadata());
  }

  /** Returns a positive magnitude that at most {@code maxCount} of the finite values reach. */
  public static float findThreshold(float[] values, int start, int end, int maxCount) {
    // The high bits of non-negative floats are ordered as their values are.
    int[] counts = new int[1 << (Short.SIZE - 1)];
    for (int index = start; index < end; index++) {
      counts[(Float.floatToRawIntBits(values[index]) & Integer.MAX_VALUE) >>> Short.SIZE]++;
    }
    int bucket = counts.length;
    int remaining = maxCount;
    while (bucket > 1 && counts[bucket - 1] <= remaining) {
      remaining -= counts[--bucket];
    }
    return Float.intBitsToFloat(bucket << Short.SIZE);
  }
}
