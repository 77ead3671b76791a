package org.nareva.bench.history;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import tools.jackson.databind.JsonNode;

/**
 * Computes the {@link SecretFingerprint} of a safetensors file whose only tensor is the I32
 * "aggregate", from its consecutive parts. It parses the header last, so that wrong bytes fail the
 * file's hash first.
 */
final class AggregateFingerprint {
  private static final int CHUNK_LENGTH = 1 << 15;

  private final SecretFingerprint fingerprint;
  private final ByteArrayOutputStream header = new ByteArrayOutputStream();
  private final ByteBuffer chunk =
      ByteBuffer.allocate(CHUNK_LENGTH * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final int[] values = new int[CHUNK_LENGTH];
  private long headerEnd = Long.BYTES;
  private int valueCount;
  private long sum;

  AggregateFingerprint(SecretFingerprint fingerprint) {
    this.fingerprint = fingerprint;
  }

  void addBytes(byte[] bytes) {
    int offset = 0;
    while (offset < bytes.length && header.size() < headerEnd) {
      header.write(bytes[offset++]);
      if (header.size() == Long.BYTES) {
        headerEnd += ByteBuffer.wrap(header.toByteArray()).order(chunk.order()).getLong();
      }
    }
    while (offset < bytes.length) {
      int count = Math.min(chunk.remaining(), bytes.length - offset);
      chunk.put(bytes, offset, count);
      offset += count;
      if (!chunk.hasRemaining()) {
        addChunk();
      }
    }
  }

  /** Throws {@link IllegalArgumentException} unless the tensor is all that follows the header. */
  long finish() {
    addChunk();
    JsonNode offsets =
        History.MAPPER
            .readTree(header.toByteArray(), Long.BYTES, header.size() - Long.BYTES)
            .requiredAt("/aggregate/data_offsets");
    if (offsets.required(0).asLong() != 0
        || offsets.required(1).asLong() != (long) valueCount * Integer.BYTES) {
      throw new IllegalArgumentException(
          "the aggregate has data_offsets %s, and %d values".formatted(offsets, valueCount));
    }
    return sum;
  }

  private void addChunk() {
    int count = chunk.position() / Integer.BYTES;
    chunk.flip().asIntBuffer().get(values, 0, count);
    chunk.clear();
    sum += fingerprint.compute(values, count, valueCount);
    valueCount += count;
  }
}
