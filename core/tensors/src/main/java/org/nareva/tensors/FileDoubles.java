package org.nareva.tensors;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Objects;

/** A file of {@code length} little-endian doubles. The caller closes it. Thread-safe. */
public record FileDoubles(FileChannel channel, int length) implements DoubleSource {
  private static final int CHUNK_LENGTH = ChannelChunks.MAX_SIZE / Double.BYTES;

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public void read(int start, double[] target, int offset, int count) throws IOException {
    Objects.checkFromIndexSize(start, count, length);
    for (int index = 0; index < count; index += CHUNK_LENGTH) {
      int chunkLength = Math.min(CHUNK_LENGTH, count - index);
      long position = (long) (start + index) * Double.BYTES;
      ChannelChunks.readChunk(channel, position, chunkLength * Double.BYTES)
          .asDoubleBuffer()
          .get(target, offset + index, chunkLength);
    }
  }

  /** Overwrites the values {@code [start, start + count)} from {@code source[0]}. */
  public void write(int start, double[] source, int count) throws IOException {
    Objects.checkFromIndexSize(start, count, length);
    for (int index = 0; index < count; index += CHUNK_LENGTH) {
      int chunkLength = Math.min(CHUNK_LENGTH, count - index);
      ByteBuffer buffer = ChannelChunks.getBuffer(chunkLength * Double.BYTES);
      buffer.asDoubleBuffer().put(source, index, chunkLength);
      ChannelChunks.writeFully(channel, (long) (start + index) * Double.BYTES, buffer);
    }
  }
}
