package org.nareva.cli.federation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.client.ReaderExchange;
import org.nareva.client.ReaderStore;
import org.nareva.config.HttpConfig;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderChange;
import org.nareva.config.ReaderScope;
import org.nareva.storage.DurableFiles;

/** Only replicas run. An allowed request for {@link #MODELS_PATH} needs no saved version. */
class ReaderAccessTest {
  private static final String NATIONAL_ID = "national-0";
  private static final String REGIONAL_ID = "region-0-replica-0";
  private static final List<String> REPLICA_IDS = List.of(NATIONAL_ID, REGIONAL_ID);
  private static final String MODELS_PATH = "/v1/roster";
  private static final String STATUS_PATH = "/metrics";
  private static final String SHARED_TOKEN = "the token of release 0.4.3";

  @TempDir Path directory;
  private InProcessFederation federation;
  private Path operator;

  @AfterEach
  void stopFederation() {
    federation.close();
  }

  @Test
  void eachReaderHasOnlyItsScopesOnEveryReplicaUntilItsRevocation() throws Exception {
    startReplicas(null);
    String viewer = addReader("viewer", "status");
    String analyst = addReader("analyst", "Models");

    for (String id : REPLICA_IDS) {
      assertThat(fetchStatuses(id, viewer)).containsExactly(200, 403);
      assertThat(fetchStatuses(id, analyst)).containsExactly(401, 200);
      assertThat(fetchStatuses(id, "unknown")).containsExactly(401, 401);
      assertThat(Files.readString(getReadersFile(id), ISO_8859_1))
          .contains("viewer")
          .doesNotContain(viewer, analyst);
    }
    assertThat(fetchStatus(NATIONAL_ID, "/", viewer)).isEqualTo(200);
    assertThat(fetchStatus(NATIONAL_ID, "/dashboard/state.json", analyst)).isEqualTo(401);
    assertThat(fetchStatus(NATIONAL_ID, "/v1/models/0/weights", viewer)).isEqualTo(403);
    Path tokenFile = Files.writeString(directory.resolve("token"), viewer);
    assertThat(
            AuditRunner.runAudit(
                    federation,
                    federation.getHttpUri(NATIONAL_ID),
                    "audit",
                    "--token-file=" + tokenFile)
                .err())
        .contains("the scope models");
    assertThat(runCommand("reader", "add", operator, "Viewer", "--scope=models").err())
        .contains("exists");

    runSuccessfully("reader", "revoke", operator, "viewer");

    for (String id : REPLICA_IDS) {
      assertThat(fetchStatuses(id, viewer)).containsExactly(401, 401);
      assertThat(fetchStatuses(id, analyst)).containsExactly(401, 200);
    }
    assertThat(runSuccessfully("reader", "list", operator))
        .containsPattern("analyst +models .* active")
        .containsPattern("viewer +status .* revoked");
    assertThat(fetchStatuses(NATIONAL_ID, addReader("viewer", "status,models")))
        .containsExactly(200, 200);
  }

  @Test
  void replicaWithAnOldOrEmptyDiskCatchesUpBeforeItAnswers() throws Exception {
    startReplicas(null);
    String revoked = addReader("revoked", "status");
    federation.stopNode(REGIONAL_ID);
    CommandResult revocation = runCommand("reader", "revoke", operator, "revoked");
    assertThat(revocation.status()).isOne();
    assertThat(revocation.err()).contains("1 of 2 replicas", REGIONAL_ID);
    String added = addReader("added", "status");

    startReplica(REGIONAL_ID);
    assertThat(fetchStatus(REGIONAL_ID, STATUS_PATH, revoked)).isEqualTo(401);
    assertThat(fetchStatus(REGIONAL_ID, STATUS_PATH, added)).isEqualTo(200);

    federation.stopNode(NATIONAL_ID);
    DurableFiles.deleteRecursively(getReadersFile(NATIONAL_ID).getParent());
    startReplica(NATIONAL_ID);
    assertThat(fetchStatus(NATIONAL_ID, STATUS_PATH, added)).isEqualTo(200);
    assertThat(fetchStatus(NATIONAL_ID, STATUS_PATH, revoked)).isEqualTo(401);
    runSuccessfully("reader", "revoke", operator, "revoked");

    federation.stopNode(NATIONAL_ID);
    federation.stopNode(REGIONAL_ID);
    startReplica(REGIONAL_ID);
    assertThat(fetchStatus(REGIONAL_ID, STATUS_PATH, added)).isEqualTo(200);
  }

  @Test
  void runningReplicaFetchesAListThatNeedsSeveralRequests() throws Exception {
    startReplicas(null);
    assertThat(fetchStatus(REGIONAL_ID, STATUS_PATH, "reader-1399")).isEqualTo(401);
    NodeConfig config = federation.directory.loadOperator();
    ReaderStore store = ReaderStore.createInMemory(config);
    List<ReaderScope> scopes = List.of(ReaderScope.STATUS);
    store.mergeEntries(
        IntStream.range(0, 1400)
            .mapToObj(index -> "reader-" + index)
            .map(
                name ->
                    ReaderChange.signAddition(config, name, name, scopes, Instant.EPOCH).signed())
            .toList(),
        config.getSelf());

    try (var exchange = new ReaderExchange(config, store, InProcessFederation.TIMEOUT)) {
      assertThat(exchange.exchangeLists(config.getRoster().getReplicas("national")))
          .containsEntry(NATIONAL_ID, store.getList().toMessage());
    }

    waitUntil(() -> fetchStatus(REGIONAL_ID, STATUS_PATH, "reader-1399") == 200);
  }

  @Test
  void siteCannotFetchTheList() throws Exception {
    startReplicas(null);
    NodeConfig site = federation.directory.loadNode("region-0-site-0");

    try (var exchange =
        new ReaderExchange(site, ReaderStore.createInMemory(site), InProcessFederation.TIMEOUT)) {
      assertThat(exchange.exchangeLists(site.getRoster().getReplicas("region-0"))).isEmpty();
    }
  }

  @Test
  void sharedTokenOfAnEarlierReleaseIsImportedAndThenRevoked() throws Exception {
    startReplicas(SHARED_TOKEN);
    assertThat(fetchStatuses(REGIONAL_ID, SHARED_TOKEN)).containsExactly(200, 200);
    Path nodeFile = federation.directory.getNodeFile(NATIONAL_ID);
    assertThat(runCommand("doctor", nodeFile).out())
        .contains("WARN  read API: node.toml has http.token");
    Path tokenFile = Files.writeString(directory.resolve("token"), SHARED_TOKEN + "\r\n");

    assertThat(
            runSuccessfully(
                "reader", "add", operator, "shared", "--scope=models", "--token-file", tokenFile))
        .isEmpty();
    federation.stopNode(NATIONAL_ID);
    Files.writeString(
        nodeFile, Files.readString(nodeFile).replaceFirst("token = .*", "require_token = true"));
    startReplica(NATIONAL_ID);

    assertThat(Files.readString(nodeFile)).doesNotContain(SHARED_TOKEN);
    for (String id : REPLICA_IDS) {
      assertThat(fetchStatuses(id, SHARED_TOKEN)).containsExactly(401, 200);
    }
    runSuccessfully("reader", "revoke", operator, "shared");
    for (String id : REPLICA_IDS) {
      assertThat(fetchStatuses(id, SHARED_TOKEN)).containsExactly(401, 401);
    }
    assertThat(
            runCommand(
                    "reader", "add", operator, "again", "--scope=models", "--token-file", tokenFile)
                .err())
        .contains("has or had this token");
  }

  private void startReplicas(@Nullable String sharedToken) throws Exception {
    federation =
        new InProcessFederation(
            directory,
            List.of(8),
            1,
            1,
            node ->
                node.http() == null
                    ? node
                    : node.withHttp(
                        new HttpConfig(node.http().listen(), null, null, sharedToken, true)));
    operator = federation.directory.path();
    for (String id : REPLICA_IDS) {
      startReplica(id);
    }
  }

  private void startReplica(String id) throws IOException {
    federation.startNode(id);
    federation.getAggregator(id).serveMetrics(() -> "nareva_ready 1\n");
  }

  private String addReader(String name, String scopes) {
    return runSuccessfully("reader", "add", operator, name, "--scope", scopes).strip();
  }

  private Path getReadersFile(String id) {
    return federation.directory.loadNode(id).getDataDirectory().resolve("readers");
  }

  /** Returns the statuses for the scopes status and models. */
  private List<Integer> fetchStatuses(String id, String token) throws Exception {
    return List.of(fetchStatus(id, STATUS_PATH, token), fetchStatus(id, MODELS_PATH, token));
  }

  private int fetchStatus(String id, String path, String token) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(federation.getHttpUri(id).resolve(path))
              .header("Authorization", "Bearer " + token)
              .build();
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
