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
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.nareva.masking.Ring;

/**
 * A site's claim on the process's cores and memory during one round. Used by one thread at a time.
 *
 * <p>A process has one permit for each core, and a site holds model-sized arrays only with a
 * permit. So memory does not grow with the number of sites in the process. An update that must wait
 * for the spec is spilled to a temporary file, which on POSIX systems is unlinked as it is opened.
 *
 * <p>A permit comes with the arrays of its previous holder. New ones for each release would cost
 * page faults and collections: journal/site-cost.md.
 */
final class Workspace implements AutoCloseable {
  private static final Semaphore PERMITS =
      new Semaphore(Runtime.getRuntime().availableProcessors(), true);
  private static final Deque<Buffers> IDLE_BUFFERS = new ConcurrentLinkedDeque<>();
  private static final int CHUNK_LENGTH = 32 * 1024;

  private final Path directory;
  private final int dimension;

  /** Null unless this workspace holds a permit. */
  private @Nullable Buffers buffers;

  private float @Nullable [] update;
  private @Nullable FileChannel spillFile;

  private static final class Buffers {
    float[] model = {};
    int[] release = {};
  }

  Workspace(Path directory, int dimension) {
    this.directory = directory;
    this.dimension = dimension;
  }

  void acquirePermit() throws InterruptedException {
    if (buffers == null) {
      PERMITS.acquire();
      buffers = Objects.requireNonNullElseGet(IDLE_BUFFERS.pollFirst(), Buffers::new);
    }
  }

  void releasePermit() {
    if (buffers != null) {
      IDLE_BUFFERS.addFirst(buffers);
      buffers = null;
      PERMITS.release();
    }
  }

  /**
   * Returns {@code dimension} arbitrary values. They are reused only after {@link
   * #restoreModelBuffer}, so a trainer that ignores its timeout cannot reach a later update.
   */
  float[] takeModelBuffer() {
    float[] model = getBuffers().model;
    getBuffers().model = new float[0];
    return model.length == dimension ? model : new float[dimension];
  }

  /** Lets the next holder of the permit overwrite {@code model}. */
  void restoreModelBuffer(float[] model) {
    getBuffers().model = model;
  }

  /** Returns arbitrary values of the padded length, for use until the permit is released. */
  int[] getReleaseBuffer() {
    int length = Ring.getPaddedLength(dimension);
    if (getBuffers().release.length != length) {
      getBuffers().release = new int[length];
    }
    return getBuffers().release;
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
      // No trainer sees this array, so it can stay with the permit.
      values = takeModelBuffer();
      restoreModelBuffer(values);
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

  private Buffers getBuffers() {
    return Objects.requireNonNull(buffers, "the workspace holds no permit");
  }

  private static ByteBuffer allocateBuffer() {
    return ByteBuffer.allocate(CHUNK_LENGTH * Float.BYTES).order(ByteOrder.nativeOrder());
  }
}
