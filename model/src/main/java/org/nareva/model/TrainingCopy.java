package org.nareva.model;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;

/**
 * The compact form in which sites download a sparse readmission model.
 *
 * <p>Format 1, little-endian: 8 magic bytes, the dimension as 32 bits, one bit for each weight in
 * 64-bit words, and the BF16 value of each weight whose bit is set. Read as a safetensors header
 * length, the magic exceeds every limit, so the two formats cannot be confused. Format 2, for a
 * model with an {@link InterceptQuery}, has its share and scale as F64 after the dimension.
 *
 * <p>Rounding errors do not accumulate: a site releases a difference, which the server step adds to
 * its own unrounded state.
 */
public final class TrainingCopy {
  private static final byte[] MAGIC = "NAREVAC1".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] QUERY_MAGIC = "NAREVAC2".getBytes(StandardCharsets.US_ASCII);
  private static final int QUERY_SIZE = 2 * Double.BYTES;
  private static final int HEADER_SIZE = MAGIC.length + Integer.BYTES;

  /** The values of this many words, at most 128 KiB, are decoded in the cache. */
  private static final int CHUNK_WORD_COUNT = 1024;

  /** Larger weights would round to infinity. */
  private static final float MAX_MAGNITUDE = Float.intBitsToFloat(0x7f7f_0000);

  private static final float[] ZEROS = new float[Long.SIZE];

  private TrainingCopy() {}

  /**
   * Returns the copy of a built-in model in which at least half of the weights are zero. Any other
   * model is downloaded as it is published.
   */
  public static Optional<byte[]> encode(FloatTensors model) throws InvalidTensorFileException {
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
    int nonzeroCount = countBits(words, 0, words.length);
    if (nonzeroCount > weights.length / 2) {
      return Optional.empty();
    }
    Optional<InterceptQuery> query = InterceptQuery.findIn(model);
    long size = computeSize(words.length, nonzeroCount) + (query.isPresent() ? QUERY_SIZE : 0);
    ByteBuffer output =
        ByteBuffer.allocate(Math.toIntExact(size))
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(query.isPresent() ? QUERY_MAGIC : MAGIC)
            .putInt(weights.length);
    query.ifPresent(value -> output.putDouble(value.share()).putDouble(value.scale()));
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
    return read(file, new float[dimension]);
  }

  /** As {@link #read(Path, int)}, but a training copy overwrites all of {@code weights}. */
  public static FloatTensors read(Path file, float[] weights) throws IOException {
    int dimension = weights.length;
    long fileSize = Files.size(file);
    try (FileChannel input = FileChannel.open(file)) {
      ByteBuffer buffer =
          ByteBuffer.allocate(CHUNK_WORD_COUNT * Long.SIZE * Short.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN);
      byte[] magic = new byte[(int) Math.min(fileSize, MAGIC.length)];
      readBytes(input, buffer, magic.length).get(magic);
      boolean hasQuery = Arrays.equals(magic, QUERY_MAGIC);
      if (!hasQuery && !Arrays.equals(magic, MAGIC)) {
        FloatTensors model = Safetensors.readFloats(file);
        var _ = InterceptQuery.findIn(model); // A failure during training would cost budget.
        return model;
      }
      long size = fileSize - (hasQuery ? QUERY_SIZE : 0);
      int wordCount = Math.ceilDiv(dimension, Long.SIZE);
      require(
          size >= computeSize(wordCount, 0) && size <= computeSize(wordCount, dimension), "size");
      require(readBytes(input, buffer, Integer.BYTES).getInt() == dimension, "dimension");
      Map<String, String> metadata = Map.of();
      if (hasQuery) {
        readBytes(input, buffer, QUERY_SIZE);
        metadata =
            InterceptQuery.createFromStored(buffer.getDouble(), buffer.getDouble()).toMetadata();
      }
      long[] words = new long[wordCount];
      for (int start = 0; start < wordCount; start += CHUNK_WORD_COUNT) {
        int count = Math.min(CHUNK_WORD_COUNT, wordCount - start);
        readBytes(input, buffer, count * Long.BYTES).asLongBuffer().get(words, start, count);
      }
      require(size == computeSize(wordCount, countBits(words, 0, wordCount)), "value count");
      require(dimension % Long.SIZE == 0 || words[wordCount - 1] >>> dimension == 0, "last word");
      short[] values = new short[CHUNK_WORD_COUNT * Long.SIZE];
      for (int start = 0; start < wordCount; start += CHUNK_WORD_COUNT) {
        int end = Math.min(start + CHUNK_WORD_COUNT, wordCount);
        int count = countBits(words, start, end);
        readBytes(input, buffer, count * Short.BYTES).asShortBuffer().get(values, 0, count);
        expandWords(words, start, end, values, weights);
      }
      return new FloatTensors(ModelFile.createLayout(dimension), weights, metadata);
    }
  }

  /** Stores the weights of {@code words[start, end)}, whose nonzero ones are {@code values}. */
  private static void expandWords(
      long[] words, int start, int end, short[] values, float[] weights) {
    int valueIndex = 0;
    for (int wordIndex = start; wordIndex < end; wordIndex++) {
      int offset = wordIndex * Long.SIZE;
      System.arraycopy(ZEROS, 0, weights, offset, Math.min(Long.SIZE, weights.length - offset));
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        weights[offset + Long.numberOfTrailingZeros(word)] =
            Float.intBitsToFloat(values[valueIndex++] << Short.SIZE);
      }
    }
  }

  /** Returns {@code buffer}, holding exactly the next {@code size} bytes of {@code input}. */
  private static ByteBuffer readBytes(FileChannel input, ByteBuffer buffer, int size)
      throws IOException {
    buffer.clear().limit(size);
    while (buffer.hasRemaining()) {
      require(input.read(buffer) >= 0, "size");
    }
    return buffer.flip();
  }

  /** Rounds to nearest, ties to even. */
  static short roundToBfloat16(float value) {
    int bits = Float.floatToRawIntBits(Math.clamp(value, -MAX_MAGNITUDE, MAX_MAGNITUDE));
    return (short) ((bits + 0x7fff + ((bits >>> Short.SIZE) & 1)) >>> Short.SIZE);
  }

  private static int countBits(long[] words, int start, int end) {
    int count = 0;
    for (int index = start; index < end; index++) {
      count += Long.bitCount(words[index]);
    }
    return count;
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
