package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.HttpsCertificates.createCertificate;
import static org.nareva.cli.HttpsCertificates.createCredentials;
import static org.nareva.cli.HttpsCertificates.writePem;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore.PrivateKeyEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import org.bouncycastle.util.io.pem.PemObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.client.ModelReader;
import org.nareva.client.ReaderTls;
import org.nareva.config.HttpConfig;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodePlan;
import org.nareva.documents.Artifact;
import org.nareva.monitoring.CertificateWarnings;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.VersionChain;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ReadApiTest {
  private static final String TOKEN = "a-token-for-this-test";

  @TempDir Path directory;

  @Test
  void bothTiersServeTheSameVersionsAndLatestFailsWithoutTheNationalTier() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1);
        HttpClient client = HttpClient.newHttpClient()) {
      federation.startNodes();
      federation.resumeTraining();
      federation.awaitResult(1);
      URI region = federation.getHttpUri("region-0-replica-0");
      for (URI base : List.of(federation.getHttpUri("national-0"), region)) {
        HttpResponse<byte[]> latest = fetchResource(client, base, "latest", null);
        assertThat(latest.headers().firstValue("Cache-Control")).hasValue("no-store");
        // Another federation may later have this address and version number.
        assertThat(fetchResource(client, base, "1/weights", null).headers().map())
            .containsEntry("Cache-Control", List.of("no-cache"))
            .containsKey("ETag");
        JsonNode json = JsonMapper.shared().readTree(latest.body());
        assertThat(json.get("version").asInt()).isEqualTo(1);
        assertThat(json.get("contributions")).hasSize(8);
        assertThat(json.get("artifacts").propertyNames()).hasSize(7);
        for (String name : json.get("artifacts").propertyNames()) {
          assertThat(computeHash(fetchResource(client, base, "1/" + name, null)))
              .isEqualTo(json.get("artifacts").get(name).get("sha256").asString());
        }
        assertThat(computeHash(fetchResource(client, base, "0/record", null)))
            .isEqualTo(json.get("previous_hash").asString());
        assertThat(fetchResource(client, base, "2", null).statusCode()).isEqualTo(404);
        assertThat(fetchResource(client, base, "0/manifest", null).statusCode()).isEqualTo(404);
        assertThat(fetchResource(client, base, "newest", null).statusCode()).isEqualTo(400);
      }
      federation.stopNode("national-0");
      assertThat(fetchResource(client, region, "latest", null).statusCode()).isEqualTo(503);
      try (ModelReader reader = Readers.openReader(federation, "region-0-replica-0")) {
        for (int number : List.of(1, 0)) {
          Version version = reader.getVersion(number).version();
          reader.downloadArtifact(version, Artifact.WEIGHTS, directory.resolve("weights"));
          assertThat(directory.resolve("weights")).hasSize(version.getWeights().getSize());
        }
      }
      assertThat(
              VersionChain.parseFrom(fetchResource(client, region, "1/chain", null).body())
                  .getRecordsCount())
          .isEqualTo(2);
    }
  }

  @Test
  void configuredCertificateAndTokenAreRequired() throws Exception {
    Path certificateFile = directory.resolve("http.crt");
    Path keyFile = directory.resolve("http.key");
    SSLContext tls = createCertificate(certificateFile, keyFile);
    try (var federation =
            new InProcessFederation(
                directory,
                List.of(8),
                1,
                1,
                node ->
                    node.http() == null
                        ? node
                        : node.withHttp(
                            new HttpConfig(node.http().listen(), certificateFile, keyFile, true)));
        HttpClient client = HttpClient.newBuilder().sslContext(tls).build()) {
      federation.storeReader(TOKEN);
      federation.startKeyHolders();
      federation.startNode("national-0");
      federation.startNode("region-0-replica-0");
      federation.resumeTraining();
      URI plain = federation.getHttpUri("national-0");
      URI secure = URI.create("https://localhost:" + plain.getPort());
      assertThat(fetchResource(client, secure, "0", TOKEN).statusCode()).isEqualTo(200);
      assertThat(fetchResource(client, secure, "0", null).statusCode()).isEqualTo(401);
      assertThat(fetchResource(client, secure, "0/weights", TOKEN + "x").statusCode())
          .isEqualTo(401);
      assertThatIOException().isThrownBy(() -> fetchResource(client, plain, "0", TOKEN));

      String token =
          "--token-file=" + Files.writeString(directory.resolve("token"), TOKEN + "\r\n");
      String trust = "--ca-certificate=" + certificateFile;
      assertThat(AuditRunner.runAudit(federation, secure, "audit", token).status()).isOne();
      assertThat(AuditRunner.runAudit(federation, secure, "audit", trust).err()).contains("token");
      assertThat(AuditRunner.runAudit(federation, secure, "audit", token, trust).status()).isZero();
    }
  }

  @Test
  void renewedCertificateIsServedOnceItsKeyIsThereToo() throws Exception {
    Path certificateFile = directory.resolve("http.crt");
    Path keyFile = directory.resolve("http.key");
    SSLContext firstTrust = createCertificate(certificateFile, keyFile);
    UnaryOperator<NodePlan> enableHttps =
        node ->
            node.http() == null
                ? node
                : node.withHttp(
                    new HttpConfig(node.http().listen(), certificateFile, keyFile, true));
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1, enableHttps)) {
      federation.startNode("national-0");
      URI uri = URI.create("https://localhost:" + federation.getHttpUri("national-0").getPort());
      PrivateKeyEntry renewed = createCredentials(Instant.now().plus(Duration.ofDays(29)));

      writePem(certificateFile, renewed.getCertificate());
      assertHandshakeSucceeds(uri, firstTrust);
      writePem(keyFile, new PemObject("PRIVATE KEY", renewed.getPrivateKey().getEncoded()));
      assertHandshakeSucceeds(uri, ReaderTls.createContext(List.of(renewed.getCertificate())));

      assertThat(runCommand("doctor", federation.directory.getNodeFile("national-0")).out())
          .contains("WARN  HTTPS certificate: expires at");
      assertThat(runCommand("status", federation.directory.path()).out())
          .contains("Warning: the HTTPS certificate of national-0 expires at");
    }
  }

  @Test
  void replicaWarnsDailyFrom30DaysBeforeTheExpiryAndAgainAtIt() throws Exception {
    Path certificateFile = directory.resolve("http.crt");
    Path keyFile = directory.resolve("http.key");
    var _ = createCertificate(certificateFile, keyFile);
    UnaryOperator<NodePlan> enableHttps =
        node ->
            node.http() == null
                ? node
                : node.withHttp(new HttpConfig(node.http().listen(), certificateFile, keyFile));
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1, enableHttps)) {
      NodeConfig config = federation.directory.loadNode("national-0");
      var warnings = new CertificateWarnings(config);
      Instant expiry = config.findHttpsExpiry().orElseThrow().time();
      Instant start = expiry.minus(Duration.ofDays(30)).plusSeconds(1);

      assertThat(warnings.pollWarnings(start.minusSeconds(1))).isEmpty();
      assertThat(warnings.pollWarnings(start)).singleElement().asString().contains("0 expires");
      assertThat(warnings.pollWarnings(start.plus(Duration.ofHours(23)))).isEmpty();
      assertThat(warnings.pollWarnings(start.plus(Duration.ofDays(1)))).hasSize(1);
      assertThat(warnings.pollWarnings(expiry)).hasSize(1);
      assertThat(warnings.pollWarnings(expiry.plusSeconds(1)))
          .singleElement()
          .asString()
          .contains("0 expired");
    }
  }

  private static void assertHandshakeSucceeds(URI uri, SSLContext trust) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().sslContext(trust).build()) {
      assertThat(fetchResource(client, uri, "0", null).statusCode()).isEqualTo(401);
    }
  }

  private static HttpResponse<byte[]> fetchResource(
      HttpClient client, URI base, String path, String token)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = HttpRequest.newBuilder(base.resolve("/v1/models/" + path));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  private static String computeHash(HttpResponse<byte[]> response) {
    return Hashes.toHex(Hashes.compute(response.body()));
  }
}
