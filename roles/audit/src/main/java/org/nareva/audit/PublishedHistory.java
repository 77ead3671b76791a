package org.nareva.audit;

import static org.nareva.audit.ViolationException.require;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.client.ModelReader;
import org.nareva.client.ModelReader.PublishedVersion;
import org.nareva.client.UnavailableException;
import org.nareva.client.VerificationException;
import org.nareva.config.Roster;
import org.nareva.documents.Artifact;
import org.nareva.documents.EvaluatedModels;
import org.nareva.documents.Versions;
import org.nareva.masking.Ring;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.FloatTensors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The read API, with downloads kept in a temporary directory. A missing file, a wrong hash or a
 * wrong signature is a violation; any other failure propagates. Thread-safe.
 */
final class PublishedHistory {
  /** A roster is fetched only if it is unknown, and {@link TrustedRosters} verifies it. */
  static final Set<Artifact> DOWNLOADED_ARTIFACTS =
      Sets.immutableEnumSet(
          EnumSet.complementOf(EnumSet.of(Artifact.ROSTER, Artifact.PACKED_AGGREGATE)));

  /** The other files of a round's version are recomputed from these and the packed aggregate. */
  private static final Set<Artifact> INPUT_ARTIFACTS =
      Sets.immutableEnumSet(Artifact.KEY_SUM, Artifact.MANIFEST, Artifact.APPROVALS);

  /** An optimizer state of the patient unit has the most. */
  private static final int MAX_VECTOR_COUNT = 4;

  private static final long MAX_DOCUMENT_SIZE = 64L << 20;

  /**
   * A version and the state of its files.
   *
   * @param isLost files are missing, and a later record says that a restore lost them
   * @param isPacked only its input files are downloaded
   * @param recomputedState its verifier's optimizer state, which the next verifier overwrites
   */
  record DownloadedVersion(
      Version version,
      ByteString hash,
      JsonNode description,
      boolean isLost,
      boolean isPacked,
      CompletableFuture<Optional<FloatTensors>> recomputedState) {}

  @FunctionalInterface
  private interface Read<T, E extends Exception> {
    T run() throws E, InterruptedException;
  }

  private final ModelReader reader;
  private final Path directory;
  private final long maxTensorFileSize;
  private final Set<BlobRef> servedRosters = ConcurrentHashMap.newKeySet();
  private final Set<Long> lostNumbers = new HashSet<>();
  private long lowestScannedNumber = Long.MAX_VALUE;

  PublishedHistory(ModelReader reader, Path directory, int dimension) {
    this.reader = reader;
    this.directory = directory;
    maxTensorFileSize =
        (long) MAX_VECTOR_COUNT * Float.BYTES * Ring.getPaddedLength(dimension) + MAX_DOCUMENT_SIZE;
  }

  /**
   * Returns a version once the files that its checks need are downloaded and have the record's
   * hashes.
   */
  DownloadedVersion downloadVersion(long number) throws IOException, InterruptedException {
    return downloadVersion(getVersion(number));
  }

  DownloadedVersion downloadVersion(PublishedVersion published)
      throws IOException, InterruptedException {
    long number = published.version().getNumber();
    JsonNode description =
        runRead(number, Rule.FILE, () -> reader.getUnverifiedDescription(published));
    return downloadFiles(
        published,
        description,
        runRead(number, Rule.FILE, () -> tryDownloadPacked(published.version()))
            ? INPUT_ARTIFACTS
            : DOWNLOADED_ARTIFACTS);
  }

  /** Returns whether the files of a version that a signed record lists as lost are served again. */
  boolean hasReturned(long number, Set<Long> knownLostNumbers)
      throws IOException, InterruptedException {
    synchronized (this) {
      lostNumbers.add(number);
    }
    DownloadedVersion published = downloadVersion(number);
    boolean isPredecessorLost =
        knownLostNumbers.contains((long) Versions.getParentNumber(published.version()));
    boolean isLost =
        published.isLost()
            || (isPredecessorLost && published.isPacked() && !downloadModel(published.version()));
    deleteFiles(number);
    return !isLost;
  }

  /** Format 1 has no packed aggregate, and a replica of release 0.2.0 does not serve it. */
  private boolean tryDownloadPacked(Version version) throws IOException, InterruptedException {
    try {
      if (version.hasPackedAggregate()) {
        downloadFile(version, Artifact.PACKED_AGGREGATE);
      }
      return version.hasPackedAggregate() && version.hasManifest();
    } catch (RefusedException e) {
      if (e.getReason() == Reason.NOT_FOUND) {
        return false;
      }
      throw e;
    }
  }

  /** Downloads the files of a packed version that cannot be recomputed, unless they are lost. */
  boolean downloadModel(Version version) throws IOException, InterruptedException {
    for (Artifact artifact : List.of(Artifact.WEIGHTS, Artifact.OPTIMIZER_STATE)) {
      if (!runRead(version.getNumber(), Rule.FILE, () -> downloadUnlessLost(version, artifact))) {
        return false;
      }
    }
    return true;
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

  Roster getNewestRoster() {
    return reader.findNewestRoster().orElseThrow();
  }

  ByteString getRosterFile(long number) throws InterruptedException {
    return runRead(number, Rule.ROSTER, () -> reader.getRosterFile(number));
  }

  private DownloadedVersion downloadFiles(
      PublishedVersion published, JsonNode description, Set<Artifact> artifacts)
      throws IOException, InterruptedException {
    Version version = published.version();
    boolean isLost = artifacts.contains(Artifact.MANIFEST) && isRosterLost(version);
    for (Artifact artifact : artifacts) {
      if (!artifact.getBlob(version).equals(BlobRef.getDefaultInstance())
          && !isWithheld(version, artifact)) {
        isLost |=
            !runRead(version.getNumber(), Rule.FILE, () -> downloadUnlessLost(version, artifact));
      }
    }
    return new DownloadedVersion(
        version,
        published.hash(),
        description,
        isLost,
        artifacts.equals(INPUT_ARTIFACTS),
        new CompletableFuture<>());
  }

  boolean isWithheld(Version version, Artifact artifact) throws InterruptedException {
    return EvaluatedModels.isWithheld(version, artifact, number -> getVersion(number).version());
  }

  /** A republished version shares its other files with an earlier one, so only this may be lost. */
  private boolean isRosterLost(Version version) throws InterruptedException {
    try {
      if (version.hasRoster() && !servedRosters.contains(version.getRoster())) {
        var _ = reader.getRosterFile(version.getNumber());
        servedRosters.add(version.getRoster());
      }
      return false;
    } catch (RefusedException e) {
      return e.getReason() == Reason.NOT_FOUND && isRecordedAsLost(version.getNumber());
    }
  }

  /** Returns whether a later signed record lists the version as lost. Reads each record once. */
  synchronized boolean isRecordedAsLost(long number) throws InterruptedException {
    if (lostNumbers.contains(number)) {
      return true;
    }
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

  private void downloadFile(Version version, Artifact artifact)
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
    reader.downloadArtifact(version, artifact, getFile(number, artifact));
  }

  private boolean downloadUnlessLost(Version version, Artifact artifact)
      throws IOException, InterruptedException {
    try {
      downloadFile(version, artifact);
      return true;
    } catch (RefusedException e) {
      if (e.getReason() == Reason.NOT_FOUND && isRecordedAsLost(version.getNumber())) {
        return false;
      }
      throw e;
    }
  }

  Path getFile(long number, Artifact artifact) {
    return directory.resolve(number + "." + artifact.getPathName());
  }

  void deleteFiles(long number) throws IOException {
    for (Artifact artifact : Artifact.values()) {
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
    if (failure.getCause() instanceof VerificationException cause
        && cause.getKind() != VerificationException.Kind.OLDER_ROSTER) {
      Rule rule = cause.getKind() == VerificationException.Kind.HASH ? Rule.FILE : Rule.SIGNATURE;
      return new ViolationException(
          cause.getVersionNumber(), rule, String.valueOf(cause.getMessage()));
    }
    return failure;
  }
}
