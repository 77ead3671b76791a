package org.nareva.aggregator.http;

import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.nareva.aggregator.serving.CallBatcher;
import org.nareva.aggregator.serving.FileCache;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.serving.FileVerifier;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/** Keeps large computed responses on disk, so that their slow readers hold no heap. */
final class ResponseCache implements AutoCloseable {
  private static final long CAPACITY = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final FileCache cache;
  private final CallBatcher<String, BlobId> latestWrites =
      new CallBatcher<>("response", 2, TIMEOUT);
  private final CallBatcher<String, BlobId> numberedWrites =
      new CallBatcher<>("response", 2, TIMEOUT);

  private final FileVerifier verifier = new FileVerifier();

  /** The hash of each key's response. It has room for more entries than the directory. */
  private final Map<String, BlobId> idsByKey =
      CacheBuilder.newBuilder().maximumSize(4096).<String, BlobId>build().asMap();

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
    CallBatcher<String, BlobId> writes = isNumbered ? numberedWrites : latestWrites;
    AtomicLong size = new AtomicLong();
    FileLease lease =
        cache.acquireLease(
            key,
            path -> {
              BlobId id = idsByKey.get(key);
              if (id == null || !verifier.isRecentlyVerified(path, id)) {
                id = writes.call(key, () -> storeResponse(key, path, generator));
              }
              size.set(id.size());
            });
    return new FileReply(lease, size.get(), key, contentType, isNumbered);
  }

  @Override
  public void close() {
    latestWrites.close();
    numberedWrites.close();
  }

  private BlobId storeResponse(String key, Path path, Callable<byte[]> generator) throws Exception {
    BlobId storedId = idsByKey.get(key);
    if (storedId != null && verifier.isIntact(path, storedId)) {
      return storedId;
    }
    byte[] content = generator.call();
    BlobId id = BlobId.compute(content);
    cache.storeFile(
        key,
        content.length,
        temporary -> verifier.recordVerification(Files.write(temporary, content), id));
    idsByKey.put(key, id);
    return id;
  }
}
