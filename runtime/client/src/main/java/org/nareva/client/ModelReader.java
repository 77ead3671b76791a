package org.nareva.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nareva.client.VerificationException.Kind;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.ConfigException;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.documents.Artifact;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RosterCertificate;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.VersionChain;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.OutputFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A client of the HTTP read API that trusts only the root key. Thread-safe.
 *
 * <p>An endpoint fails if its answer has a wrong hash, lacks the signatures of a national majority
 * of the newest roster seen, or contradicts a version that this reader has returned. A read throws
 * {@link RefusedException} ({@code NOT_FOUND}, {@code UNAUTHORIZED}) or {@link
 * UnavailableException} if no endpoint gives a valid answer.
 */
public final class ModelReader implements AutoCloseable {
  /** A signed record and its hash. */
  public record PublishedVersion(Version version, ByteString hash) {}

  private final ReadEndpoints endpoints;
  private final ByteString rootPublicKey;
  private final String taskId;
  private final SeenVersions seen = new SeenVersions();

  /** Until a record shows several tasks, the first task's paths number all records. */
  private volatile boolean hasSeenTasks;

  private final AtomicLong highestTaskVersion = new AtomicLong(-1);
  private volatile @Nullable Roster newestRoster;

  /** The highest version whose certificate this reader has verified. Version 1 needs none. */
  private volatile long certifiedVersion = 1;

  /** Creates a reader of the first task, which closes {@code endpoints}. */
  public ModelReader(ReadEndpoints endpoints, ByteString rootPublicKey) {
    this(endpoints, rootPublicKey, Task.FIRST_NAME);
  }

  /** Creates a reader whose version numbers and latest version are those of {@code task}. */
  public ModelReader(ReadEndpoints endpoints, ByteString rootPublicKey, String task) {
    taskId = Task.parseName(task);
    this.endpoints = endpoints;
    this.rootPublicKey = rootPublicKey;
  }

  /**
   * Verifies a roster file that the user supplies, and returns the newest roster seen. Only its
   * keys count from now on, until a server has a certified roster of that version or a higher one.
   *
   * @throws ConfigException if the root did not sign it, or it is of another federation
   */
  @CanIgnoreReturnValue
  public synchronized Roster adoptRoster(ByteString content) {
    Roster roster = verifyRoster(content);
    Roster known = Objects.requireNonNullElse(newestRoster, roster);
    Roster newest = roster.getVersion() > known.getVersion() ? roster : known;
    newestRoster = newest;
    return newest;
  }

  public Optional<Roster> findNewestRoster() {
    return Optional.ofNullable(newestRoster);
  }

  /** Returns the version of the newest roster seen, or 0. */
  public long getRosterVersion() {
    Roster roster = newestRoster;
    return roster == null ? 0 : roster.getVersion();
  }

  public PublishedVersion getLatestVersion() throws InterruptedException {
    return endpoints.readFromAnyEndpoint(
        endpoint -> {
          PublishedVersion latest = fetchLinked(endpoint, OptionalLong.empty());
          long number = Versions.getTaskVersion(latest.version());
          long highest = highestTaskVersion.get();
          if (number < highest) {
            throw new IOException(
                "the latest version is %d, but %d was already seen".formatted(number, highest));
          }
          return latest;
        });
  }

  public PublishedVersion getVersion(long number) throws InterruptedException {
    return endpoints.readFromAnyEndpoint(
        endpoint -> fetchLinked(endpoint, OptionalLong.of(number)));
  }

  /**
   * Returns a record of any task, or the last one, after verifying only its signatures. It is for
   * an auditor, which verifies the whole chain itself.
   */
  public PublishedVersion getUnlinkedVersion(OptionalLong number) throws InterruptedException {
    return endpoints.readFromAnyEndpoint(
        endpoint -> {
          if (number.isEmpty()) {
            return verifySigned(endpoint, fetchLastRecord(endpoint), _ -> true);
          }
          String path = getRecordPath(number.getAsLong()) + "/signed_record";
          return verifySigned(
              endpoint,
              endpoints.fetchDocument(endpoint, path),
              version -> version.getNumber() == number.getAsLong());
        });
  }

  private byte[] fetchLastRecord(URI endpoint) throws IOException, InterruptedException {
    try {
      return endpoints.fetchDocument(endpoint, "records/latest/signed_record");
    } catch (RefusedException e) {
      if (e.getReason() != Reason.NOT_FOUND || hasSeenTasks) {
        throw e;
      }
      return endpoints.fetchDocument(
          endpoint, "models/latest/signed_record"); // A release before 0.5.0.
    }
  }

  private String getRecordPath(long number) {
    return (hasSeenTasks ? "records/" : "models/") + number;
  }

  /** Returns the API's JSON description, of which only the number and the hash are verified. */
  public JsonNode getUnverifiedDescription(PublishedVersion published) throws InterruptedException {
    long number = published.version().getNumber();
    return endpoints.readFromAnyEndpoint(
        endpoint -> {
          String path = getRecordPath(number);
          JsonNode json = JsonMapper.shared().readTree(endpoints.fetchDocument(endpoint, path));
          byte[] record = endpoints.fetchDocument(endpoint, path + "/record");
          if (json.required("version").asLong() != Versions.getTaskVersion(published.version())
              || !json.required("hash").asString().equals(Hashes.toHex(published.hash()))
              || !Hashes.compute(record).equals(published.hash())) {
            throw new VerificationException(
                Kind.HASH, number, path + " or its record differs from the signed record");
          }
          return json;
        });
  }

  /** Replaces {@code outputFile} with the artifact, only once its hash is verified. */
  public void downloadArtifact(Version version, Artifact artifact, Path outputFile)
      throws IOException, InterruptedException {
    downloadArtifact(version, artifact, outputFile, _ -> {});
  }

  /**
   * Also gives {@code onProgress} the number of bytes so far, which restarts with each endpoint.
   */
  public void downloadArtifact(
      Version version, Artifact artifact, Path outputFile, LongConsumer onProgress)
      throws IOException, InterruptedException {
    BlobRef blob = artifact.getBlob(version);
    String path = getRecordPath(version.getNumber()) + "/" + artifact.getPathName();
    if (blob.getHash().isEmpty()) {
      throw new RefusedException(
          Reason.NOT_FOUND,
          "version %d has no %s".formatted(version.getNumber(), artifact.getPathName()));
    }
    BlobId expected = BlobId.of(blob.getHash().toByteArray(), blob.getSize());
    Path target = DurableFiles.resolveTarget(outputFile);
    Path partialFile = Files.createFile(target.resolveSibling(UUID.randomUUID() + ".part"));
    try {
      endpoints.readFromAnyEndpoint(
          endpoint -> {
            BlobId actual;
            try {
              actual = endpoints.fetchFile(endpoint, path, blob.getSize(), partialFile, onProgress);
            } catch (RefusedException e) {
              if (e.getReason() == Reason.NOT_FOUND) {
                // The file is lost only if this endpoint has the version's record.
                var _ = fetchSavedDocument(endpoint, getRecordPath(version.getNumber()), "record");
              }
              throw e;
            }
            if (!actual.equals(expected)) {
              throw new VerificationException(
                  Kind.HASH,
                  version.getNumber(),
                  path + " does not have the hash " + expected.hash());
            }
            return partialFile;
          });
      OutputFiles.replace(partialFile, target);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  /** Returns the signed roster that a version names. The caller must verify it. */
  public ByteString getRosterFile(long number) throws InterruptedException {
    return endpoints.readFromAnyEndpoint(
        endpoint ->
            ByteString.copyFrom(
                endpoints.fetchDocument(endpoint, getRecordPath(number) + "/roster")));
  }

  @Override
  public void close() {
    endpoints.close();
  }

  private PublishedVersion fetchLinked(URI endpoint, OptionalLong number)
      throws IOException, InterruptedException {
    PublishedVersion published = fetchSigned(endpoint, number);
    seen.addVersion(
        published.version().getNumber(),
        published.hash(),
        (first, last) -> fetchChainRecords(endpoint, first, last));
    highestTaskVersion.accumulateAndGet(Versions.getTaskVersion(published.version()), Math::max);
    return published;
  }

  private List<ByteString> fetchChainRecords(URI endpoint, long first, long last)
      throws IOException, InterruptedException {
    return VersionChain.parseFrom(
            fetchSavedDocument(endpoint, getRecordPath(last), "chain?first=" + first))
        .getRecordsList();
  }

  /**
   * The version at {@code path} is known to be saved, so NOT_FOUND is a failure of the endpoint.
   */
  private byte[] fetchSavedDocument(URI endpoint, String path, String name)
      throws IOException, InterruptedException {
    try {
      return endpoints.fetchDocument(endpoint, path + "/" + name);
    } catch (RefusedException e) {
      if (e.getReason() != Reason.NOT_FOUND) {
        throw e;
      }
      throw new IOException(
          "the server lacks version %s, so its history is outdated or forked"
              .formatted(path.substring(path.lastIndexOf('/') + 1)),
          e);
    }
  }

  private PublishedVersion fetchSigned(URI endpoint, OptionalLong requested)
      throws IOException, InterruptedException {
    String name = requested.isPresent() ? Long.toString(requested.getAsLong()) : "latest";
    String path = (taskId.equals(Task.FIRST_ID) ? "" : "tasks/" + taskId + "/") + "models/" + name;
    byte[] document =
        requested.isPresent() && requested.getAsLong() <= highestTaskVersion.get()
            ? fetchSavedDocument(endpoint, path, "signed_record")
            : endpoints.fetchDocument(endpoint, path + "/signed_record");
    return verifySigned(
        endpoint, document, version -> Versions.isTaskVersion(version, taskId, requested));
  }

  private PublishedVersion verifySigned(
      URI endpoint, byte[] document, Predicate<Version> isRequested)
      throws IOException, InterruptedException {
    SignedVersion signed = SignedVersion.parseFrom(document);
    Version claimed = Version.parseFrom(signed.getRecord());
    long number = claimed.getNumber();
    if (!isRequested.test(claimed)) {
      throw new IOException(
          "received version %d, expected another version or task"
              .formatted(Versions.getTaskVersion(claimed)));
    }
    Roster known = newestRoster;
    try {
      Version version =
          VersionSignatures.verify(signed, updateRoster(endpoint, signed.getRosterVersion()));
      if (version.hasTask()) {
        hasSeenTasks = true;
      }
      return new PublishedVersion(version, Hashes.compute(signed.getRecord()));
    } catch (RefusedException | ConfigException e) {
      if (known != null
          && signed.getRosterVersion() > 0
          && signed.getRosterVersion() < known.getVersion()) {
        throw new VerificationException(
            Kind.OLDER_ROSTER,
            number,
            "the server uses roster %d, and not yet roster %d: %s"
                .formatted(signed.getRosterVersion(), known.getVersion(), e.getMessage()));
      }
      throw new VerificationException(Kind.SIGNATURE, number, String.valueOf(e.getMessage()));
    }
  }

  /** Returns the newest roster, after asking {@code endpoint} if it may have a better one. */
  private Roster updateRoster(URI endpoint, long announcedVersion)
      throws IOException, InterruptedException {
    Roster known = newestRoster;
    if (known == null || announcedVersion > known.getVersion()) {
      if (!adoptServedRoster(endpoint)) {
        throw new IOException("the server's roster has no valid certificate of the key holders");
      }
    } else if (announcedVersion == known.getVersion() && announcedVersion > certifiedVersion) {
      try {
        var _ = adoptServedRoster(endpoint);
      } catch (ConfigException | RefusedException _) {
        // The supplied roster still decides.
      }
    }
    return Objects.requireNonNull(newestRoster);
  }

  /** Returns false if the endpoint's roster may be a draft. */
  private boolean adoptServedRoster(URI endpoint) throws IOException, InterruptedException {
    Roster served = verifyRoster(ByteString.copyFrom(endpoints.fetchDocument(endpoint, "roster")));
    try {
      if (served.getVersion() > 1) {
        var certificate =
            RosterCertificate.parseFrom(endpoints.fetchDocument(endpoint, "roster/certificate"));
        if (!new CertifiedRoster(served, certificate).isCertified()) {
          return false;
        }
      }
    } catch (ConfigException | RefusedException _) {
      return false;
    }
    synchronized (this) {
      long version = served.getVersion();
      if (version > getRosterVersion()
          || (version == getRosterVersion() && version > certifiedVersion)) {
        newestRoster = served;
        certifiedVersion = version;
      }
    }
    return true;
  }

  private Roster verifyRoster(ByteString content) {
    Roster known = newestRoster;
    if (known == null) {
      return Roster.verify(content, rootPublicKey);
    }
    Roster roster = known.verifyOtherVersion(content);
    ConfigException.require(
        roster.getFederation().equals(known.getFederation()),
        "the roster is not that of federation %s",
        known.getFederation());
    return roster;
  }
}
