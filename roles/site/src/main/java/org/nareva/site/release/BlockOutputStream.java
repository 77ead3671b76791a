package org.nareva.site.release;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Overwrites a file in large, aligned blocks, which Linux caches in large folios. That makes
 * writing, reading and deleting it cheaper. A BufferedOutputStream flushes at unaligned offsets.
 */
final class BlockOutputStream extends OutputStream {
  static final int BLOCK_SIZE = 256 * 1024;

  private final FileChannel channel;
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_SIZE);

  BlockOutputStream(Path file) throws IOException {
    channel = FileChannel.open(file, CREATE, WRITE);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int index = offset; index < offset + length; ) {
      int count = Math.min(block.remaining(), offset + length - index);
      block.put(bytes, index, count);
      index += count;
      if (!block.hasRemaining()) {
        writeBlock();
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      writeBlock();
      channel.truncate(channel.position());
    }
  }

  private void writeBlock() throws IOException {
    block.flip();
    while (block.hasRemaining()) {
      channel.write(block);
    }
    block.clear();
  }
}
