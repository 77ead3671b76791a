package org.nareva.aggregator.serving;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.nareva.client.Blobs;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.storage.BlobId;

/**
 * The published files of a regional replica. It fetches each once, at full speed, into a cache, so
 * the national tier is affected by neither the number of readers nor their speed.
 */
public final class CachedFiles implements FileSource {
  /** Where the files come from. */
  @FunctionalInterface
  public interface Origin {
    /** Copies {@code file} to {@code output}. The caller checks the hash. */
    void copyFile(BlobRef file, OutputStream output) throws IOException, InterruptedException;
  }

  public static final long DEFAULT_CAPACITY = 1L << 30;

  /** Smaller files have their own queue, so that a version's description waits for no weights. */
  private static final long LARGE_FILE_SIZE = 4 << 20;

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

  private final FileCache cache;
  private final Origin origin;
  private final CallBatcher<BlobId, Boolean> checks = new CallBatcher<>("hash check", 2, TIMEOUT);
  private final CallBatcher<BlobId, Path> smallFetches = new CallBatcher<>("fetch", 2, TIMEOUT);
  private final CallBatcher<BlobId, Path> largeFetches = new CallBatcher<>("fetch", 2, TIMEOUT);

  /** Iterated under its lock, so that no listener runs after its removal. */
  private final Set<Runnable> progressListeners = Collections.synchronizedSet(new HashSet<>());

  private long lastReportNanos = System.nanoTime();

  public CachedFiles(Path directory, long capacity, Origin origin) throws IOException {
    cache = new FileCache(directory, capacity);
    this.origin = origin;
  }

  @Override
  public FileLease leaseFile(BlobRef file) throws IOException, InterruptedException {
    BlobId id = Blobs.toId(file);
    CallBatcher<BlobId, Path> fetches = id.size() < LARGE_FILE_SIZE ? smallFetches : largeFetches;
    return cache.acquireLease(
        getName(id),
        path -> {
          if (!checks.call(id, () -> isIntact(path, id))) {
            fetches.call(id, () -> fetchFile(path, id));
          }
        });
  }

  @Override
  public FileLease leaseFile(BlobRef file, Runnable onProgress)
      throws IOException, InterruptedException {
    progressListeners.add(onProgress);
    try {
      return leaseFile(file);
    } finally {
      progressListeners.remove(onProgress);
    }
  }

  @Override
  public void close() {
    checks.close();
    smallFetches.close();
    largeFetches.close();
  }

  /** The previous call for {@code id} has usually stored the file. */
  private Path fetchFile(Path path, BlobId id) throws IOException, InterruptedException {
    if (!isIntact(path, id)) {
      cache.storeFile(getName(id), id.size(), temporary -> copyVerified(id, temporary));
    }
    return path;
  }

  private void copyVerified(BlobId id, Path target) throws IOException, InterruptedException {
    try (OutputStream output = Files.newOutputStream(target)) {
      origin.copyFile(
          Blobs.toRef(id),
          new FilterOutputStream(output) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              output.write(bytes, offset, length);
              reportProgress();
            }
          });
    }
    if (!isIntact(target, id)) {
      throw new IOException("the fetched content does not match " + id);
    }
  }

  private synchronized void reportProgress() {
    if (System.nanoTime() - lastReportNanos > PROGRESS_INTERVAL.toNanos()) {
      lastReportNanos = System.nanoTime();
      progressListeners.forEach(Runnable::run);
    }
  }

  private static boolean isIntact(Path path, BlobId id) throws IOException {
    try {
      return BlobId.compute(path).equals(id);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static String getName(BlobId id) {
    return id.hash() + "-" + id.size();
  }
}
