package org.nareva.aggregator.serving;

import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Map;
import org.nareva.storage.BlobId;

/** Checks cached files against their hashes, and remembers recent matches. Thread-safe. */
public final class FileVerifier {
  /** The modification time of a file that has matched its hash. Any write changes it. */
  private static final FileTime VERIFIED_TIME = FileTime.fromMillis(0);

  /** Damage by the disk itself changes no modification time. */
  private static final Duration VERIFICATION_VALIDITY = Duration.ofSeconds(10);

  /** A large file stays valid longer, so that its checks take about a hundredth of a core. */
  private static final long VALIDITY_NANOS_PER_BYTE = 100;

  /** The time of each file's last check. */
  private final Map<BlobId, Long> checkNanos =
      CacheBuilder.newBuilder()
          .expireAfterWrite(Duration.ofMinutes(10))
          .<BlobId, Long>build()
          .asMap();

  /** Returns false also for a missing or unreadable file, which the caller then replaces. */
  public boolean isIntact(Path path, BlobId id) {
    try {
      if (!isRecentlyVerified(path, id) && BlobId.compute(path).equals(id)) {
        recordVerification(path, id);
      }
      return isRecentlyVerified(path, id);
    } catch (IOException _) {
      return false;
    }
  }

  /** Does not read the file's content. */
  public boolean isRecentlyVerified(Path path, BlobId id) {
    try {
      Long nanos = checkNanos.get(id);
      long validityNanos =
          Math.max(VERIFICATION_VALIDITY.toNanos(), VALIDITY_NANOS_PER_BYTE * id.size());
      return nanos != null
          && System.nanoTime() - nanos < validityNanos
          && Files.getLastModifiedTime(path).equals(VERIFIED_TIME);
    } catch (IOException _) {
      return false;
    }
  }

  public void recordVerification(Path path, BlobId id) throws IOException {
    Files.setLastModifiedTime(path, VERIFIED_TIME);
    checkNanos.put(id, System.nanoTime());
  }
}
