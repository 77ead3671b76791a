package org.nareva.tensors;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Objects;
import org.nareva.masking.Segment;

/**
 * {@code length} little-endian floats from {@code byteOffset} of a file. The caller closes {@code
 * channel}. Thread-safe.
 */
public record FileFloats(FileChannel channel, long byteOffset, int length)
    implements FloatSource, FloatSink {
  @Override
  public int getLength() {
    return length;
  }

  @Override
  public void read(int start, float[] target, int offset, int count) throws IOException {
    Objects.checkFromIndexSize(start, count, length);
    for (int index = 0; index < count; index += Segment.CHUNK_LENGTH) {
      int chunkLength = Math.min(Segment.CHUNK_LENGTH, count - index);
      ChannelChunks.readChunk(channel, getPosition(start + index), chunkLength * Float.BYTES)
          .asFloatBuffer()
          .get(target, offset + index, chunkLength);
    }
  }

  @Override
  public void write(int start, float[] source, int offset, int count) throws IOException {
    Objects.checkFromIndexSize(start, count, length);
    for (int index = 0; index < count; index += Segment.CHUNK_LENGTH) {
      int chunkLength = Math.min(Segment.CHUNK_LENGTH, count - index);
      ByteBuffer buffer = ChannelChunks.getBuffer(chunkLength * Float.BYTES);
      buffer.asFloatBuffer().put(source, offset + index, chunkLength);
      ChannelChunks.writeFully(channel, getPosition(start + index), buffer);
    }
  }

  private long getPosition(int index) {
    return byteOffset + (long) index * Float.BYTES;
  }
}
