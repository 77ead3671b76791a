package org.nareva.documents;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.tensors.ChannelChunks;

/**
 * A file that many threads write by position, while its own thread hashes the complete prefix.
 * SHA-256 is serial, so it would otherwise follow the last write. The file is not fsynced.
 */
public final class HashedFile implements Closeable {
  /**
   * Segments in progress for one file. Further ones would only spin on the file's lock, and delay
   * the prefix that the hash waits for.
   */
  public static final int MAX_PENDING_COUNT = 8;

  private final FileChannel channel;
  private final MessageDigest digest = Hashes.createDigest();
  private final ByteBuffer buffer = ByteBuffer.allocate(ChannelChunks.MAX_SIZE);
  private final ExecutorService hasher =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("file-hash").factory());

  /** Used by the hashing thread only. */
  private long hashedSize;

  private long completeSize;

  /** Creates or empties {@code file}. */
  public HashedFile(Path file) throws IOException {
    channel =
        FileChannel.open(
            file,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE);
  }

  public FileChannel getChannel() {
    return channel;
  }

  /** Writes {@code data} after the complete prefix, and adds it to that. */
  public void append(ByteBuffer data) throws IOException {
    int size = data.remaining();
    ChannelChunks.writeFully(channel, completeSize, data);
    completeBytes(size);
  }

  /** Declares that the {@code size} bytes after the complete prefix are written. */
  public void completeBytes(long size) {
    completeSize += size;
    long end = completeSize;
    var _ = hasher.submit(() -> hashPrefix(end)); // The last task repeats a failed read.
  }

  /** Returns the hash and the size of the complete prefix. */
  public BlobRef finish() throws IOException {
    long end = completeSize;
    Future<MessageDigest> result = hasher.submit(() -> hashPrefix(end));
    try {
      return BlobRef.newBuilder()
          .setHash(ByteString.copyFrom(result.get().digest()))
          .setSize(end)
          .build();
    } catch (ExecutionException e) {
      throw new IOException("cannot read a file that was just written", e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the hashing of a file was interrupted");
    }
  }

  @Override
  public void close() throws IOException {
    var _ = hasher.shutdownNow();
    channel.close();
  }

  private MessageDigest hashPrefix(long end) throws IOException {
    while (hashedSize < end) {
      int size = (int) Math.min(buffer.capacity(), end - hashedSize);
      ChannelChunks.readFully(channel, hashedSize, buffer.clear().limit(size));
      digest.update(buffer.flip());
      hashedSize += size;
    }
    return digest;
  }
}
