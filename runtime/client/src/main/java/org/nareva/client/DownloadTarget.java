package org.nareva.client;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import org.nareva.documents.HashedFile;
import org.nareva.storage.BlobId;

/** Overwrites a file with a download, and hashes it on another thread. For one thread at a time. */
public final class DownloadTarget implements Upstream.Sink, Closeable {
  private final HashedFile file;
  private final LongConsumer onProgress;
  private final ByteBuffer buffer = ByteBuffer.allocate(256 << 10);
  private long size;

  /** {@code onProgress} gets the number of bytes so far. */
  public DownloadTarget(Path path, LongConsumer onProgress) throws IOException {
    file = new HashedFile(path);
    this.onProgress = onProgress;
  }

  @Override
  public void accept(ByteBuffer data) throws IOException {
    while (data.hasRemaining()) {
      int count = Math.min(data.remaining(), buffer.remaining());
      buffer.put(data.slice(data.position(), count));
      data.position(data.position() + count);
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
    }
  }

  /** Returns the hash of all bytes. */
  public BlobId finish() throws IOException {
    flushBuffer();
    return Blobs.toId(file.finish());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void flushBuffer() throws IOException {
    size += buffer.position();
    file.append(buffer.flip());
    buffer.clear();
    onProgress.accept(size);
  }
}
