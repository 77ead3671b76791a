package org.nareva.audit;

import static org.nareva.audit.ViolationException.require;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.client.ModelReader;
import org.nareva.client.ModelReader.PublishedVersion;
import org.nareva.client.UnavailableException;
import org.nareva.client.VerificationException;
import org.nareva.masking.Ring;
import org.nareva.protocol.Artifact;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The read API, with downloads kept in a temporary directory. A missing file, a wrong hash or a
 * wrong signature is a violation; any other failure propagates. Thread-safe.
 */
final class PublishedHistory {
  /** A roster is fetched only if it is unknown, and {@link TrustedRosters} verifies it. */
  static final Set<Artifact> DOWNLOADED_ARTIFACTS =
      Sets.immutableEnumSet(EnumSet.complementOf(EnumSet.of(Artifact.ROSTER)));

  /** An optimizer state of the patient unit has the most. */
  private static final int MAX_VECTOR_COUNT = 4;

  private static final long MAX_DOCUMENT_SIZE = 64L << 20;

  /** With {@code isLost}, files are missing, and a later record says that a restore lost them. */
  record DownloadedVersion(
      Version version, ByteString hash, JsonNode description, boolean isLost) {}

  @FunctionalInterface
  private interface Read<T, E extends Exception> {
    T run() throws E, InterruptedException;
  }

  private final ModelReader reader;
  private final Path directory;
  private final long maxTensorFileSize;
  private final Set<Long> lostNumbers = new HashSet<>();
  private long lowestScannedNumber = Long.MAX_VALUE;

  PublishedHistory(ModelReader reader, Path directory, int dimension) {
    this.reader = reader;
    this.directory = directory;
    maxTensorFileSize =
        (long) MAX_VECTOR_COUNT * Float.BYTES * Ring.getPaddedLength(dimension) + MAX_DOCUMENT_SIZE;
  }

  /** Returns a version once all its files are downloaded and have the record's hashes. */
  DownloadedVersion downloadVersion(long number) throws IOException, InterruptedException {
    PublishedVersion published = getVersion(number);
    JsonNode description =
        runRead(number, Rule.FILE, () -> reader.getUnverifiedDescription(published));
    return downloadFiles(published, description, DOWNLOADED_ARTIFACTS);
  }

  /** Downloads only what the check of the next version needs. */
  DownloadedVersion downloadOptimizerState(PublishedVersion published)
      throws IOException, InterruptedException {
    return downloadFiles(published, MissingNode.getInstance(), Set.of(Artifact.OPTIMIZER_STATE));
  }

  /** A read API that has no signed records is of an older release, which is no violation. */
  PublishedVersion getLatestVersion() throws InterruptedException {
    try {
      return reader.getUnlinkedVersion(OptionalLong.empty());
    } catch (UnavailableException e) {
      throw convertFailure(e);
    }
  }

  PublishedVersion getVersion(long number) throws InterruptedException {
    return runRead(
        number, Rule.SIGNATURE, () -> reader.getUnlinkedVersion(OptionalLong.of(number)));
  }

  ByteString getRosterFile(long number) throws InterruptedException {
    return runRead(number, Rule.ROSTER, () -> reader.getRosterFile(number));
  }

  private DownloadedVersion downloadFiles(
      PublishedVersion published, JsonNode description, Set<Artifact> artifacts)
      throws IOException, InterruptedException {
    Version version = published.version();
    boolean isLost = false;
    for (Artifact artifact : artifacts) {
      if (!artifact.getBlob(version).equals(BlobRef.getDefaultInstance())) {
        isLost |=
            !runRead(version.getNumber(), Rule.FILE, () -> downloadUnlessLost(version, artifact));
      }
    }
    return new DownloadedVersion(version, published.hash(), description, isLost);
  }

  /** Returns whether a later signed record lists the version as lost. Reads each record once. */
  private synchronized boolean isRecordedAsLost(long number) throws InterruptedException {
    if (lowestScannedNumber == Long.MAX_VALUE) {
      lowestScannedNumber = getLatestVersion().version().getNumber() + 1;
    }
    for (; lowestScannedNumber > number + 1; lowestScannedNumber--) {
      Version later = getVersion(lowestScannedNumber - 1).version();
      if (later.getOrigin() == Version.Origin.RESTORED) {
        later.getLostVersionsList().stream()
            .filter(lost -> lost < later.getNumber())
            .forEach(lostNumbers::add);
      }
    }
    return lostNumbers.contains(number);
  }

  private boolean downloadUnlessLost(Version version, Artifact artifact)
      throws IOException, InterruptedException {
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
    try {
      reader.downloadArtifact(version, artifact, getFile(number, artifact));
      return true;
    } catch (RefusedException e) {
      if (e.getReason() == Reason.NOT_FOUND && isRecordedAsLost(number)) {
        return false;
      }
      throw e;
    }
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
      throw convertFailure(e);
    }
  }

  private static RuntimeException convertFailure(UnavailableException failure) {
    if (failure.getCause() instanceof VerificationException cause) {
      Rule rule = cause.getKind() == VerificationException.Kind.HASH ? Rule.FILE : Rule.SIGNATURE;
      return new ViolationException(
          cause.getVersionNumber(), rule, String.valueOf(cause.getMessage()));
    }
    return failure;
  }
}
