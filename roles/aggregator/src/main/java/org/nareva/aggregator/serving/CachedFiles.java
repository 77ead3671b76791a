package org.nareva.aggregator.serving;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.nareva.client.Blobs;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/**
 * Published files that a replica does not store: a region fetches them, and a national replica
 * derives them. Each is obtained once, at full speed, so its origin is affected by neither the
 * number of readers nor their speed. Thread-safe.
 */
public final class CachedFiles implements FileSource {
  /** Where the files come from. */
  @FunctionalInterface
  public interface Origin {
    /** Copies {@code file} to {@code output}. The caller checks the hash. */
    void copyFile(BlobRef file, OutputStream output) throws IOException, InterruptedException;

    /** Returns whether a faster way has created {@code target} with the hash of {@code file}. */
    default boolean tryCreateFile(BlobRef file, Path target, CachedFiles cache)
        throws IOException, InterruptedException {
      return false;
    }
  }

  private static final long MIN_CAPACITY = 1L << 30;

  /** The weights of three versions, their optimizer states, and the deltas that are retained. */
  private static final int CAPACITY_PER_VALUE = 20;

  /** Smaller files have their own queue, so that a version's description waits for no weights. */
  private static final long LARGE_FILE_SIZE = 4 << 20;

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

  private final FileVerifier verifier = new FileVerifier();
  private final Map<BlobId, CountDownLatch> runningStores = new ConcurrentHashMap<>();
  private volatile boolean closed;
  private final FileCache cache;
  private final Origin origin;
  private final CallBatcher<BlobId, Boolean> checks = new CallBatcher<>("hash check", 2, TIMEOUT);
  private final CallBatcher<BlobId, Path> smallFetches = new CallBatcher<>("fetch", 2, TIMEOUT);
  private final CallBatcher<BlobId, Path> largeFetches = new CallBatcher<>("fetch", 2, TIMEOUT);

  /** Iterated under its lock, so that no listener runs after its removal. */
  private final Set<Runnable> progressListeners = Collections.synchronizedSet(new HashSet<>());

  private long lastReportNanos = System.nanoTime();

  public CachedFiles(Path directory, long capacity, int maxIdleCount, Origin origin)
      throws IOException {
    cache = new FileCache(directory, capacity, maxIdleCount);
    this.origin = origin;
  }

  public static long computeCapacity(int dimension) {
    return Math.max(MIN_CAPACITY, (long) CAPACITY_PER_VALUE * dimension);
  }

  @Override
  public FileLease leaseFile(BlobRef file) throws IOException, InterruptedException {
    BlobId id = Blobs.toId(file);
    CallBatcher<BlobId, Path> fetches = id.size() < LARGE_FILE_SIZE ? smallFetches : largeFetches;
    awaitStore(id);
    return cache.acquireLease(
        getName(id),
        path -> {
          if (!verifier.isRecentlyVerified(path, id)
              && !checks.call(id, () -> verifier.isIntact(path, id))) {
            fetches.call(id, () -> fetchFile(path, id, origin));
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

  /** Pins the cached copy of {@code file}, if it is intact. Does not use the origin. */
  public Optional<FileLease> findFile(BlobRef file) throws IOException {
    BlobId id = Blobs.toId(file);
    awaitStore(id);
    try (FileLease lease = cache.addLease(getName(id))) {
      return verifier.isIntact(lease.path(), id)
          ? Optional.of(cache.pinFile(getName(id)))
          : Optional.empty();
    }
  }

  /** Pins the cached copy of {@code file}, which may be damaged. */
  public Optional<FileLease> findUnverifiedFile(BlobRef file) {
    String name = getName(Blobs.toId(file));
    try (FileLease lease = cache.pinFile(name)) {
      return Files.exists(lease.path()) ? Optional.of(cache.pinFile(name)) : Optional.empty();
    }
  }

  /** Returns an unused path for {@link #adoptFile}. The caller deletes what it does not adopt. */
  public Path createTemporaryPath() throws IOException {
    return cache.createTemporaryPath();
  }

  /** Moves {@code temporary}, whose hash the caller has computed, into the cache, and pins it. */
  public FileLease adoptFile(BlobRef file, Path temporary) throws IOException {
    BlobId id = Blobs.toId(file);
    verifier.recordVerification(temporary, id);
    try (var _ = cache.pinFile(getName(id))) {
      cache.installFile(getName(id), temporary);
      return cache.pinFile(getName(id));
    }
  }

  /** Obtains {@code file} from {@code source} on the caller's thread, and pins it. */
  public FileLease storeFile(BlobRef file, Origin source) throws IOException {
    Path temporary = createTemporaryPath();
    try {
      copyVerified(Blobs.toId(file), source, temporary);
      return adoptFile(file, temporary);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the derivation of a file was interrupted");
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Caches {@code content} on {@code executor}. Readers of {@code file} wait for it. */
  public void startStore(BlobRef file, DurableFiles.Writer content, Executor executor) {
    BlobId id = Blobs.toId(file);
    var finished = new CountDownLatch(1);
    if (closed || runningStores.putIfAbsent(id, finished) != null) {
      return;
    }
    executor.execute(
        () -> {
          try (FileLease lease = cache.addLease(getName(id))) {
            fetchFile(lease.path(), id, (_, output) -> content.writeTo(output));
          } catch (IOException | InterruptedException _) {
            // The first reader obtains the file from the origin, and reports the failure.
          } finally {
            runningStores.remove(id);
            finished.countDown();
          }
        });
  }

  /** Protects {@code files} from eviction, and evicts all others that no reader is using. */
  public void retainFiles(List<BlobRef> files) throws IOException {
    cache.retainFiles(
        files.stream().map(file -> getName(Blobs.toId(file))).collect(Collectors.toSet()));
  }

  private void awaitStore(BlobId id) {
    CountDownLatch finished = runningStores.get(id);
    if (finished != null) {
      var _ = Uninterruptibles.awaitUninterruptibly(finished, STORE_TIMEOUT);
    }
  }

  @Override
  public void close() {
    closed = true;
    runningStores.keySet().forEach(this::awaitStore);
    checks.close();
    smallFetches.close();
    largeFetches.close();
  }

  /** The previous call for {@code id} has usually stored the file. */
  @CanIgnoreReturnValue
  private Path fetchFile(Path path, BlobId id, Origin source)
      throws IOException, InterruptedException {
    if (!verifier.isIntact(path, id)) {
      cache.storeFile(getName(id), id.size(), temporary -> copyVerified(id, source, temporary));
    }
    return path;
  }

  private void copyVerified(BlobId id, Origin source, Path target)
      throws IOException, InterruptedException {
    if (source.tryCreateFile(Blobs.toRef(id), target, this)) {
      verifier.recordVerification(target, id);
      return;
    }
    MessageDigest digest = BlobId.createDigest();
    try (OutputStream output = Files.newOutputStream(target)) {
      source.copyFile(
          Blobs.toRef(id),
          new DigestOutputStream(output, digest) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              super.write(bytes, offset, length);
              reportProgress();
            }
          });
    }
    if (!BlobId.of(digest.digest(), Files.size(target)).equals(id)) {
      throw new IOException("the obtained content does not match " + id);
    }
    verifier.recordVerification(target, id);
  }

  private synchronized void reportProgress() {
    if (System.nanoTime() - lastReportNanos > PROGRESS_INTERVAL.toNanos()) {
      lastReportNanos = System.nanoTime();
      progressListeners.forEach(Runnable::run);
    }
  }

  private static String getName(BlobId id) {
    return id.hash() + "-" + id.size();
  }
}
