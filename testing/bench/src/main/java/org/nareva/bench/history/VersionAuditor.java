package org.nareva.bench.history;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.nareva.bench.history.HistoryEvent.ArtifactMismatched;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.VersionAudited;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Version;
import tools.jackson.databind.JsonNode;

/** Downloads a saved version by number and records its contents. */
final class VersionAuditor {
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_BYTES_PER_SECOND = 2_000_000;

  private final Recorder recorder;
  private final HttpClient client;
  private final DiskScanner disks;

  VersionAuditor(Recorder recorder, HttpClient client, DiskScanner disks) {
    this.recorder = recorder;
    this.client = client;
    this.disks = disks;
  }

  /** Throws IOException if {@code replica} does not serve the whole version; try another one. */
  void auditVersion(Replica replica, long number) throws IOException, InterruptedException {
    JsonNode description =
        History.MAPPER.readTree(replica.fetch(client, Long.toString(number), BASE_TIMEOUT));
    byte[] record = replica.fetch(client, number + "/record", BASE_TIMEOUT);
    Version version = Version.parseFrom(record);
    String hash = Documents.computeHash(record);
    boolean recordMatches =
        version.getNumber() == number && hash.equals(description.required("hash").asString());
    requireMatch(recordMatches, replica, number, "record");
    disks.scanNewVersion(version);

    var manifestFile = new ByteArrayOutputStream();
    fetchArtifact(replica, number, "manifest", version.getManifest(), manifestFile::writeBytes);
    Manifest manifest = Manifest.parseFrom(manifestFile.toByteArray());
    Map<String, List<HeaderInfo>> headersByRegion = Documents.parseHeadersByRegion(manifest);
    requireMatch(listsSameHeaders(description, headersByRegion), replica, number, "contributions");
    fetchArtifact(replica, number, "weights", version.getWeights(), _ -> {});
    var aggregate = new AggregateFingerprint(recorder.getFingerprint());
    fetchArtifact(replica, number, "aggregate", version.getAggregate(), aggregate::addBytes);
    ByteString previousHash = version.getPreviousHash();
    recorder.append(
        new VersionAudited(
            number,
            version.getRound(),
            hash,
            Documents.toHex(previousHash),
            version.getSiteCount(),
            Documents.toHex(version.getManifest().getHash()),
            Documents.parseSpec(manifest.getSpec()),
            headersByRegion,
            aggregate.finish()));
  }

  void auditWeights(Replica replica, long number) throws IOException, InterruptedException {
    Version version = Version.parseFrom(replica.fetch(client, number + "/record", BASE_TIMEOUT));
    fetchArtifact(replica, number, "weights", version.getWeights(), _ -> {});
  }

  private void fetchArtifact(
      Replica replica, long number, String name, BlobRef blob, Consumer<byte[]> consumer)
      throws IOException, InterruptedException {
    Duration timeout = BASE_TIMEOUT.plusSeconds(blob.getSize() / MIN_BYTES_PER_SECOND);
    MessageDigest digest = Documents.createDigest();
    replica.streamBody(client, number + "/" + name, timeout, consumer.andThen(digest::update));
    requireMatch(
        blob.getHash().equals(ByteString.copyFrom(digest.digest())), replica, number, name);
  }

  private void requireMatch(boolean matches, Replica replica, long number, String artifact)
      throws IOException {
    if (!matches) {
      recorder.appendOnce(new ArtifactMismatched(replica.id(), number, artifact));
      throw new IOException(replica.id() + " served wrong " + artifact + " for version " + number);
    }
  }

  private static boolean listsSameHeaders(
      JsonNode description, Map<String, List<HeaderInfo>> headersByRegion) {
    List<String> described =
        description
            .required("contributions")
            .valueStream()
            .map(contribution -> contribution.required("header_sha256").asString())
            .sorted()
            .toList();
    return described.equals(
        headersByRegion.values().stream()
            .flatMap(List::stream)
            .map(HeaderInfo::hash)
            .sorted()
            .toList());
  }
}
