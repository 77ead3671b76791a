package org.nareva.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.protocol.Artifact;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

/** One server stands for two endpoints, {@code /first} and {@code /second}. */
class ModelReaderTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Map<String, byte[]> resources = new ConcurrentHashMap<>();
  @TempDir Path directory;
  private HttpServer server;
  private List<URI> endpoints;
  private ModelReader reader;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    String base = "http://127.0.0.1:" + server.getAddress().getPort();
    endpoints = List.of(URI.create(base + "/first"), URI.create(base + "/second/"));
    reader = new ModelReader(endpoints, TIMEOUT, "secret", null);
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

  @Test
  void skipsRecordWithWrongHash() throws Exception {
    Version expected = publishVersion("second", 1);
    publishVersion("first", 1);
    resources.put(
        "/first/v1/models/1/record", expected.toBuilder().setSiteCount(9).build().toByteArray());

    assertThat(reader.getLatestVersion().version()).isEqualTo(expected);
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
  void reportsMissingVersionAndMissingCredential() {
    publishVersion("first", 1);

    assertThatThrownBy(() -> reader.getVersion(2))
        .isInstanceOf(RefusedException.class)
        .hasMessageStartingWith("NOT_FOUND");
    try (var anonymous = new ModelReader(endpoints, TIMEOUT)) {
      assertThatThrownBy(anonymous::getLatestVersion).hasMessageStartingWith("UNAUTHORIZED");
    }
  }

  private Version publishVersion(String endpoint, long number) {
    byte[] weights = ("weights " + number).getBytes(UTF_8);
    Version version =
        Version.newBuilder()
            .setNumber(number)
            .setWeights(
                BlobRef.newBuilder().setHash(Hashes.compute(weights)).setSize(weights.length))
            .build();
    byte[] description =
        "{\"version\": %d, \"hash\": \"%s\"}"
            .formatted(number, Hashes.toHex(Hashes.compute(version.toByteArray())))
            .getBytes(UTF_8);
    String prefix = "/" + endpoint + "/v1/models/";
    resources.put(prefix + "latest", description);
    resources.put(prefix + number, description);
    resources.put(prefix + number + "/record", version.toByteArray());
    resources.put(prefix + number + "/weights", weights);
    return version;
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
