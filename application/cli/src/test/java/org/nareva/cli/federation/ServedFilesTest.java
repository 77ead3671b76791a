package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.copyDirectory;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.storage.DurableFiles;

/** A served version answers with the same bytes or with 503. */
@SuppressWarnings("NullAway.Init")
class ServedFilesTest {
  private static final String NATIONAL_ID = "national-0";
  private static final String REGIONAL_ID = "region-0-replica-0";

  private final HttpClient httpClient = HttpClient.newHttpClient();
  @TempDir Path directory;
  private InProcessFederation federation;

  @BeforeEach
  void startFederation() throws Exception {
    federation = new InProcessFederation(directory, List.of(8), 1, 1);
    federation.startNodes();
    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  @AfterEach
  void stopFederation() {
    federation.close();
    httpClient.close();
  }

  @Test
  void regionReportsNoLossWhileTheNationalGroupRecovers() throws Exception {
    Path data = federation.getStartedConfig(NATIONAL_ID).getDataDirectory();
    federation.stopNode(NATIONAL_ID);
    copyDirectory(data, directory.resolve("backup"));
    federation.startNode(NATIONAL_ID);
    federation.resumeTraining();
    assertThat(federation.awaitResult(1).getVersion()).isEqualTo(1);
    waitUntil(() -> fetchResource(REGIONAL_ID, "latest/record").statusCode() == 200);

    federation.stopNode(NATIONAL_ID);
    DurableFiles.deleteRecursively(data);
    copyDirectory(directory.resolve("backup"), data);
    federation.isMethodBlocked = "ClaimEpoch"::equals;
    federation.startNode(NATIONAL_ID);
    federation.awaitLeaderStatus(_ -> true);

    assertThat(fetchResource(REGIONAL_ID, "1/aggregate").statusCode()).isEqualTo(503);
  }

  @Test
  void corruptCachedResponseIsGeneratedAgain() throws Exception {
    String expected =
        waitUntil(() -> fetchResource(NATIONAL_ID, "0"), reply -> reply.statusCode() == 200).body();
    Path data = federation.getStartedConfig(NATIONAL_ID).getDataDirectory();
    try (Stream<Path> files = Files.list(data.resolve("cache/responses"))) {
      Files.writeString(files.findFirst().orElseThrow(), expected.replace('0', '1'));
    }

    assertThat(fetchResource(NATIONAL_ID, "0").body()).isEqualTo(expected);
  }

  private HttpResponse<String> fetchResource(String replicaId, String path) throws Exception {
    URI uri = federation.getHttpUri(replicaId).resolve("/v1/models/" + path);
    return httpClient.send(
        HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
  }
}
