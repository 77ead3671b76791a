package org.nareva.aggregator.http;

import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.Lock;
import org.nareva.aggregator.serving.CallBatcher;
import org.nareva.aggregator.serving.FileCache;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.storage.DurableFiles;

/** Keeps large computed responses on disk, so that their slow readers hold no heap. */
final class ResponseCache implements AutoCloseable {
  private static final long CAPACITY = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final FileCache cache;
  private final CallBatcher<String, Path> latestWrites = new CallBatcher<>("response", 2, TIMEOUT);
  private final CallBatcher<String, Path> numberedWrites =
      new CallBatcher<>("response", 2, TIMEOUT);

  /** Both queues can hold a key, and storing it twice would abort the first readers. */
  private final Striped<Lock> locks = Striped.lazyWeakLock(1024);

  ResponseCache(Path directory) throws IOException {
    // Earlier files were not fsynced, and may be in another release's format.
    DurableFiles.deleteRecursively(directory);
    cache = new FileCache(directory, CAPACITY, Integer.MAX_VALUE);
  }

  /**
   * Returns the response that {@code key} determines, from {@code generator} if it is not cached.
   */
  Reply getReply(String key, String contentType, boolean isNumbered, Callable<byte[]> generator)
      throws IOException, InterruptedException {
    CallBatcher<String, Path> writes = isNumbered ? numberedWrites : latestWrites;
    FileLease lease =
        cache.acquireLease(
            key,
            path -> {
              if (Files.notExists(path)) {
                writes.call(key, () -> storeResponse(key, path, generator));
              }
            });
    long size = lease.path().toFile().length();
    if (size == 0) {
      lease.close();
      throw new IOException("the response was evicted from the cache");
    }
    return new FileReply(lease, size, key, contentType, isNumbered);
  }

  @Override
  public void close() {
    latestWrites.close();
    numberedWrites.close();
  }

  private Path storeResponse(String key, Path path, Callable<byte[]> generator) throws Exception {
    Lock lock = locks.get(key);
    lock.lockInterruptibly();
    try {
      if (Files.notExists(path)) {
        byte[] content = generator.call();
        cache.storeFile(key, content.length, temporary -> Files.write(temporary, content));
      }
      return path;
    } finally {
      lock.unlock();
    }
  }
}
