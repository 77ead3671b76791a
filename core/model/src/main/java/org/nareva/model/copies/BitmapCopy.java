package org.nareva.model.copies;

import static org.nareva.model.copies.TrainingCopy.readBytes;
import static org.nareva.model.copies.TrainingCopy.requireValid;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import org.nareva.model.ModelFile;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.WeightDifference;

/**
 * Format 1 of the {@link TrainingCopy}, which versions saved before an upgrade have.
 *
 * <p>Little-endian: 8 magic bytes, the dimension as I32, one bit for each weight in 64-bit words,
 * and the BF16 value of each weight whose bit is set.
 */
final class BitmapCopy {
  static final String MAGIC = "NAREVAC1";

  private BitmapCopy() {}

  static byte[] encodeWeights(float[] weights) {
    var isNonzero = new BitSet(weights.length);
    for (int index = 0; index < weights.length; index++) {
      if (weights[index] != 0) {
        isNonzero.set(index);
      }
    }
    ByteBuffer output =
        ByteBuffer.allocate(Math.toIntExact(computeSize(weights.length, isNonzero.cardinality())))
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(MAGIC.getBytes(StandardCharsets.US_ASCII))
            .putInt(weights.length)
            .put(Arrays.copyOf(isNonzero.toByteArray(), computeBitmapSize(weights.length)));
    isNonzero.stream()
        .forEach(index -> output.putShort(WeightDifference.roundToBfloat16(weights[index])));
    return output.array();
  }

  /** Overwrites {@code weights}. {@code input} is after the magic of a file of {@code size}. */
  static FloatTensors readModel(InputStream input, long size, float[] weights) throws IOException {
    int dimension = weights.length;
    requireValid(readBytes(input, Integer.BYTES).getInt() == dimension, "dimension");
    BitSet isNonzero = BitSet.valueOf(readBytes(input, computeBitmapSize(dimension)));
    requireValid(isNonzero.length() <= dimension, "last word");
    requireValid(size == computeSize(dimension, isNonzero.cardinality()), "value count");
    ByteBuffer values = readBytes(input, Short.BYTES * isNonzero.cardinality());
    Arrays.fill(weights, 0);
    isNonzero.stream()
        .forEach(index -> weights[index] = Float.intBitsToFloat(values.getShort() << Short.SIZE));
    return ModelFile.createTensors(weights);
  }

  private static int computeBitmapSize(int dimension) {
    return Long.BYTES * Math.ceilDiv(dimension, Long.SIZE);
  }

  private static long computeSize(int dimension, int nonzeroCount) {
    return (long) Short.BYTES * nonzeroCount
        + MAGIC.length()
        + Integer.BYTES
        + computeBitmapSize(dimension);
  }
}
