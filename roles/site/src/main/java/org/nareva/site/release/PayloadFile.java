package org.nareva.site.release;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.nareva.masking.Mask;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.site.storage.PlatformTask;
import org.nareva.storage.BlobId;
import org.nareva.storage.TaskFailures;
import org.nareva.tensors.ChannelChunks;

/**
 * A payload whose segments are written in parallel. The thread that opened it hashes the complete
 * prefix as it is stored, and starts writing that prefix back to the disk.
 */
final class PayloadFile implements Closeable {
  /** Linux caches aligned writes of this size in large folios, which are cheaper in every use. */
  private static final int BLOCK_SIZE = 256 * 1024;

  private static final int MIN_WRITE_BACK_SIZE = 16 << 20;

  private final FileChannel channel;
  private final MessageDigest digest = BlobId.createDigest();
  private final ByteBuffer hashBuffer = ByteBuffer.allocate(BLOCK_SIZE / 2);
  private long hashedSize;
  private long writeBackSize;
  private Future<?> writeBack = Futures.immediateVoidFuture();

  PayloadFile(Path file) throws IOException {
    channel = FileChannel.open(file, CREATE, READ, WRITE, TRUNCATE_EXISTING);
  }

  /** Appends packed groups from a position, for one thread. */
  final class RangeWriter {
    private final ByteBuffer buffer =
        ByteBuffer.allocate(BLOCK_SIZE + Mask.GROUP_LENGTH * Integer.BYTES);
    private long position;

    RangeWriter(long position) {
      this.position = position;
    }

    /** Returns the buffer to append to, which has space for one group. */
    ByteBuffer getBuffer() throws IOException {
      int sizeToBoundary = BLOCK_SIZE - (int) (position % BLOCK_SIZE);
      if (buffer.position() >= sizeToBoundary) {
        writePrefix(sizeToBoundary);
      }
      return buffer;
    }

    void flush() throws IOException {
      writePrefix(buffer.position());
    }

    private void writePrefix(int size) throws IOException {
      ChannelChunks.writeFully(channel, position, buffer.slice(0, size));
      position += size;
      buffer.flip().position(size).compact();
    }
  }

  /** Declares that the first {@code size} bytes are written. */
  void completePrefix(long size) throws IOException {
    if (size - writeBackSize >= MIN_WRITE_BACK_SIZE && writeBack.isDone()) {
      awaitWriteBack();
      writeBackSize = size;
      writeBack =
          PlatformTask.EXECUTOR.submit(
              () -> {
                channel.force(/* metaData= */ false);
                return true;
              });
    }
    while (hashedSize < size) {
      int count = (int) Math.min(hashBuffer.capacity(), size - hashedSize);
      ChannelChunks.readFully(channel, hashedSize, hashBuffer.clear().limit(count));
      digest.update(hashBuffer.flip());
      hashedSize += count;
    }
  }

  /** Appends {@code trailer} to the complete prefix, and returns the file's hash and size. */
  BlobRef finishFile(byte[] trailer) throws IOException {
    ChannelChunks.writeFully(channel, hashedSize, ByteBuffer.wrap(trailer));
    completePrefix(hashedSize + trailer.length);
    return BlobRef.newBuilder()
        .setHash(ByteString.copyFrom(digest.digest()))
        .setSize(hashedSize)
        .build();
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      awaitWriteBack();
    }
  }

  /** Linux reports a failed write-back only once, so the final fsync would not. */
  private void awaitWriteBack() throws IOException {
    try {
      var _ = Uninterruptibles.getUninterruptibly(writeBack);
    } catch (ExecutionException failure) {
      writeBack = Futures.immediateVoidFuture();
      throw TaskFailures.unwrapCause(failure);
    }
  }
}
