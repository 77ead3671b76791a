package org.nareva.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterDraft;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.documents.Artifact;
import org.nareva.documents.VersionSignatures;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.RosterCertificate;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.VersionChain;

/** One server stands for two endpoints, {@code /first} and {@code /second}. */
class ModelReaderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static NodeConfig national;

  private final Map<String, byte[]> resources = new ConcurrentHashMap<>();
  @TempDir Path directory;
  private HttpServer server;
  private List<URI> endpoints;
  private ModelReader reader;

  @BeforeAll
  static void createFederation(@TempDir Path path) {
    Settings settings = Settings.create(2048, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    national =
        Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), path)
            .loadNode("national-0");
  }

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    String base = "http://127.0.0.1:" + server.getAddress().getPort();
    endpoints = List.of(URI.create(base + "/first"), URI.create(base + "/second/"));
    reader =
        new ModelReader(
            new ReadEndpoints(endpoints, TIMEOUT, "secret", null), national.getRootPublicKey());
  }

  @AfterEach
  void stopServer() {
    reader.close();
    server.stop(0);
  }

  @Test
  void neverReturnsOlderLatestVersion() throws Exception {
    publishVersion("first", 2);
    publishVersion("second", 1);
    assertThat(reader.getLatestVersion().version().getNumber()).isEqualTo(2);

    publishVersion("first", 1);
    assertThatThrownBy(reader::getLatestVersion)
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("2 was already seen");

    publishVersion("second", 3);
    assertThat(reader.getLatestVersion().version().getNumber()).isEqualTo(3);
    assertThat(reader.getVersion(1).version().getNumber()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"5, true", "5, false", "4, true", "0, false"})
  void onlyACertifiedRosterReplacesADraft(int signatureCount, boolean readsLatest)
      throws Exception {
    FederationDirectory federation =
        Provisioner.create(
            FederationFile.createLocal(national.getRoster().getSettings(), List.of(8), 3, 3),
            directory);
    RootKey root = RootKey.load(federation.getRootKeyFile());
    var changes = new RosterDraft(root, federation.getRosterFile());
    Roster draft = changes.signRoster(directory.resolve("draft"));
    changes.revokeMember("national-2");
    Roster revocation = changes.signRoster(directory.resolve("revocation"));
    ByteString record =
        Version.newBuilder()
            .setFederation(draft.getFederation())
            .setRoster(BlobRef.newBuilder().setHash(Hashes.compute(revocation.toBytes())))
            .build()
            .toByteString();
    var signed = SignedVersion.newBuilder().setRecord(record).setRosterVersion(2);
    for (String id : List.of("national-0", "national-1")) {
      signed.addSignatures(VersionSignatures.sign(federation.loadNode(id).getIdentity(), record));
    }
    resources.put(
        "/first/v1/models/%s/signed_record".formatted(readsLatest ? "latest" : "0"),
        signed.build().toByteArray());
    resources.put("/first/v1/roster", revocation.toBytes().toByteArray());
    var certificate = RosterCertificate.newBuilder();
    for (int index = 0; index < signatureCount; index++) {
      var holder = federation.loadNode("keyholder-" + index).getIdentity();
      certificate.putSignatures(holder.getId(), CertifiedRoster.signVote(revocation, holder));
    }
    resources.put("/first/v1/roster/certificate", certificate.build().toByteArray());
    boolean isCertified = signatureCount >= Roster.KEY_THRESHOLD;
    if (!isCertified) {
      try (var newReader =
          new ModelReader(
              new ReadEndpoints(endpoints.subList(0, 1), TIMEOUT, "secret", null),
              root.getPublicKey())) {
        assertThatThrownBy(
                () -> {
                  var _ = readsLatest ? newReader.getLatestVersion() : newReader.getVersion(0);
                })
            .hasMessageContaining("no valid certificate");
        assertThat(newReader.findNewestRoster()).isEmpty();
      }
    }

    try (var draftReader =
        new ModelReader(
            new ReadEndpoints(endpoints, TIMEOUT, "secret", null), root.getPublicKey())) {
      draftReader.adoptRoster(draft.toBytes());
      var published = readsLatest ? draftReader.getLatestVersion() : draftReader.getVersion(0);
      assertThat(published.version().getNumber()).isZero();

      assertThat(draftReader.findNewestRoster().orElseThrow().getHash())
          .isEqualTo((isCertified ? revocation : draft).getHash());
    }
  }

  @Test
  void skipsRecordWithWrongSignature() throws Exception {
    Version expected = publishVersion("second", 1);
    publishVersion("first", 1);
    SignedVersion forged =
        signVersion(expected).toBuilder()
            .setRecord(expected.toBuilder().setNumber(999_999).build().toByteString())
            .build();
    resources.put("/first/v1/models/latest/signed_record", forged.toByteArray());

    assertThat(reader.getLatestVersion().version()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 16})
  void reportsForkAtAnyDistance(int latestNumber) throws Exception {
    publishVersion("first", 5);
    assertThat(reader.getLatestVersion().version().getNumber()).isEqualTo(5);

    publishHistory("first", latestNumber, "forked");
    assertThatThrownBy(reader::getLatestVersion).hasMessageContaining("the history has forked");

    // The refused history has left nothing behind.
    publishVersion("second", 6);
    assertThat(reader.getLatestVersion().version().getNumber()).isEqualTo(6);
  }

  @Test
  void reportsOldVersionOfAnotherHistory() throws Exception {
    Version forked = publishHistory("first", 1, "forked");
    publishVersion("first", 9);
    assertThat(reader.getLatestVersion().version().getNumber()).isEqualTo(9);
    resources.put("/first/v1/models/1/signed_record", signVersion(forked).toByteArray());

    assertThatThrownBy(() -> reader.getVersion(1)).hasMessageContaining("the history has forked");
  }

  @Test
  void unlinkedVersionIsNotReportedAsMissing() throws Exception {
    publishVersion("first", 8);
    assertThat(reader.getLatestVersion().version().getNumber()).isEqualTo(8);
    resources.clear();
    publishHistory("first", 5, "forked");
    publishHistory("second", 5, "forked");

    assertThatThrownBy(() -> reader.getVersion(4))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("lacks version 8");
  }

  @Test
  void seenVersionIsNotReportedAsMissing(@TempDir Path outputDirectory) throws Exception {
    Version latest = publishVersion("first", 8);
    assertThat(reader.getLatestVersion().version()).isEqualTo(latest);
    resources.clear();

    assertThatThrownBy(() -> reader.getVersion(7))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("lacks version 7");
    assertThatThrownBy(
            () ->
                reader.downloadArtifact(latest, Artifact.WEIGHTS, outputDirectory.resolve("file")))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("lacks version 8");
    assertThatThrownBy(() -> reader.getVersion(9)).isInstanceOf(RefusedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"weights 7", "short", "longer than the recorded size"})
  void writesOnlyVerifiedArtifact(String corruptContent) throws Exception {
    Version version = publishVersion("first", 1);
    publishVersion("second", 1);
    resources.put("/first/v1/models/1/weights", corruptContent.getBytes(UTF_8));
    Path output = directory.resolve("model");

    reader.downloadArtifact(version, Artifact.WEIGHTS, output);
    assertThat(output).hasContent("weights 1");

    resources.put("/second/v1/models/1/weights", corruptContent.getBytes(UTF_8));
    assertThatThrownBy(() -> reader.downloadArtifact(version, Artifact.WEIGHTS, output))
        .isInstanceOf(UnavailableException.class);
    assertThat(output).hasContent("weights 1");
    try (var files = Files.list(directory)) {
      assertThat(files).containsExactly(output);
    }
  }

  @Test
  void replacedArtifactKeepsItsMode() throws Exception {
    Version version = publishVersion("first", 1);
    Path output = Files.createFile(directory.resolve("model"));
    Files.setPosixFilePermissions(output, PosixFilePermissions.fromString("r--r-----"));

    reader.downloadArtifact(version, Artifact.WEIGHTS, output);

    assertThat(output).hasContent("weights 1");
    assertThat(Files.getPosixFilePermissions(output))
        .isEqualTo(PosixFilePermissions.fromString("r--r-----"));
  }

  @Test
  void reportsMissingVersionAndMissingCredential() {
    publishVersion("first", 1);

    assertThatThrownBy(() -> reader.getVersion(2))
        .isInstanceOf(RefusedException.class)
        .hasMessageStartingWith("NOT_FOUND");
    try (var anonymous =
        new ModelReader(new ReadEndpoints(endpoints, TIMEOUT), national.getRootPublicKey())) {
      assertThatThrownBy(anonymous::getLatestVersion).hasMessageStartingWith("UNAUTHORIZED");
    }
  }

  private Version publishVersion(String endpoint, long number) {
    return publishHistory(endpoint, number, "weights");
  }

  /** Serves versions 0 to {@code latestNumber}, with 3 records in each part of the chain. */
  private Version publishHistory(String endpoint, long latestNumber, String label) {
    resources.put("/" + endpoint + "/v1/roster", national.getRoster().toBytes().toByteArray());
    String prefix = "/" + endpoint + "/v1/models/";
    List<ByteString> records = new ArrayList<>();
    Version version = Version.getDefaultInstance();
    for (long number = 0; number <= latestNumber; number++) {
      byte[] weights = (label + " " + number).getBytes(UTF_8);
      version =
          Version.newBuilder()
              .setFederation(national.getRoster().getFederation())
              .setNumber(number)
              .setPreviousHash(number == 0 ? ByteString.EMPTY : Hashes.compute(records.getFirst()))
              .setWeights(
                  BlobRef.newBuilder().setHash(Hashes.compute(weights)).setSize(weights.length))
              .build();
      records.addFirst(version.toByteString());
      VersionChain chain =
          VersionChain.newBuilder().addAllRecords(records.stream().limit(3).toList()).build();
      resources.put(prefix + number + "/signed_record", signVersion(version).toByteArray());
      resources.put(prefix + number + "/chain", chain.toByteArray());
      resources.put(prefix + number + "/weights", weights);
    }
    resources.put(prefix + "latest/signed_record", signVersion(version).toByteArray());
    return version;
  }

  private static SignedVersion signVersion(Version version) {
    return SignedVersion.newBuilder()
        .setRecord(version.toByteString())
        .addSignatures(VersionSignatures.sign(national.getIdentity(), version.toByteString()))
        .build();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = resources.get(exchange.getRequestURI().getPath());
      if (!"Bearer secret".equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
        exchange.sendResponseHeaders(401, -1);
      } else if (body == null) {
        exchange.sendResponseHeaders(404, -1);
      } else {
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }
}
