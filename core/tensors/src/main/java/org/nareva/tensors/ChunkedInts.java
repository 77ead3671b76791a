package org.nareva.tensors;

import java.io.IOException;
import java.util.Objects;
import org.nareva.masking.Segment;

/** A source that can decode only whole chunks of {@link Segment#CHUNK_LENGTH} values. */
public record ChunkedInts(int length, Decoder decoder) implements IntSource {
  @FunctionalInterface
  public interface Decoder {
    /** Stores the chunk {@code [start, start + count)} at {@code target[offset]}. Thread-safe. */
    void decodeChunk(int start, int[] target, int offset, int count) throws IOException;
  }

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public void read(int start, int[] target, int offset, int count) throws IOException {
    Objects.checkFromIndexSize(start, count, length);
    for (int index = 0; index < count; ) {
      int skippedCount = (start + index) % Segment.CHUNK_LENGTH;
      int chunkStart = start + index - skippedCount;
      int chunkLength = Math.min(Segment.CHUNK_LENGTH, length - chunkStart);
      int usedCount = Math.min(count - index, chunkLength - skippedCount);
      if (usedCount == chunkLength) {
        decoder.decodeChunk(chunkStart, target, offset + index, chunkLength);
      } else {
        int[] chunk = new int[chunkLength];
        decoder.decodeChunk(chunkStart, chunk, 0, chunkLength);
        System.arraycopy(chunk, skippedCount, target, offset + index, usedCount);
      }
      index += usedCount;
    }
  }
}
