package org.nareva.aggregator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.readers.ReaderAccess;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.client.Blobs;
import org.nareva.client.ReaderStore;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.VersionChain;
import org.nareva.storage.BlobId;

/** Serves one file as the weights of every version. Each request must release its lease. */
@Timeout(120)
@SuppressWarnings("NullAway.Init")
class FileServingTest {
  private final byte[] content = new byte[1 << 20];
  private final HttpClient client = HttpClient.newHttpClient();
  private final Semaphore closedLeases = new Semaphore(0);
  private int requestCount;
  private Path file;
  private String entityTag;
  private URI base;
  private ReadApi api;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    new Random(1).nextBytes(content);
    file = Files.write(directory.resolve("weights"), content);
    BlobId id = BlobId.compute(content);
    entityTag = '"' + id.hash() + '"';
    Settings settings = Settings.create(10, Settings.DEFAULT_BUDGET, 8, Schedule.DEFAULT);
    NodeConfig config =
        Provisioner.create(
                FederationFile.createLocal(settings, List.of(8), 1, 1), directory.resolve("nodes"))
            .loadNode("national-0");
    base = URI.create("http://" + config.getHttp().listen() + "/v1/models/");
    Version version = Version.newBuilder().setWeights(Blobs.toRef(id)).build();
    FileSource files =
        new FileSource() {
          @Override
          public FileLease leaseFile(BlobRef blob) {
            return new FileLease(file, closedLeases::release);
          }

          @Override
          public void close() {}
        };
    VersionSource versions =
        new VersionSource() {
          @Override
          public SignedVersion getVersion(OptionalLong number) {
            Version requested = version.toBuilder().setNumber(number.orElse(0)).build();
            return SignedVersion.newBuilder().setRecord(requested.toByteString()).build();
          }

          @Override
          public VersionChain getChain(ChainRequest request) {
            throw new UnsupportedOperationException();
          }
        };
    api =
        ReadApi.start(
            config,
            new ReaderAccess(config, ReaderStore.open(config), Set::of),
            versions,
            files,
            null,
            Optional::empty);
  }

  @AfterEach
  void stopServer() throws InterruptedException {
    try (client;
        var _ = api) {
      assertThat(closedLeases.tryAcquire(requestCount, 1, TimeUnit.MINUTES)).isTrue();
    }
    assertThat(closedLeases.availablePermits()).isZero();
  }

  @Test
  void rangeAppliesOnlyToTheContentThatTheClientKnows() throws Exception {
    byte[] tail = Arrays.copyOfRange(content, 1000, content.length);
    String range = "bytes=1000-";

    assertThat(sendRequest("GET", "3", "Range", range).body()).isEqualTo(tail);
    assertThat(sendRequest("GET", "latest", "Range", range, "If-Range", entityTag).body())
        .isEqualTo(tail);
    assertThat(sendRequest("GET", "latest", "Range", range, "If-Range", "\"other\"").body())
        .isEqualTo(content);
    assertThat(sendRequest("GET", "latest", "Range", range).body()).isEqualTo(content);
    var unsatisfiable = sendRequest("GET", "3", "Range", "bytes=2000000-");
    assertThat(unsatisfiable.statusCode()).isEqualTo(416);
    assertThat(unsatisfiable.headers().firstValue("Cache-Control")).hasValue("no-store");
  }

  @Test
  void conditionsUseTheHashAndNeverADate() throws Exception {
    var head = sendRequest("HEAD", "latest");

    assertThat(head.headers().firstValue("ETag")).hasValue(entityTag);
    assertThat(head.headers().firstValueAsLong("Content-Length")).hasValue(content.length);
    assertThat(sendRequest("GET", "latest", "If-None-Match", entityTag).statusCode())
        .isEqualTo(304);
    assertThat(sendRequest("GET", "latest", "If-Match", "\"other\"").statusCode()).isEqualTo(412);
    assertThat(
            sendRequest("GET", "latest", "If-Modified-Since", "Fri, 01 Jan 2100 00:00:00 GMT")
                .body())
        .isEqualTo(content);
  }

  @Test
  void wildcardsAndWeakTagsFollowRfc9110() throws Exception {
    String weakTag = "W/" + entityTag;

    for (String tags : List.of("*", weakTag, "\"a,b\", " + entityTag)) {
      var response = sendRequest("GET", "3", "If-None-Match", tags);
      assertThat(response.statusCode()).as(tags).isEqualTo(304);
      assertThat(response.headers().firstValue("ETag")).hasValue(entityTag);
      assertThat(response.headers().firstValueAsLong("Content-Length")).hasValue(content.length);
    }
    assertThat(sendRequest("GET", "3", "If-None-Match", "\"*\"").body()).isEqualTo(content);
    assertThat(sendRequest("GET", "3", "If-Match", "*").body()).isEqualTo(content);
    assertThat(sendRequest("GET", "3", "If-Match", weakTag).statusCode()).isEqualTo(412);
    assertThat(sendRequest("GET", "3", "If-Match", "*", "If-None-Match", "*").statusCode())
        .isEqualTo(304);
    assertThat(sendRequest("GET", "3", "Range", "bytes=1-", "If-Range", weakTag).body())
        .isEqualTo(content);
  }

  @Test
  void rangeAcceptsNumbersBeyond64Bits() throws Exception {
    String number = "9".repeat(23);
    assertThat(sendRequest("GET", "3", "Range", "bytes=0-" + number).body()).isEqualTo(content);
    assertThat(sendRequest("GET", "3", "Range", "bytes=-" + number).body()).isEqualTo(content);
    assertThat(sendRequest("GET", "3", "Range", "bytes=0-" + "0".repeat(23) + "9").body())
        .hasSize(10);
    assertThat(sendRequest("GET", "3", "Range", "bytes=" + number + "-").statusCode())
        .isEqualTo(416);
  }

  @Test
  void unknownRangeUnitIsIgnored() throws Exception {
    assertThat(sendRequest("GET", "3", "Range", "items=0-9").body()).isEqualTo(content);
    assertThat(sendRequest("GET", "3", "Range", "BYTES=0-9").body()).hasSize(10);
    assertThat(sendRequest("GET", "3", "Range", "a\"b\"").body()).isEqualTo(content);
  }

  @Test
  void truncatedOrDeletedFileIsNeverACompleteResponse() throws Exception {
    Files.write(file, Arrays.copyOf(content, content.length / 2));
    assertThatIOException().isThrownBy(() -> sendRequest("GET", "3"));

    Files.write(file, new byte[0]);
    assertThat(sendRequest("GET", "3").statusCode()).isEqualTo(503);

    Files.delete(file);
    assertThat(sendRequest("GET", "3").statusCode()).isEqualTo(503);
  }

  @Test
  void connectionAboveTheLimitReplacesTheIdlest() throws Exception {
    try (Closer sockets = Closer.create()) {
      Socket idlest = sockets.register(new Socket(base.getHost(), base.getPort()));
      idlest.setSoTimeout(20_000);
      Thread.sleep(1000);
      for (int count = 1; count < ReadApi.MAX_CONNECTIONS; count++) {
        sockets.register(new Socket(base.getHost(), base.getPort()));
      }

      assertThat(sendRequest("GET", "3").body()).isEqualTo(content);
      assertThat(idlest.getInputStream().read()).isEqualTo(-1);
    }
  }

  private HttpResponse<byte[]> sendRequest(String method, String version, String... headers)
      throws IOException, InterruptedException {
    requestCount++;
    HttpRequest.Builder request =
        HttpRequest.newBuilder(base.resolve(version + "/weights"))
            .method(method, HttpRequest.BodyPublishers.noBody());
    return client.send(
        (headers.length == 0 ? request : request.headers(headers)).build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }
}
