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
import java.util.zip.CRC32C;
import org.nareva.masking.Segment;

/** The index of a file that holds a vector of any length as blocks of {@link RiceCode}. */
public final class RiceFile {
  private static final int MAX_CHUNK_SIZE = (int) RiceCode.computeMaxSize(CHUNK_LENGTH);

  /** The code loads and stores whole longs beyond its last byte. */
  private static final int PADDING_SIZE = 2 * Long.BYTES;

  /** More segments in progress would only wait for the output's hash, and occupy the heap. */
  private static final int MAX_PENDING_COUNT = 12;

  private final int valueCount;

  /** Each chunk's first byte, and then the file's size. */
  private final long[] positions;

  private final int[] checksums;

  private RiceFile(int valueCount) {
    this.valueCount = valueCount;
    checksums = new int[Math.ceilDiv(valueCount, CHUNK_LENGTH)];
    positions = new long[checksums.length + 1];
  }

  /**
   * Encodes segments in parallel, and writes them on the calling thread. Reads each chunk of {@code
   * values} once, in order within its segment. Returns the index of the output.
   */
  public static RiceFile writeValues(OutputStream output, IntSource values) throws IOException {
    var index = new RiceFile(values.getLength());
    SegmentPool.mapInOrder(
        Segment.split(values.getLength()),
        MAX_PENDING_COUNT,
        segment -> encodeSegment(values, segment),
        (segment, chunks) -> {
          int chunkIndex = segment.start() / CHUNK_LENGTH;
          for (byte[] chunk : chunks) {
            output.write(chunk);
            index.addChunk(chunkIndex++, chunk, chunk.length);
          }
        });
    return index;
  }

  /**
   * Decodes {@code file} once to build its index.
   *
   * @throws IllegalArgumentException unless it holds exactly {@code valueCount} values
   */
  public static RiceFile scanFile(Path file, int valueCount) throws IOException {
    var index = new RiceFile(valueCount);
    try (FileChannel channel = FileChannel.open(file)) {
      long fileSize = channel.size();
      byte[] bytes = new byte[MAX_CHUNK_SIZE + PADDING_SIZE];
      int[] values = new int[CHUNK_LENGTH];
      for (int chunk = 0; chunk < index.checksums.length; chunk++) {
        long position = index.positions[chunk];
        int size = (int) Math.min(MAX_CHUNK_SIZE, fileSize - position);
        ChannelChunks.readFully(channel, position, ByteBuffer.wrap(bytes, 0, size));
        int count = Math.min(CHUNK_LENGTH, valueCount - chunk * CHUNK_LENGTH);
        index.addChunk(chunk, bytes, decodeChunk(bytes, size, values, 0, count));
      }
      RiceCode.requireValid(index.positions[index.checksums.length] == fileSize);
    }
    return index;
  }

  /**
   * Each read of the result opens {@code file}, and fails if it no longer has the indexed bytes.
   */
  public IntSource openValues(Path file) {
    return new ChunkedInts(
        valueCount,
        (start, target, offset, count) -> {
          int chunk = start / CHUNK_LENGTH;
          int size = (int) (positions[chunk + 1] - positions[chunk]);
          byte[] bytes = new byte[size + PADDING_SIZE];
          try (FileChannel channel = FileChannel.open(file)) {
            ChannelChunks.readFully(channel, positions[chunk], ByteBuffer.wrap(bytes, 0, size));
          }
          if (computeChecksum(bytes, size) != checksums[chunk]) {
            throw new IOException(file + " is damaged after byte " + positions[chunk]);
          }
          RiceCode.requireValid(decodeChunk(bytes, size, target, offset, count) == size);
        });
  }

  private void addChunk(int chunkIndex, byte[] bytes, int size) {
    positions[chunkIndex + 1] = positions[chunkIndex] + size;
    checksums[chunkIndex] = computeChecksum(bytes, size);
  }

  private static int computeChecksum(byte[] bytes, int size) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, size);
    return (int) checksum.getValue();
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
