package org.nareva.audit;

import static org.nareva.audit.ViolationException.require;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.client.ModelReader;
import org.nareva.client.ModelReader.PublishedVersion;
import org.nareva.client.UnavailableException;
import org.nareva.masking.Ring;
import org.nareva.protocol.Artifact;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

/**
 * The read API, with downloads kept in a temporary directory. A missing file or a wrong hash is a
 * violation; any other failure propagates. Thread-safe.
 */
final class PublishedHistory {
  /** A roster is fetched only if it is unknown, and {@link TrustedRosters} verifies it. */
  static final Set<Artifact> DOWNLOADED_ARTIFACTS =
      Sets.immutableEnumSet(EnumSet.complementOf(EnumSet.of(Artifact.ROSTER)));

  private static final long MAX_DOCUMENT_SIZE = 64L << 20;

  @FunctionalInterface
  private interface Read<T, E extends Exception> {
    T run() throws E, InterruptedException;
  }

  private final ModelReader reader;
  private final Path directory;
  private final long maxTensorFileSize;

  PublishedHistory(ModelReader reader, Path directory, int dimension) {
    this.reader = reader;
    this.directory = directory;
    maxTensorFileSize = (long) Float.BYTES * Ring.getPaddedLength(dimension) + MAX_DOCUMENT_SIZE;
  }

  /** Returns a version's record, once all its files are downloaded and have the record's hashes. */
  PublishedVersion downloadVersion(long number) throws IOException, InterruptedException {
    PublishedVersion published = getVersion(number);
    for (Artifact artifact : DOWNLOADED_ARTIFACTS) {
      if (!artifact.getBlob(published.version()).equals(BlobRef.getDefaultInstance())) {
        downloadFile(published.version(), artifact);
      }
    }
    return published;
  }

  PublishedVersion getVersion(long number) throws InterruptedException {
    return runRead(number, Rule.FILE, () -> reader.getVersion(number));
  }

  ByteString getRosterFile(long number) throws InterruptedException {
    return runRead(number, Rule.ROSTER, () -> reader.getRosterFile(number));
  }

  void downloadFile(Version version, Artifact artifact) throws IOException, InterruptedException {
    long number = version.getNumber();
    BlobRef blob = artifact.getBlob(version);
    boolean isDocument = artifact == Artifact.MANIFEST || artifact == Artifact.APPROVALS;
    long maxSize = isDocument ? MAX_DOCUMENT_SIZE : maxTensorFileSize;
    require(
        blob.getHash().size() == Hashes.LENGTH && blob.getSize() >= 0 && blob.getSize() <= maxSize,
        number,
        Rule.RECORD,
        "%s needs a SHA-256 hash and a size of at most %d bytes; its size is %d",
        artifact.getPathName(),
        maxSize,
        blob.getSize());
    runRead(
        number,
        Rule.FILE,
        () -> {
          reader.downloadArtifact(version, artifact, getFile(number, artifact));
          return blob;
        });
  }

  Path getFile(long number, Artifact artifact) {
    return directory.resolve(number + "." + artifact.getPathName());
  }

  void deleteFiles(long number) throws IOException {
    for (Artifact artifact : DOWNLOADED_ARTIFACTS) {
      Files.deleteIfExists(getFile(number, artifact));
    }
  }

  private static <T, E extends Exception> T runRead(long number, Rule rule, Read<T, E> read)
      throws E, InterruptedException {
    try {
      return read.run();
    } catch (RefusedException e) {
      require(e.getReason() != Reason.NOT_FOUND, number, rule, "%s", e.getRefusal().getDetail());
      throw e;
    } catch (UnavailableException e) {
      if (e.getCause() instanceof ModelReader.ContentMismatchException cause) {
        throw new ViolationException(number, rule, String.valueOf(cause.getMessage()));
      }
      throw e;
    }
  }
}
