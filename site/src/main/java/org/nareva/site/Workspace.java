package org.nareva.site;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A site's claim on the process's cores and memory during one round. Used by one thread at a time.
 *
 * <p>A process has one permit for each core, and a site holds model-sized arrays only with a
 * permit. So memory does not grow with the number of sites in the process. An update that must wait
 * for the spec is spilled to a temporary file, which on POSIX systems is unlinked as it is opened.
 */
final class Workspace implements AutoCloseable {
  private static final Semaphore PERMITS =
      new Semaphore(Runtime.getRuntime().availableProcessors(), true);
  private static final int CHUNK_LENGTH = 32 * 1024;

  private final Path directory;
  private final int dimension;
  private boolean permitHeld;
  private float @Nullable [] update;
  private @Nullable FileChannel spillFile;

  Workspace(Path directory, int dimension) {
    this.directory = directory;
    this.dimension = dimension;
  }

  void acquirePermit() throws InterruptedException {
    if (!permitHeld) {
      PERMITS.acquire();
      permitHeld = true;
    }
  }

  void releasePermit() {
    if (permitHeld) {
      permitHeld = false;
      PERMITS.release();
    }
  }

  void putUpdate(float[] values) {
    update = values;
  }

  /** Moves the update to disk, if it is in memory, and releases the permit. */
  void spillUpdate() throws IOException {
    float[] values = update;
    if (values != null) {
      Path file = Files.createTempFile(directory, "update", ".tmp");
      FileChannel channel = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
      spillFile = channel;
      ByteBuffer buffer = allocateBuffer();
      for (int offset = 0; offset < dimension; offset += CHUNK_LENGTH) {
        int count = Math.min(CHUNK_LENGTH, dimension - offset);
        buffer.clear().limit(count * Float.BYTES).asFloatBuffer().put(values, offset, count);
        while (buffer.hasRemaining()) {
          channel.write(buffer);
        }
      }
      update = null;
    }
    releasePermit();
  }

  /** Removes and returns the update. The caller holds the permit. */
  float[] takeUpdate() throws IOException {
    float[] values = update;
    update = null;
    if (values != null) {
      return values;
    }
    if (spillFile == null) {
      throw new IllegalStateException("the workspace holds no update");
    }
    try (FileChannel channel = spillFile.position(0)) {
      values = new float[dimension];
      ByteBuffer buffer = allocateBuffer();
      for (int offset = 0; offset < dimension; offset += CHUNK_LENGTH) {
        int count = Math.min(CHUNK_LENGTH, dimension - offset);
        buffer.clear().limit(count * Float.BYTES);
        while (buffer.hasRemaining()) {
          if (channel.read(buffer) < 0) {
            throw new EOFException("the spilled update is truncated");
          }
        }
        buffer.flip().asFloatBuffer().get(values, offset, count);
      }
      return values;
    }
  }

  @Override
  public void close() throws IOException {
    update = null;
    releasePermit();
    if (spillFile != null) {
      spillFile.close();
    }
  }

  private static ByteBuffer allocateBuffer() {
    return ByteBuffer.allocate(CHUNK_LENGTH * Float.BYTES).order(ByteOrder.nativeOrder());
  }
}
