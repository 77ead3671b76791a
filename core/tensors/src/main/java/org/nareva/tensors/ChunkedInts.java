package org.nareva.tensors;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Objects;
import org.nareva.masking.Segment;

/** A source that can decode only whole chunks of {@link Segment#CHUNK_LENGTH} values. */
public record ChunkedInts(int length, Decoder decoder) implements IntSource {
  /** This many threads decode faster than one hashes. */
  private static final int MAX_PENDING_COUNT = Math.min(8, SegmentPool.MAX_PENDING_COUNT);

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

  /** Decodes segments in parallel, and writes them on the calling thread. */
  @Override
  public void writeBytes(OutputStream output) throws IOException {
    byte[][] buffers = new byte[MAX_PENDING_COUNT][];
    SegmentPool.mapInOrder(
        Segment.split(length),
        MAX_PENDING_COUNT,
        segment -> {
          int slot = segment.index() % buffers.length;
          if (buffers[slot] == null) {
            buffers[slot] = new byte[segment.length() * Integer.BYTES];
          }
          decodeSegment(segment, buffers[slot]);
          return buffers[slot];
        },
        (segment, bytes) -> {
          int size = segment.length() * Integer.BYTES;
          // The JDK copies each write to a direct buffer of its size.
          for (int offset = 0; offset < size; offset += ChannelChunks.MAX_SIZE) {
            output.write(bytes, offset, Math.min(ChannelChunks.MAX_SIZE, size - offset));
          }
        });
  }

  @Override
  public int[] toArray() throws IOException {
    int[] values = new int[length];
    SegmentPool.forEach(
        Segment.split(length),
        segment -> read(segment.start(), values, segment.start(), segment.length()));
    return values;
  }

  private void decodeSegment(Segment segment, byte[] bytes) throws IOException {
    IntBuffer target = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    int[] values = new int[Math.min(Segment.CHUNK_LENGTH, segment.length())];
    for (int start = segment.start(); start < segment.end(); start += values.length) {
      int count = Math.min(values.length, segment.end() - start);
      decoder.decodeChunk(start, values, 0, count);
      target.put(values, 0, count);
    }
  }
}
