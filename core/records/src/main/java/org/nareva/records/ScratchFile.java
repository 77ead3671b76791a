package org.nareva.records;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Integers in an unlinked file, so that nothing remains after a crash. One thread appends and
 * flushes them; afterwards any number may read. It uses no {@code FileChannel}, which the interrupt
 * of one reader would close for all.
 */
final class ScratchFile implements Closeable {
  private static final int CHUNK_SIZE = 64 * 1024;

  private final RandomAccessFile file;
  private final ByteBuffer writeBuffer = allocateChunk();
  private long size;

  ScratchFile(Path directory) throws IOException {
    Path path = Files.createTempFile(directory, "records", ".tmp");
    try {
      file = new RandomAccessFile(path.toFile(), "rw");
    } finally {
      Files.delete(path);
    }
  }

  void appendInt(int value) throws IOException {
    if (!writeBuffer.putInt(value).hasRemaining()) {
      flush();
    }
  }

  synchronized void flush() throws IOException {
    file.write(writeBuffer.array(), writeBuffer.arrayOffset(), writeBuffer.position());
    size += writeBuffer.position();
    writeBuffer.clear();
  }

  /** Returns the offset of the next appended integer. */
  synchronized long getAppendOffset() {
    return size + writeBuffer.position();
  }

  Reader createReader() {
    return new Reader();
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }

  /** Returns the count of bytes read. */
  private synchronized int readChunk(long offset, long endOffset, ByteBuffer chunk)
      throws IOException {
    if (offset >= size) {
      throw new EOFException("offset " + offset + " is at the end of the scratch file");
    }
    int length = (int) Math.min(CHUNK_SIZE, Math.min(size, endOffset) - offset);
    file.seek(offset);
    file.readFully(chunk.array(), chunk.arrayOffset(), length);
    return length;
  }

  private static ByteBuffer allocateChunk() {
    return ByteBuffer.allocate(CHUNK_SIZE).order(ByteOrder.nativeOrder());
  }

  /** Reads from the start of the file. Not thread-safe. */
  final class Reader {
    private final ByteBuffer chunk = allocateChunk();
    private final int[] values = new int[CHUNK_SIZE / Integer.BYTES];
    private int valueCount;
    private int nextIndex;
    private long offset;
    private long endOffset = Long.MAX_VALUE;

    private Reader() {}

    /** Continues at {@code start}, and reads ahead no further than {@code end}. */
    void seekRange(long start, long end) {
      offset = start;
      endOffset = end;
      nextIndex = valueCount;
    }

    int readInt() throws IOException {
      if (nextIndex == valueCount) {
        fillValues();
      }
      return values[nextIndex++];
    }

    private void fillValues() throws IOException {
      int length = readChunk(offset, endOffset, chunk);
      offset += length;
      valueCount = length / Integer.BYTES;
      nextIndex = 0;
      chunk.asIntBuffer().get(values, 0, valueCount);
    }
  }
}
