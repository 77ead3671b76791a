package org.nareva.tensors;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import org.nareva.masking.Segment;

/** Positional I/O through one direct buffer for each thread, which saves the JDK's extra copy. */
public final class ChannelChunks {
  /** The size of a chunk of 32-bit values, in bytes. */
  public static final int MAX_SIZE = Segment.CHUNK_LENGTH * Integer.BYTES;

  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(MAX_SIZE));

  private ChannelChunks() {}

  /** Returns a little-endian buffer of {@code size} bytes, valid until this thread's next call. */
  public static ByteBuffer getBuffer(int size) {
    // Only a collection frees direct memory, so a thread that may end soon gets none.
    ByteBuffer buffer = SegmentPool.isPoolThread() ? BUFFER.get() : ByteBuffer.allocate(size);
    return buffer.clear().limit(size).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns {@link #getBuffer} with the file's {@code size} bytes from {@code position}. */
  public static ByteBuffer readChunk(FileChannel channel, long position, int size)
      throws IOException {
    ByteBuffer buffer = getBuffer(size);
    readFully(channel, position, buffer);
    return buffer.flip();
  }

  /** Fills {@code buffer}, or throws {@link EOFException}. */
  public static void readFully(FileChannel channel, long position, ByteBuffer buffer)
      throws IOException {
    for (long end = position + buffer.remaining(); buffer.hasRemaining(); ) {
      if (channel.read(buffer, end - buffer.remaining()) < 0) {
        throw new EOFException("the file is truncated at byte " + (end - buffer.remaining()));
      }
    }
  }

  public static void writeFully(FileChannel channel, long position, ByteBuffer buffer)
      throws IOException {
    for (long end = position + buffer.remaining(); buffer.hasRemaining(); ) {
      channel.write(buffer, end - buffer.remaining());
    }
  }
}
