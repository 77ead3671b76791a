package org.nareva.tensors;

import static org.nareva.masking.Segment.CHUNK_LENGTH;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nareva.masking.Segment;

/** A vector of any length as consecutive blocks of {@link RiceCode}, in bounded memory. */
public final class RiceFile {
  private static final int MAX_CHUNK_SIZE = (int) RiceCode.computeMaxSize(CHUNK_LENGTH);

  /** The code loads and stores whole longs beyond its last byte. */
  private static final int PADDING_SIZE = 2 * Long.BYTES;

  /** More segments in progress would only wait for the output's hash, and occupy the heap. */
  private static final int MAX_PENDING_COUNT = 12;

  private RiceFile() {}

  /** Encodes segments in parallel, and writes them on the calling thread. */
  public static void writeValues(OutputStream output, IntSource values) throws IOException {
    SegmentPool.mapInOrder(
        Segment.split(values.getLength()),
        MAX_PENDING_COUNT,
        segment -> encodeSegment(values, segment),
        (_, chunks) -> {
          for (byte[] chunk : chunks) {
            output.write(chunk);
          }
        });
  }

  /**
   * Decodes {@code file} once to find its chunks. Each read of the result opens it again.
   *
   * @throws IllegalArgumentException unless it holds exactly {@code valueCount} values
   */
  public static IntSource openValues(Path file, int valueCount) throws IOException {
    long[] positions = new long[Math.ceilDiv(valueCount, CHUNK_LENGTH) + 1];
    try (FileChannel channel = FileChannel.open(file)) {
      long fileSize = channel.size();
      byte[] bytes = new byte[MAX_CHUNK_SIZE + PADDING_SIZE];
      int[] values = new int[CHUNK_LENGTH];
      for (int chunk = 0; chunk < positions.length - 1; chunk++) {
        int size = (int) Math.min(MAX_CHUNK_SIZE, fileSize - positions[chunk]);
        ChannelChunks.readFully(channel, positions[chunk], ByteBuffer.wrap(bytes, 0, size));
        int count = Math.min(CHUNK_LENGTH, valueCount - chunk * CHUNK_LENGTH);
        positions[chunk + 1] = positions[chunk] + decodeChunk(bytes, size, values, 0, count);
      }
      RiceCode.requireValid(positions[positions.length - 1] == fileSize);
    }
    return new ChunkedInts(
        valueCount,
        (start, target, offset, count) -> {
          long position = positions[start / CHUNK_LENGTH];
          int size = (int) (positions[start / CHUNK_LENGTH + 1] - position);
          byte[] bytes = new byte[size + PADDING_SIZE];
          try (FileChannel channel = FileChannel.open(file)) {
            ChannelChunks.readFully(channel, position, ByteBuffer.wrap(bytes, 0, size));
          }
          RiceCode.requireValid(decodeChunk(bytes, size, target, offset, count) == size);
        });
  }

  private static List<byte[]> encodeSegment(IntSource source, Segment segment) throws IOException {
    List<byte[]> chunks = new ArrayList<>();
    int[] values = new int[CHUNK_LENGTH];
    byte[] bytes = new byte[MAX_CHUNK_SIZE + PADDING_SIZE];
    for (int start = segment.start(); start < segment.end(); start += CHUNK_LENGTH) {
      int count = Math.min(CHUNK_LENGTH, segment.end() - start);
      source.read(start, values, 0, count);
      int size = 0;
      for (int index = 0; index < count; index += RiceCode.BLOCK_LENGTH) {
        int end = Math.min(count, index + RiceCode.BLOCK_LENGTH);
        size = RiceCode.encodeBlock(values, index, end, bytes, size);
      }
      chunks.add(Arrays.copyOf(bytes, size));
    }
    return chunks;
  }

  /** Returns how many of the {@code size} bytes the chunk takes. */
  private static int decodeChunk(byte[] bytes, int size, int[] target, int offset, int count) {
    int usedSize = 0;
    for (int index = offset; index < offset + count; index += RiceCode.BLOCK_LENGTH) {
      int end = Math.min(offset + count, index + RiceCode.BLOCK_LENGTH);
      usedSize = RiceCode.decodeBlock(bytes, usedSize, size, target, index, end);
    }
    RiceCode.requireValid(usedSize <= size);
    return usedSize;
  }
}
