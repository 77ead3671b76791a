package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.cli.CommandResult;
import org.nareva.cli.JvmCommand;
import org.nareva.cli.Main;
import org.nareva.client.GroupClient;
import org.nareva.client.ModelReader;
import org.nareva.client.ReadEndpoints;
import org.nareva.client.UnavailableException;
import org.nareva.config.Address;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.config.Role;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.CertifiedRosterFile;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.storage.DurableFiles;

/**
 * Each test changes the roster of one federation, whose rounds never stop, and restarts nothing
 * else.
 */
class EnrolmentTest {
  @TempDir static Path path;
  private static Consortium consortium;
  private static InProcessFederation federation;

  @BeforeAll
  static void deployWithoutInit() throws Exception {
    consortium = new Consortium(path);
    federation = new InProcessFederation(consortium.directory);
    federation.startNodes();
    awaitVersion(sites -> sites.size() == 9);
  }

  /** The auditor has only the first roster, and gets the others from a region. */
  @AfterAll
  static void auditEveryRoster() {
    try (var _ = federation) {
      CommandResult audit =
          AuditRunner.runAudit(federation, federation.getHttpUri("north-replica-0"), "audit.json");
      assertThat(audit.status()).as("%s", audit).isZero();
    }
  }

  @Test
  void addsAndRemovesAHospitalBehindAProxy() throws Exception {
    Path request = consortium.requestSite("st-mary", "north");
    Path node = consortium.getNode("st-mary");
    Map<String, Address> routes = new HashMap<>();
    for (Member replica : consortium.readRoster().getReplicas("north")) {
      String target = replica.id() + ".invalid:443";
      routes.put(target, replica.apiAddress());
      Files.writeString(
          node.resolve("node.toml"),
          "dial.api.%s = \"%s\"%n".formatted(replica.id(), target),
          StandardOpenOption.APPEND);
    }
    consortium.installRoster(
        consortium.publishRoster("--add", request, "--organization=st-mary=RJ1"), List.of(request));
    try (var proxy = new ConnectProxy(routes)) {
      Process site = startProcess(proxy.getUrl(), "site", node);
      try {
        awaitVersion(sites -> sites.contains("st-mary"));
        assertThat(proxy.tunnelledTargets).isEqualTo(routes.keySet());
        Process doctor = startProcess(proxy.getUrl().replace("secret", "wrong"), "doctor", node);
        assertThat(doctor.waitFor()).isEqualTo(1);
        assertThat(path.resolve("doctor.log")).content().contains("the proxy failed", "403");

        consortium.publishRoster("--remove", "st-mary");
        assertThat(awaitVersion(_ -> true)).doesNotContain("st-mary");
      } finally {
        site.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void addsAndRemovesARegion() throws Exception {
    List<Path> requests = consortium.requestRegion("south", 1, 8);
    List<String> organizations =
        IntStream.range(0, 8)
            .mapToObj(index -> "south-site-%d=RS%d".formatted(index, index))
            .toList();
    consortium.installRoster(
        consortium.publishRoster("--add", requests, "--organization", organizations), requests);
    for (Path request : requests) {
      federation.startNode(Consortium.getId(request));
    }
    awaitVersion(sites -> sites.contains("south-site-7") && sites.contains("north-site-0"));

    consortium.publishRoster("--remove-region", "south");
    assertThat(awaitVersion(_ -> true)).noneMatch(id -> id.startsWith("south"));
    for (Path request : requests) {
      federation.stopNode(Consortium.getId(request));
    }
  }

  @Test
  void revokesASiteAndRestoresItsSpendUnderNewKeys() throws Exception {
    String id = "north-site-1";
    awaitVersion(sites -> sites.contains(id));
    NodeConfig oldConfig = consortium.directory.loadNode(id);
    try (var client = new GroupClient(oldConfig, "north", List.of())) {
      client.getVersion(OptionalLong.empty(), TIMEOUT);
      consortium.publishRoster("--revoke", id);
      assertThat(awaitVersion(_ -> true)).doesNotContain(id);
      assertThatThrownBy(() -> client.getVersion(OptionalLong.empty(), TIMEOUT))
          .hasMessageContaining("not in the roster");
    }
    assertThat(runCommand("doctor", consortium.getNode(id)).out())
        .containsPattern("FAIL  north-replica-.*it refused this node");
    federation.stopNode(id);
    long spend = Ledger.readState(oldConfig.getDataDirectory()).totalSpent();

    replaceMachine(id, () -> consortium.requestSite(id, "north"));
    awaitVersion(sites -> sites.contains(id));
    LedgerEntry first = Ledger.readEntries(oldConfig.getDataDirectory()).getFirst();
    assertThat(first.getHeader().getTotalSpent()).isPositive().isLessThanOrEqualTo(spend);
    assertThat(first.getHeader().getRound())
        .isLessThan(Ledger.readState(oldConfig.getDataDirectory()).getLastRound());
    assertThat(first.receipt()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"north-site-2", "north-replica-2"})
  void replacesASigningKey(String id) throws Exception {
    Path node = consortium.getNode(id);
    String output = runSuccessfully("enrol", "rekey", node);
    assertThat(runCommand("doctor", node).out()).contains("OK    keys");
    Path request =
        Path.of(output.substring("Send ".length(), output.indexOf(" to the consortium")));
    consortium.installRoster(consortium.publishRoster("--replace", request), List.of(request));
    federation.stopNode(id);
    federation.startNode(id);

    awaitVersion(sites -> sites.contains("north-site-2"));
    awaitReady("north");
    assertThat(runSuccessfully("doctor", node)).contains("OK    keys");
  }

  /**
   * Afterwards no replica that the other nodes started with is left, so they must have followed.
   */
  @ParameterizedTest
  @ValueSource(strings = {"north", "national"})
  void replacesEveryReplicaOfAGroupInTurn(String groupId) throws Exception {
    List<String> role =
        groupId.equals("national")
            ? List.of("--role=national")
            : List.of("--role=region", "--region", groupId);
    for (Member replica : consortium.readRoster().getReplicas(groupId)) {
      federation.stopNode(replica.id());
      replaceMachine(replica.id(), () -> consortium.requestServer(replica.id(), role));
      awaitReady(groupId);
      awaitVersion(sites -> sites.size() >= 9);
    }
  }

  /** The revoked leader keeps running, with its Raft connections open. */
  @ParameterizedTest
  @ValueSource(strings = {"north", "national"})
  void aRevokedLeaderLosesItsGroup(String groupId) throws Exception {
    awaitReady(groupId);
    awaitVersion(_ -> true);
    Member leader = findLeader(groupId);
    Path request = NodeDirectory.open(consortium.getNode(leader.id())).renewKeys();
    consortium.publishRoster("--revoke", leader.id());
    awaitVersion(sites -> sites.size() >= 9);
    assertThat(findLeader(groupId).id()).isNotEqualTo(leader.id());

    runSuccessfully(
        "enrol",
        "install",
        consortium.getNode(leader.id()),
        consortium.publishRoster("--replace", request));
    federation.stopNode(leader.id());
    federation.startNode(leader.id());
    awaitReady(groupId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"north", "national"})
  void aWipedReplicaPassesTheFenceWithAPeerThatItsConfiguredRosterLacks(String groupId)
      throws Exception {
    List<Member> replicas = consortium.readRoster().getReplicas(groupId);
    String wipedId = replicas.get(0).id();
    String renewedId = replicas.get(1).id();
    runSuccessfully("enrol", "install", consortium.getNode(wipedId), consortium.rosterFile);
    Path request = NodeDirectory.open(consortium.getNode(renewedId)).renewKeys();
    consortium.installRoster(consortium.publishRoster("--replace", request), List.of(request));
    federation.stopNode(renewedId);
    federation.startNode(renewedId);
    awaitReady(groupId);

    federation.stopNode(wipedId);
    DurableFiles.deleteRecursively(consortium.getNode(wipedId).resolve("data"));
    federation.startNode(wipedId);
    awaitReady(groupId);
    awaitVersion(sites -> sites.size() >= 9);
  }

  @Test
  void recoversANationalGroupWithoutALeaderByAnEmergencyRoster() throws Exception {
    awaitReady("national");
    federation.stopNode("national-0");
    federation.stopNode("national-1");
    DurableFiles.deleteRecursively(consortium.getNode("national-0"));
    Path request = consortium.requestServer("national-0", "--role=national");
    consortium.rosterFile = consortium.signRoster("--replace", request, "--emergency");
    consortium.installRoster(consortium.rosterFile, List.of(request));
    federation.startNode("national-0");
    runSuccessfully(
        "roster",
        "publish",
        consortium.getNode("operator"),
        consortium.rosterFile,
        "--timeout=120");
    federation.startNode("national-1");
    awaitReady("national");
    awaitVersion(sites -> sites.size() >= 9);
  }

  @Test
  void replacesKeyHoldersAndUpdatesAWipedOne() throws Exception {
    for (String id : List.of("keyholder-0", "keyholder-1")) {
      federation.stopNode(id);
      replaceMachine(id, () -> consortium.requestServer(id, "--role=keyholder"));
    }
    awaitVersion(_ -> true);
    for (String id : List.of("keyholder-0", "keyholder-1")) {
      waitUntil(federation.getKeyHolder(id)::isReady);
    }
    // It falls back to an old roster, which must still list one of the national replicas.
    consortium.installRoster(consortium.rosterFile, List.of(Path.of("keyholder-2.request")));
    consortium.publishRoster();
    federation.stopNode("keyholder-2");
    DurableFiles.deleteRecursively(consortium.getNode("keyholder-2").resolve("data"));
    federation.startNode("keyholder-2");
    waitUntil(federation.getKeyHolder("keyholder-2")::isReady);
    federation.stopNode("keyholder-5");
    federation.stopNode("keyholder-6");

    consortium.publishRoster();
    awaitVersion(_ -> true);
    federation.startNode("keyholder-5");
    federation.startNode("keyholder-6");
  }

  @Test
  void sitesDeclineARosterWhoseBudgetExceedsTheirPolicy() throws Exception {
    consortium.publishRoster(
        "--settings", consortium.writeFile(Consortium.SETTINGS.replace("= 2000", "= 20")));
    long rosterVersion = consortium.readRoster().getVersion();
    try (GroupClient client = openClient("north")) {
      waitUntil(
          () ->
              client.getStatuses(TIMEOUT).values().stream()
                  .flatMap(Optional::stream)
                  .filter(status -> status.getView().getRosterVersion() == rosterVersion)
                  .flatMap(
                      status ->
                          status
                              .getRecentRoundsList()
                              .getLast()
                              .getRefusedChildrenMap()
                              .values()
                              .stream())
                  .anyMatch(refusal -> refusal.getReason() == Reason.POLICY_VIOLATION));
    }
    // Other sites' declines can end the round before this site has fetched the roster.
    NodeConfig site = federation.getStartedConfig("north-site-0");
    waitUntil(() -> site.getRoster().getVersion() == rosterVersion);
    assertThat(runCommand("doctor", consortium.getNode("north-site-0")).out())
        .contains("WARN  policy");

    consortium.publishRoster("--settings", consortium.writeFile(Consortium.SETTINGS));
    awaitVersion(sites -> sites.size() >= 9);
  }

  @Test
  void refusesAStaleOrForeignRoster() throws Exception {
    Path stale = consortium.signRoster("--remove", "north-site-8");
    Path current = consortium.publishRoster();
    Path operator = consortium.getNode("operator");

    runSuccessfully("roster", "publish", operator, current);
    assertThat(runCommand("roster", "publish", operator, stale).err()).contains("is not above");
    ByteString foreign =
        ByteString.copyFrom(Files.readAllBytes(new Consortium(path.resolve("other")).rosterFile));
    try (GroupClient client = openClient("national")) {
      assertThatThrownBy(
              () ->
                  client.control(
                      ControlRequest.newBuilder()
                          .setPublishRoster(
                              CertifiedRosterFile.newBuilder()
                                  .setContent(foreign)
                                  .build()
                                  .toByteString())
                          .build(),
                      TIMEOUT))
          .hasMessageContaining("not signed by root_public_key");
    }
  }

  @Test
  void aSiteDownloadsAVersionThatItsRegionDoesNotHold() throws Exception {
    awaitVersion(_ -> true);
    for (String id : List.of("north-site-0", "operator")) {
      runSuccessfully(
          "model",
          "get",
          consortium.getNode(id),
          "--version=0",
          "--timeout=120",
          "-o",
          path.resolve(id));
    }
    assertThat(path.resolve("north-site-0"))
        .isNotEmptyFile()
        .hasSameBinaryContentAs(path.resolve("operator"));
  }

  private static void replaceMachine(String id, Supplier<Path> createRequest) throws IOException {
    DurableFiles.deleteRecursively(consortium.getNode(id));
    Path request = createRequest.get();
    consortium.installRoster(consortium.publishRoster("--replace", request), List.of(request));
    federation.startNode(id);
  }

  /**
   * Returns the sites of a new version that has the last published roster and meets the condition.
   */
  private static List<String> awaitVersion(Predicate<List<String>> condition) throws Exception {
    ByteString rosterHash = Hashes.compute(consortium.readRoster().toBytes());
    List<URI> endpoints =
        Stream.of("national-0", "national-1", "national-2").map(federation::getHttpUri).toList();
    List<String> sites = new ArrayList<>();
    try (var reader =
        new ModelReader(
            new ReadEndpoints(endpoints, Duration.ofSeconds(10)),
            federation.directory.loadOperator().getRootPublicKey())) {
      waitUntil(
          () -> {
            ModelReader.PublishedVersion latest = reader.getLatestVersion();
            sites.clear();
            reader
                .getUnverifiedDescription(latest)
                .get("contributions")
                .forEach(each -> sites.add(each.get("site").asString()));
            return latest.version().getRoster().getHash().equals(rosterHash)
                && condition.test(sites);
          });
    }
    return sites;
  }

  private static void awaitReady(String groupId) throws Exception {
    long rosterVersion = consortium.readRoster().getVersion();
    waitUntil(
        () -> {
          try (GroupClient client = openClient(groupId)) {
            return client.getStatuses(Duration.ofSeconds(10)).values().stream()
                .allMatch(
                    reply ->
                        reply
                            .filter(ReplicaStatus::getReady)
                            .filter(status -> status.getRosterVersion() == rosterVersion)
                            .isPresent());
          }
        });
  }

  private static Member findLeader(String groupId) throws Exception {
    List<String> leaderIds = new ArrayList<>();
    try (GroupClient client = openClient(groupId)) {
      waitUntil(
          () ->
              leaderIds.addAll(
                  client.getStatuses(TIMEOUT).values().stream()
                      .flatMap(Optional::stream)
                      .filter(ReplicaStatus::getLeader)
                      .map(ReplicaStatus::getNodeId)
                      .toList()));
    }
    return consortium.readRoster().findMember(leaderIds.getFirst()).orElseThrow();
  }

  private static GroupClient openClient(String groupId) throws InterruptedException {
    var client = new GroupClient(consortium.directory.loadOperator(), groupId, List.of());
    client.refreshRoster(Duration.ofSeconds(10));
    return client;
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long endNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (UnavailableException | RefusedException _) {
        // A group is electing a leader.
      }
      Thread.sleep(100);
    }
    fail(
        "the condition did not hold within %s%s",
        TIMEOUT, FederationDiagnostics.describeOpenFederations());
  }

  private static Process startProcess(String proxyUrl, String command, Path node)
      throws IOException {
    List<String> arguments = List.of(command, node.toString());
    var builder = new ProcessBuilder(JvmCommand.create(Role.SITE, 3000, 1, Main.class, arguments));
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.toLowerCase(Locale.ROOT).endsWith("_proxy"));
    builder.environment().put("HTTPS_PROXY", proxyUrl);
    return builder
        .redirectErrorStream(true)
        .redirectOutput(path.resolve(command + ".log").toFile())
        .start();
  }
}
