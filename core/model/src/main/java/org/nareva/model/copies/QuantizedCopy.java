package org.nareva.model.copies;

import static org.nareva.model.copies.TrainingCopy.requireValid;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.nareva.model.ModelFile;
import org.nareva.model.hospital.InterceptQuery;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/**
 * Format 2 of the {@link TrainingCopy}.
 *
 * <p>Little-endian: 8 magic bytes; the dimension as I32; the quantization step as F32; the {@link
 * InterceptQuery}'s share and scale as F64, or two zeros; the number of exact values as I32; the
 * exact values as F32; and a {@link HuffmanEncoder} stream with a 4-bit code for each weight, low
 * bits first. A code is a multiple of the step from -7 to 7 in two's complement, or -8 for the next
 * exact value.
 */
final class QuantizedCopy {
  static final String MAGIC = "NAREVAC2";

  private static final int HEADER_SIZE =
      MAGIC.length() + 2 * Integer.BYTES + Float.BYTES + 2 * Double.BYTES;
  private static final int CODE_BITS = 4;
  private static final int CODE_MASK = (1 << CODE_BITS) - 1;
  private static final int MAX_LEVEL = 7;
  private static final int EXACT_CODE = 8;
  private static final long HIGH_CODE_BITS = 0x8888_8888_8888_8888L;
  private static final int CHUNK_SIZE = 32 * 1024;

  private QuantizedCopy() {}

  /** A {@code step} of 0 is lossless. The weights at {@code exactIndices} are never rounded. */
  static byte[] encodeModel(FloatTensors model, float step, List<Integer> exactIndices)
      throws InvalidTensorFileException {
    float[] weights = model.values();
    byte[] codes = new byte[Math.ceilDiv(weights.length, 2)];
    var isExact = new BitSet(weights.length);
    exactIndices.forEach(isExact::set);
    for (int start = 0; start < weights.length; start += CHUNK_SIZE) {
      int end = Math.min(start + CHUNK_SIZE, weights.length);
      quantizeRange(weights, start, end, step, codes, isExact);
    }
    for (int index = isExact.nextSetBit(0); index >= 0; index = isExact.nextSetBit(index + 1)) {
      int shift = getCodeShift(index);
      codes[index / 2] =
          (byte) ((codes[index / 2] & ~(CODE_MASK << shift)) | (EXACT_CODE << shift));
    }
    byte[] compressed = HuffmanEncoder.encodeBytes(codes);
    Optional<InterceptQuery> query = InterceptQuery.findIn(model);
    int exactCount = isExact.cardinality();
    ByteBuffer output =
        ByteBuffer.allocate(
                Math.toIntExact(HEADER_SIZE + (long) Float.BYTES * exactCount + compressed.length))
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(MAGIC.getBytes(StandardCharsets.US_ASCII))
            .putInt(weights.length)
            .putFloat(step)
            .putDouble(query.map(InterceptQuery::share).orElse(0.0))
            .putDouble(query.map(InterceptQuery::scale).orElse(0.0))
            .putInt(exactCount);
    isExact.stream().forEach(index -> output.putFloat(weights[index]));
    return output.put(compressed).array();
  }

  /** Overwrites {@code weights}. {@code input} is after the magic of a file of {@code size}. */
  static FloatTensors readModel(InputStream input, long size, float[] weights) throws IOException {
    ByteBuffer header = TrainingCopy.readBytes(input, HEADER_SIZE - MAGIC.length());
    requireValid(header.getInt() == weights.length, "dimension");
    float step = header.getFloat();
    requireValid(step >= 0 && Float.isFinite(step), "step");
    double share = header.getDouble();
    double scale = header.getDouble();
    Map<String, String> metadata =
        share == 0 && scale == 0
            ? Map.of()
            : InterceptQuery.createFromStored(share, scale).toMetadata();
    int exactCount = header.getInt();
    requireValid(exactCount >= 0 && exactCount <= weights.length, "exact value count");
    long streamSize = size - HEADER_SIZE - (long) Float.BYTES * exactCount;
    long maxStreamSize = HuffmanEncoder.computeMaxSize(Math.ceilDiv(weights.length, 2));
    requireValid(streamSize > 0 && streamSize <= maxStreamSize, "size");
    ByteBuffer exactValues = TrainingCopy.readBytes(input, Float.BYTES * exactCount);
    var codes = new HuffmanDecoder(input, Math.toIntExact(streamSize));
    readWeights(codes, step, exactValues, weights);
    codes.requireEnd();
    requireValid(!exactValues.hasRemaining(), "exact value count");
    return new FloatTensors(ModelFile.createLayout(weights.length), weights, metadata);
  }

  private static void quantizeRange(
      float[] weights, int start, int end, float step, byte[] codes, BitSet isExact) {
    for (int index = start; index < end; index++) {
      // At step 0, the level of a zero weight is NaN, which casts to 0, and others are infinite.
      double level = Math.rint(weights[index] / step);
      if (Math.abs(level) > MAX_LEVEL) {
        isExact.set(index);
      } else {
        codes[index >> 1] |= (byte) (((int) level & CODE_MASK) << getCodeShift(index));
      }
    }
  }

  private static void readWeights(
      HuffmanDecoder codes, float step, ByteBuffer exactValues, float[] weights)
      throws IOException {
    float[] valuesByCode = new float[CODE_MASK + 1];
    for (int level = -MAX_LEVEL; level <= MAX_LEVEL; level++) {
      valuesByCode[level & CODE_MASK] = level * step;
    }
    byte[] chunk = new byte[CHUNK_SIZE];
    for (int start = 0; start < weights.length; start += 2 * CHUNK_SIZE) {
      int count = Math.min(2 * CHUNK_SIZE, weights.length - start);
      codes.decodeBytes(chunk, Math.ceilDiv(count, 2));
      decodeChunk(chunk, valuesByCode, weights, start, count);
      copyExactValuesOfChunk(chunk, exactValues, weights, start, count);
    }
  }

  /** Stores zero for an exact value. */
  private static void decodeChunk(
      byte[] chunk, float[] valuesByCode, float[] weights, int start, int count) {
    int mask = valuesByCode.length - 1; // Unlike CODE_MASK, it lets C2 omit the range checks.
    for (int index = 0; index < count / 2; index++) {
      int codes = chunk[index];
      weights[start + 2 * index] = valuesByCode[codes & mask];
      weights[start + 2 * index + 1] = valuesByCode[(codes >> CODE_BITS) & mask];
    }
    if (count % 2 == 1) {
      weights[start + count - 1] = valuesByCode[chunk[count / 2] & mask];
    }
  }

  /** Tests 16 codes at once, since few are {@link #EXACT_CODE}. */
  private static void copyExactValuesOfChunk(
      byte[] chunk, ByteBuffer exactValues, float[] weights, int start, int count)
      throws InvalidTensorFileException {
    for (int first = 0; first < count; first += Long.SIZE / CODE_BITS) {
      long codes = (long) HuffmanDecoder.LONG_VIEW.get(chunk, first / 2);
      // The addition sets the high bit of each code that has one of its other bits.
      long matches = codes & ~((codes & ~HIGH_CODE_BITS) + ~HIGH_CODE_BITS) & HIGH_CODE_BITS;
      for (; matches != 0; matches &= matches - 1) {
        int index = first + Long.numberOfTrailingZeros(matches) / CODE_BITS;
        if (index < count) {
          requireValid(exactValues.hasRemaining(), "exact value count");
          weights[start + index] = exactValues.getFloat();
        }
      }
    }
  }

  private static int getCodeShift(int index) {
    return (index & 1) * CODE_BITS;
  }
}
