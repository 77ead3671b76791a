package org.nareva.site;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.client.Blobs;
import org.nareva.client.Upstream;
import org.nareva.config.FileStamp;
import org.nareva.documents.DeltaFile;
import org.nareva.documents.Versions;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.DeltaHeader;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.site.storage.PlatformTask;
import org.nareva.site.storage.SiteStorage;
import org.nareva.storage.BlobId;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.TensorFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the newest model in a file named by its hash. The file's length is the download's offset.
 * It is never fsynced, because the hash is checked in every round. One fetch runs at a time.
 *
 * <p>Weights that have a delta are computed from the held ones, if that takes fewer bytes.
 */
public final class ModelCache {
  /** In the data directory, from the first start of a site. No backup has it. */
  public static final String DIRECTORY_NAME = "models";

  private static final Logger LOGGER = LoggerFactory.getLogger(ModelCache.class);
  private static final int MAX_DOWNLOAD_COUNT = 3;

  /** The record of the weights that are held or being downloaded. It is only a hint. */
  private static final String RECORD_FILE_NAME = "record";

  /** A file that was verified this recently, and has not changed, is not hashed again. */
  private static final Duration VERIFICATION_VALIDITY = Duration.ofMinutes(5);

  /** One of the download methods of {@link Upstream}. */
  interface Source {
    void download(BlobRef blob, long offset, Upstream.Sink sink)
        throws IOException, InterruptedException;
  }

  private record Verification(BlobRef file, FileStamp stamp, long timeNanos) {}

  private final Path directory;

  /** Only a prefetch sets it, and only the next fetch uses it. */
  private @Nullable Verification prefetched;

  /** The size of the model whose fetch failed on the disk, or 0 after a repair. */
  private long failedModelSize;

  ModelCache(Path dataDirectory) throws IOException {
    directory = Files.createDirectories(dataDirectory.resolve(DIRECTORY_NAME));
  }

  /** A region has a version's training model at hand, and fetches other files as for readers. */
  static Source createSource(Upstream upstream, Version version) {
    return (blob, offset, sink) -> {
      if (blob.equals(Versions.getTrainingModel(version))) {
        upstream.download(blob, offset, sink);
      } else {
        upstream.downloadAsReader(blob, offset, sink);
      }
    };
  }

  /** Starts an empty cache with version 0, from the site's own copy of the initial model. */
  void seedWeights(Path initialFile, ModelDescription description) {
    try {
      if (Files.isRegularFile(initialFile) && !readHeldRecord().hasWeights()) {
        Path temporary = directory.resolve("output.tmp");
        MessageDigest digest = BlobId.createDigest();
        try (TensorFile model = TensorFile.open(initialFile);
            var output = new DigestOutputStream(Files.newOutputStream(temporary), digest)) {
          ModelFile.writeCanonical(output, model, description);
        }
        BlobRef weights = Blobs.toRef(BlobId.of(digest.digest(), Files.size(temporary)));
        Files.move(temporary, getPath(weights), StandardCopyOption.ATOMIC_MOVE);
        Files.write(
            directory.resolve(RECORD_FILE_NAME),
            Version.newBuilder().setWeights(weights).build().toByteArray());
      }
    } catch (IOException failure) {
      LOGGER.warn("cannot copy {}, so it will be downloaded: {}", initialFile, failure.toString());
    }
  }

  Path getPath(BlobRef model) {
    return directory.resolve(Hashes.toHex(model.getHash()));
  }

  /**
   * Obtains and verifies {@code model}, which is the weights or the training copy of the signed
   * {@code version}, and deletes other models.
   */
  void fetchModel(Version version, BlobRef model, Source source)
      throws IOException, InterruptedException {
    boolean isVerified = isPrefetched(model);
    prefetched = null;
    if (!isVerified) {
      obtainModel(version, model, source);
    }
  }

  /** As {@link #fetchModel}, unless a round has already had this or a later version. */
  void prefetchModel(Version version, BlobRef model, Source source)
      throws IOException, InterruptedException {
    Version held = readHeldRecord();
    if (held.getFederation().isEmpty() // None, or the seed.
        || held.getNumber() < version.getNumber()
        || (held.equals(version) && FileStamp.read(getPath(model)).size() < model.getSize())) {
      fetchModel(version, model, source);
      prefetched = new Verification(model, FileStamp.read(getPath(model)), System.nanoTime());
    }
  }

  private boolean isPrefetched(BlobRef model) {
    return prefetched != null
        && prefetched.file().equals(model)
        && prefetched.stamp().equals(FileStamp.read(getPath(model)))
        && System.nanoTime() - prefetched.timeNanos() < VERIFICATION_VALIDITY.toNanos();
  }

  private void obtainModel(Version version, BlobRef model, Source source)
      throws IOException, InterruptedException {
    setFailedModelSize(0); // No probe may delete this download.
    try {
      SiteStorage.restoreSubdirectory(directory);
      boolean isComputed = version.hasDelta() && tryDeltas(version, source);
      Files.write(directory.resolve(RECORD_FILE_NAME), version.toByteArray());
      Set<Path> keptFiles =
          Set.of(
              getPath(model),
              directory.resolve(RECORD_FILE_NAME),
              directory.resolve(SiteStorage.PROBE_FILE_NAME));
      deleteFiles(path -> !keptFiles.contains(path));
      if (!isComputed) {
        downloadFile(model, source);
      }
    } catch (IOException failure) {
      // An interrupt closes the file, and the next fetch resumes it.
      if (!Thread.currentThread().isInterrupted()) {
        setFailedModelSize(model.getSize());
      }
      throw failure;
    }
  }

  /**
   * Returns whether deltas yielded the weights. An unfinished download of earlier weights is
   * completed first, so a site catches up even if the weights take it longer than a round.
   */
  private boolean tryDeltas(Version version, Source source)
      throws IOException, InterruptedException {
    Version held = readHeldRecord();
    BlobRef base = held.getWeights();
    Path baseFile = getPath(base);
    if (base.equals(version.getWeights()) || !Files.isRegularFile(baseFile)) {
      return false;
    }
    long missingSize = Math.max(0, base.getSize() - Files.size(baseFile));
    long deltaCount = Versions.getTaskVersion(version) - Versions.getTaskVersion(held);
    // Deltas of one run differ little in size. One delta is used even if the model is tiny.
    long maxCount =
        (version.getWeights().getSize() - missingSize) / Math.max(1, version.getDelta().getSize());
    if (deltaCount > Math.max(missingSize == 0 ? 1 : 0, maxCount)) {
      return false;
    }
    try {
      List<Path> deltas = downloadDeltas(version.getDelta(), base, deltaCount, source);
      if (!deltas.isEmpty() && missingSize > 0) {
        downloadFile(base, source);
      }
      return !deltas.isEmpty() && applyDeltas(baseFile, deltas, version.getWeights());
    } catch (InvalidTensorFileException | RefusedException failure) {
      LOGGER.warn(
          "cannot use the deltas of version {}: {}", version.getNumber(), failure.toString());
      return false;
    }
  }

  /**
   * Returns the deltas from {@code base} to {@code last}, or none if {@code maxCount} do not lead
   * there.
   */
  private List<Path> downloadDeltas(BlobRef last, BlobRef base, long maxCount, Source source)
      throws IOException, InterruptedException {
    List<Path> deltas = new ArrayList<>();
    for (BlobRef delta = last; deltas.size() < maxCount && delta.getSize() > 0; ) {
      downloadFile(delta, source);
      deltas.addFirst(getPath(delta));
      DeltaHeader header = DeltaFile.readHeader(getPath(delta));
      if (header.getBaseWeights().equals(base)) {
        return deltas;
      }
      delta = header.getBaseDelta();
    }
    return List.of();
  }

  /** The result's hash also verifies {@code baseFile}. */
  private boolean applyDeltas(Path baseFile, List<Path> deltas, BlobRef expected)
      throws IOException {
    Path input = baseFile;
    Path output = directory.resolve("output.tmp");
    BlobRef actual = BlobRef.getDefaultInstance();
    for (Path delta : deltas) {
      Files.deleteIfExists(output);
      actual = DeltaFile.applyDelta(input, delta, output);
      Files.deleteIfExists(directory.resolve("input.tmp"));
      input = Files.move(output, directory.resolve("input.tmp"));
    }
    if (actual.equals(expected)) {
      Files.move(input, getPath(expected), StandardCopyOption.ATOMIC_MOVE);
    }
    return actual.equals(expected);
  }

  private Version readHeldRecord() throws IOException {
    try {
      return Version.parseFrom(Files.readAllBytes(directory.resolve(RECORD_FILE_NAME)));
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return Version.getDefaultInstance();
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

  private void downloadFile(BlobRef model, Source source) throws IOException, InterruptedException {
    Path file = getPath(model);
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
