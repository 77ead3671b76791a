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
import org.nareva.site.storage.PlatformTask;
import org.nareva.site.storage.SiteStorage;
import org.nareva.storage.BlobId;

/**
 * Holds the newest model in a file named by its hash. The file's length is the download's offset.
 * It is never fsynced, because the hash is checked on every use.
 */
final class ModelCache {
  private static final int MAX_DOWNLOAD_COUNT = 3;

  /** One of the download methods of {@link Upstream}. */
  interface Source {
    void download(BlobRef blob, long offset, Upstream.Sink sink)
        throws IOException, InterruptedException;
  }

  private final Path directory;

  /** The size of the model whose fetch failed on the disk, or 0 after a repair. */
  private long failedModelSize;

  ModelCache(Path dataDirectory) throws IOException {
    directory = Files.createDirectories(dataDirectory.resolve("models"));
  }

  Path getPath(BlobRef model) {
    return directory.resolve(Hashes.toHex(model.getHash()));
  }

  /** Deletes other models, downloads what is missing of {@code model}, and verifies it. */
  void fetchModel(BlobRef model, Source source) throws IOException, InterruptedException {
    setFailedModelSize(0); // No probe may delete this download.
    try {
      downloadModel(model, source);
    } catch (IOException failure) {
      // An interrupt closes the file, and the next round resumes it.
      if (!Thread.currentThread().isInterrupted()) {
        setFailedModelSize(model.getSize());
      }
      throw failure;
    }
  }

  /**
   * Throws unless a file can be written. After a failed fetch, whose cause may be one file, the
   * cache must also be emptied and have space for that model.
   */
  void probeDirectory() throws IOException {
    SiteStorage.restoreSubdirectory(directory);
    clearAfterFailure();
    SiteStorage.probeSubdirectory(directory, /* syncsFile= */ false);
  }

  private synchronized void setFailedModelSize(long size) {
    failedModelSize = size;
  }

  private synchronized void clearAfterFailure() throws IOException {
    if (failedModelSize > 0) {
      deleteFiles(_ -> true);
      if (directory.toFile().getUsableSpace() < failedModelSize) {
        throw new IOException(
            "%s has no space for a model of %d bytes".formatted(directory, failedModelSize));
      }
      failedModelSize = 0;
    }
  }

  private void deleteFiles(DirectoryStream.Filter<Path> filter) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, filter)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  private void downloadModel(BlobRef model, Source source)
      throws IOException, InterruptedException {
    SiteStorage.restoreSubdirectory(directory);
    Path file = getPath(model);
    deleteFiles(path -> !path.equals(file) && !path.endsWith(SiteStorage.PROBE_FILE_NAME));
    for (int count = 0; count < MAX_DOWNLOAD_COUNT; count++) {
      if (MessageDigest.isEqual(
          resumeDownload(model, file, source), model.getHash().toByteArray())) {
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
  private static byte[] resumeDownload(BlobRef model, Path file, Source source)
      throws IOException, InterruptedException {
    MessageDigest digest = BlobId.createDigest();
    try (FileChannel output =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      long offset =
          output.size() == 0 ? 0 : PlatformTask.call(() -> BlobId.updateDigest(digest, file));
      if (offset < model.getSize()) {
        source.download(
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
