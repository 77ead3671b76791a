package org.nareva.model;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/**
 * The compact form in which sites download a sparse readmission model.
 *
 * <p>Format 1, little-endian: 8 magic bytes, the dimension as 32 bits, one bit for each weight in
 * 64-bit words, and the BF16 value of each weight whose bit is set. Read as a safetensors header
 * length, the magic exceeds every limit, so the two formats cannot be confused.
 *
 * <p>Rounding errors do not accumulate: a site releases a difference, which the server step adds to
 * its own unrounded state.
 */
public final class TrainingCopy {
  private static final byte[] MAGIC = "NAREVAC1".getBytes(StandardCharsets.US_ASCII);
  private static final int HEADER_SIZE = MAGIC.length + Integer.BYTES;

  /** Larger weights would round to infinity. */
  private static final float MAX_MAGNITUDE = Float.intBitsToFloat(0x7f7f_0000);

  private TrainingCopy() {}

  /**
   * Returns the copy of a built-in model in which at least half of the weights are zero. Any other
   * model is downloaded as it is published.
   */
  public static Optional<byte[]> encode(FloatTensors model) {
    if (!ModelFile.isBuiltIn(model)) {
      return Optional.empty();
    }
    float[] weights = model.values();
    long[] words = new long[Math.ceilDiv(weights.length, Long.SIZE)];
    for (int index = 0; index < weights.length; index++) {
      // Without a branch, which would be mispredicted for every third weight.
      long magnitude = Float.floatToRawIntBits(weights[index]) & Integer.MAX_VALUE;
      words[index / Long.SIZE] |= (-magnitude >>> 63) << index;
    }
    int nonzeroCount = countBits(words);
    if (nonzeroCount > weights.length / 2) {
      return Optional.empty();
    }
    ByteBuffer output =
        ByteBuffer.allocate(Math.toIntExact(computeSize(words.length, nonzeroCount)))
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(MAGIC)
            .putInt(weights.length);
    Arrays.stream(words).forEach(output::putLong);
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        output.putShort(
            roundToBfloat16(weights[wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word)]));
      }
    }
    return Optional.of(output.array());
  }

  /**
   * Reads a training copy of {@code dimension} weights, or else a safetensors file. The values may
   * be NaN or infinite.
   */
  public static FloatTensors read(Path file, int dimension) throws IOException {
    long size = Files.size(file);
    try (InputStream input = Files.newInputStream(file)) {
      if (!Arrays.equals(input.readNBytes(MAGIC.length), MAGIC)) {
        return Safetensors.readFloats(file);
      }
    }
    int wordCount = Math.ceilDiv(dimension, Long.SIZE);
    require(size >= computeSize(wordCount, 0) && size <= computeSize(wordCount, dimension), "size");
    ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    require(input.position(MAGIC.length).getInt() == dimension, "dimension");
    long[] words = new long[wordCount];
    Arrays.setAll(words, _ -> input.getLong());
    require(input.remaining() == (long) Short.BYTES * countBits(words), "value count");
    require(dimension % Long.SIZE == 0 || words[wordCount - 1] >>> dimension == 0, "last word");
    float[] weights = new float[dimension];
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        weights[wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word)] =
            Float.intBitsToFloat(input.getShort() << Short.SIZE);
      }
    }
    return ModelFile.createTensors(weights);
  }

  /** Rounds to nearest, ties to even. */
  private static short roundToBfloat16(float value) {
    int bits = Float.floatToRawIntBits(Math.clamp(value, -MAX_MAGNITUDE, MAX_MAGNITUDE));
    return (short) ((bits + 0x7fff + ((bits >>> Short.SIZE) & 1)) >>> Short.SIZE);
  }

  private static int countBits(long[] words) {
    return Arrays.stream(words).mapToInt(Long::bitCount).sum();
  }

  private static long computeSize(int wordCount, int nonzeroCount) {
    return HEADER_SIZE + (long) Long.BYTES * wordCount + (long) Short.BYTES * nonzeroCount;
  }

  private static void require(boolean condition, String field) throws InvalidTensorFileException {
    if (!condition) {
      throw new InvalidTensorFileException("the training copy has an invalid " + field);
    }
  }
}
