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

  private final Map<BlobId, Boolean> recentChecks =
      CacheBuilder.newBuilder()
          .expireAfterWrite(VERIFICATION_VALIDITY)
          .<BlobId, Boolean>build()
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
      return recentChecks.containsKey(id) && Files.getLastModifiedTime(path).equals(VERIFIED_TIME);
    } catch (IOException _) {
      return false;
    }
  }

  public void recordVerification(Path path, BlobId id) throws IOException {
    Files.setLastModifiedTime(path, VERIFIED_TIME);
    recentChecks.put(id, true);
  }
}
