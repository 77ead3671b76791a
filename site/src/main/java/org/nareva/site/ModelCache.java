package org.nareva.site;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import org.nareva.client.Upstream;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.storage.BlobId;

/**
 * Holds the newest model in a file named by its hash. The file's length is the download's offset.
 * It is never fsynced, because the hash is checked on every use.
 */
final class ModelCache {
  private static final int MAX_DOWNLOAD_COUNT = 3;

  private final Path directory;

  ModelCache(Path dataDirectory) throws IOException {
    directory = Files.createDirectories(dataDirectory.resolve("models"));
  }

  Path getPath(BlobRef model) {
    return directory.resolve(Hashes.toHex(model.getHash()));
  }

  /** Deletes other models, downloads what is missing of {@code model}, and verifies it. */
  void fetchModel(BlobRef model, Upstream upstream) throws IOException, InterruptedException {
    SiteStorage.restoreSubdirectory(directory);
    Path file = getPath(model);
    try (DirectoryStream<Path> others =
        Files.newDirectoryStream(directory, path -> !path.equals(file))) {
      for (Path other : others) {
        Files.delete(other);
      }
    }
    for (int count = 0; count < MAX_DOWNLOAD_COUNT; count++) {
      if (MessageDigest.isEqual(
          resumeDownload(model, file, upstream), model.getHash().toByteArray())) {
        return;
      }
      Files.delete(file);
    }
    throw new RefusedException(
        Reason.HASH_MISMATCH,
        "%d downloads of model %s had another hash"
            .formatted(MAX_DOWNLOAD_COUNT, Hashes.toHex(model.getHash())));
  }

  /** Returns the hash of the whole file. */
  private static byte[] resumeDownload(BlobRef model, Path file, Upstream upstream)
      throws IOException, InterruptedException {
    MessageDigest digest = BlobId.createDigest();
    try (FileChannel output =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      long offset =
          output.size() == 0 ? 0 : PlatformTask.call(() -> BlobId.updateDigest(digest, file));
      if (offset < model.getSize()) {
        upstream.download(
            model,
            offset,
            data -> {
              digest.update(data.duplicate());
              while (data.hasRemaining()) {
                output.write(data);
              }
            });
      }
    }
    return digest.digest();
  }
}
