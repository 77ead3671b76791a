package org.nareva.cli.federation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.cli.CommandResult;
import org.nareva.client.ReaderExchange;
import org.nareva.client.ReaderStore;
import org.nareva.config.HttpConfig;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderChange;
import org.nareva.config.ReaderScope;
import org.nareva.protocol.v1.ReaderSet;
import org.nareva.protocol.v1.Signed;
import org.nareva.storage.DurableFiles;

/** No site runs. An allowed request for {@link #MODELS_PATH} needs no saved version. */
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
    startServers();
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
    startServers();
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
    assertThat(fetchStatus(REGIONAL_ID, STATUS_PATH, added)).isEqualTo(200);
  }

  /** {@code survivorPrefix} selects the only servers whose disks have the revocation. */
  @ParameterizedTest
  @ValueSource(strings = {"keyholder", "region", "national"})
  void revocationSurvivesOldDisksEverywhereElse(String survivorPrefix) throws Exception {
    startServers();
    String active = addReader("active", "status");
    String revoked = addReader("revoked", "status");
    byte[] oldList = Files.readAllBytes(getReadersFile(NATIONAL_ID));
    runSuccessfully("reader", "revoke", operator, "revoked");

    for (String id : Iterables.concat(REPLICA_IDS, listHolderIds())) {
      federation.stopNode(id);
    }
    for (String id : Iterables.concat(REPLICA_IDS, listHolderIds())) {
      if (!id.startsWith(survivorPrefix)) {
        Files.write(getReadersFile(id), oldList);
      }
    }
    for (String id : REPLICA_IDS) {
      if (id.startsWith(survivorPrefix)) {
        startReplica(id);
      }
    }
    federation.startKeyHolders();

    for (String id : REPLICA_IDS) {
      if (!id.startsWith(survivorPrefix)) {
        startReplica(id);
      }
    }
    for (String id : REPLICA_IDS) {
      assertThat(fetchStatusOnceConfirmed(id, revoked)).isEqualTo(401);
      assertThat(fetchStatusOnceConfirmed(id, active)).isEqualTo(200);
    }
    List<Signed> currentEntries = readList(NATIONAL_ID).getEntriesList();
    for (String id : listHolderIds()) {
      waitUntil(() -> readList(id).getEntriesList().equals(currentEntries));
    }
  }

  @Test
  void emptiedKeyHoldersConfirmNoListWhileTheRegionsAreDown() throws Exception {
    startServers();
    String active = addReader("active", "status");
    String revoked = addReader("revoked", "status");
    byte[] oldList = Files.readAllBytes(getReadersFile(NATIONAL_ID));
    runSuccessfully("reader", "revoke", operator, "revoked");
    for (String id : Iterables.concat(REPLICA_IDS, listHolderIds())) {
      federation.stopNode(id);
    }
    federation.deleteData(listHolderIds());
    Files.write(getReadersFile(NATIONAL_ID), oldList);

    federation.startKeyHolders();
    startReplica(NATIONAL_ID);
    assertThat(fetchStatus(NATIONAL_ID, STATUS_PATH, revoked)).isEqualTo(503);

    // The holders now store the old list, which must not confirm it after a restart.
    federation.stopNode(NATIONAL_ID);
    startReplica(NATIONAL_ID);
    assertThat(fetchStatus(NATIONAL_ID, STATUS_PATH, revoked)).isEqualTo(503);

    startReplica(REGIONAL_ID);
    assertThat(fetchStatusOnceConfirmed(NATIONAL_ID, revoked)).isEqualTo(401);
    for (String id : listHolderIds()) {
      waitUntil(() -> readList(id).getIsCurrent());
    }

    for (String id : Iterables.concat(REPLICA_IDS, listHolderIds())) {
      federation.stopNode(id);
    }
    federation.startKeyHolders();
    startReplica(NATIONAL_ID);
    assertThat(fetchStatusOnceConfirmed(NATIONAL_ID, active)).isEqualTo(200);
  }

  @Test
  void isolatedReplicaWithAnOldDiskAcceptsNoToken() throws Exception {
    startServers();
    String revoked = addReader("revoked", "status");
    byte[] oldList = Files.readAllBytes(getReadersFile(REGIONAL_ID));
    runSuccessfully("reader", "revoke", operator, "revoked");
    for (String id : Iterables.concat(REPLICA_IDS, listHolderIds())) {
      federation.stopNode(id);
    }
    Files.write(getReadersFile(REGIONAL_ID), oldList);

    startReplica(REGIONAL_ID);
    assertThat(fetchStatus(REGIONAL_ID, STATUS_PATH, revoked)).isEqualTo(503);

    federation.startKeyHolders();
    startReplica(NATIONAL_ID);
    assertThat(fetchStatusOnceConfirmed(REGIONAL_ID, revoked)).isEqualTo(401);
  }

  @Test
  void restartedRegionConfirmsItsReadersWithAStandbyWhileTheNationalTierIsDown() throws Exception {
    createFederation(List.of(8, 8));
    federation.storeReader("token");
    federation.startKeyHolders();
    startReplica(NATIONAL_ID);
    startReplica("region-1-replica-0");
    assertThat(fetchStatusOnceConfirmed("region-1-replica-0", "token")).isEqualTo(200);
    federation.stopNode(NATIONAL_ID);

    startReplica(REGIONAL_ID);

    assertThat(fetchStatusOnceConfirmed(REGIONAL_ID, "token")).isEqualTo(200);
  }

  @Test
  void changeIsNotConfirmedWithFourKeyHolders() throws Exception {
    startServers();
    addReader("first", "status");
    for (String id : listHolderIds().subList(0, 3)) {
      federation.stopNode(id);
    }

    CommandResult addition = runCommand("reader", "add", operator, "second", "--scope=status");
    CommandResult revocation = runCommand("reader", "revoke", operator, "first");

    assertThat(addition.status()).isOne();
    assertThat(addition.out()).isEmpty();
    assertThat(revocation.status()).isOne();
    assertThat(revocation.err()).contains("4 key holders");
    assertThat(runSuccessfully("reader", "list", operator)).doesNotContain("second");
  }

  /** A replica's key stands in for that of a removed operator: neither is an operator's. */
  @Test
  void changesOfAFormerOperatorAreListedAndSurviveOnTheKeyHolders() throws Exception {
    createFederation(List.of(8));
    NodeConfig signer = federation.directory.loadOperator();
    NodeConfig former = federation.directory.loadNode(REGIONAL_ID);
    List<ReaderScope> scopes = List.of(ReaderScope.STATUS);
    ReaderChange addition = ReaderChange.signAddition(signer, "ann", "ann", scopes, Instant.EPOCH);
    List<Signed> entries =
        List.of(
            addition.signed(),
            addition.signRevocation(former, Instant.EPOCH).signed(),
            ReaderChange.signAddition(former, "bob", "bob", scopes, Instant.EPOCH).signed());
    for (String id : listHolderIds()) {
      ReaderStore.open(federation.directory.loadNode(id)).mergeEntries(entries, signer.getSelf());
    }
    federation.startKeyHolders();
    for (String id : REPLICA_IDS) {
      startReplica(id);
    }

    assertThat(runSuccessfully("reader", "list", operator))
        .containsPattern("ann .* revoked")
        .containsPattern("bob .* unauthorized");
    assertThat(fetchStatusOnceConfirmed(NATIONAL_ID, "ann")).isEqualTo(401);
    runSuccessfully("reader", "revoke", operator, "bob");
    assertThat(runSuccessfully("reader", "list", operator)).containsPattern("bob .* revoked");
  }

  @Test
  void runningReplicaFetchesAListThatNeedsSeveralRequests() throws Exception {
    startServers();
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
          .hasEntrySatisfying(
              NATIONAL_ID,
              list ->
                  assertThat(list.getEntriesList())
                      .isEqualTo(store.getList().toMessage().getEntriesList()));
    }

    waitUntil(() -> fetchStatus(REGIONAL_ID, STATUS_PATH, "reader-1399") == 200);
  }

  @Test
  void siteCannotFetchTheList() throws Exception {
    startServers();
    NodeConfig site = federation.directory.loadNode("region-0-site-0");

    try (var exchange =
        new ReaderExchange(site, ReaderStore.createInMemory(site), InProcessFederation.TIMEOUT)) {
      assertThat(exchange.exchangeLists(site.getRoster().getReplicas("region-0"))).isEmpty();
    }
  }

  @Test
  void sharedTokenOfAnEarlierReleaseIsImportedAndThenRevoked() throws Exception {
    startServers();
    Path nodeFile = federation.directory.getNodeFile(NATIONAL_ID);
    String settings = Files.readString(nodeFile);
    Files.writeString(
        nodeFile, settings.replace("require_token = true", "token = '" + SHARED_TOKEN + "'"));
    CommandResult start = runCommand("aggregator", nodeFile);
    assertThat(start.status()).isEqualTo(2);
    assertThat(start.err()).contains("http.require_token = true").doesNotContain(SHARED_TOKEN);
    Files.writeString(nodeFile, settings);
    Path tokenFile = Files.writeString(directory.resolve("token"), SHARED_TOKEN + "\r\n");

    assertThat(
            runSuccessfully(
                "reader", "add", operator, "shared", "--scope=models", "--token-file", tokenFile))
        .isEmpty();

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

  private void startServers() throws Exception {
    createFederation(List.of(8));
    federation.startKeyHolders();
    for (String id : REPLICA_IDS) {
      startReplica(id);
    }
    for (String id : REPLICA_IDS) {
      assertThat(fetchStatusOnceConfirmed(id, "unknown")).isEqualTo(401);
    }
  }

  private List<String> listHolderIds() {
    return federation.roster.getKeyHolders().stream().map(Member::id).toList();
  }

  private int fetchStatusOnceConfirmed(String id, String token) throws Exception {
    var status = new AtomicInteger();
    waitUntil(
        () -> {
          status.set(fetchStatus(id, STATUS_PATH, token));
          return status.get() != 503;
        });
    return status.get();
  }

  private void createFederation(List<Integer> regionSizes) throws Exception {
    federation =
        new InProcessFederation(
            directory,
            regionSizes,
            1,
            1,
            node ->
                node.http() == null
                    ? node
                    : node.withHttp(new HttpConfig(node.http().listen(), null, null, true)));
    operator = federation.directory.path();
  }

  private void startReplica(String id) throws IOException {
    federation.startNode(id);
    federation.getAggregator(id).serveMetrics(() -> "nareva_ready 1\n");
  }

  private String addReader(String name, String scopes) {
    return runSuccessfully("reader", "add", operator, name, "--scope", scopes).strip();
  }

  private ReaderSet readList(String id) throws IOException {
    return ReaderSet.parseFrom(Files.readAllBytes(getReadersFile(id)));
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
