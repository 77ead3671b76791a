package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.client.RosterWatcher;
import org.nareva.config.Member;
import org.nareva.config.NodeDirectory;
import org.nareva.config.Role;
import org.nareva.transport.Callers;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Each test replaces signing keys of one running federation. No server ever restarts. */
class KeyReplacementTest {

  private static final Map<String, RosterWatcher> WATCHERS = new HashMap<>();

  @TempDir static Path path;
  private static Consortium consortium;
  private static InProcessFederation federation;
  private static Path operator;

  @BeforeAll
  static void startFederation() throws Exception {
    consortium = new Consortium(path);
    operator = consortium.getNode("operator");
    federation = new InProcessFederation(consortium.directory);
    for (String id : listIds(member -> member.role() != Role.OPERATOR)) {
      startNode(id);
    }
    awaitTraining();
  }

  @AfterAll
  static void auditAndStopFederation() {
    WATCHERS.values().forEach(RosterWatcher::close);
    try (var _ = federation) {
      CommandResult audit =
          AuditRunner.runAudit(federation, federation.getHttpUri("national-0"), "audit.json");
      assertThat(audit.status()).as("%s", audit).isZero();
    }
  }

  @Test
  void publishingOneRosterRekeysEveryMemberIncludingAnOfflineSite() throws Exception {
    WATCHERS.remove("north-site-0").close();
    federation.stopNode("north-site-0");
    consortium.publishRoster("--replace", renewKeys(listIds(_ -> true)));
    awaitStatus(KeyReplacementTest::isEveryServerCurrent);
    startNode("north-site-0");
    awaitTraining();

    for (String id : listIds(member -> member.role().isAggregator())) {
      waitUntil(() -> catchThrowable(() -> fetchJson(id, "/v1/models/latest")), Objects::isNull);
    }

    consortium.publishRoster("--replace", renewKeys(listIds(_ -> true)));
    // The operator has run no command since its key was replaced.
    runSuccessfully("model", "get", operator, "--timeout=120", "-o", path.resolve("model"));
    awaitTraining();
  }

  @Test
  void downloadOutlivesTheReplacementOfTheOperatorsKey() throws Exception {
    var hasCalled = new CompletableFuture<Boolean>();
    var isReplaced = new CompletableFuture<Boolean>();
    federation.callListener =
        method -> {
          if (method.equals("GetVersion") && Callers.getCaller().role() == Role.OPERATOR) {
            hasCalled.complete(true);
            isReplaced.join();
          }
        };
    List<Path> request = renewKeys(List.of("operator"));
    var download =
        CompletableFuture.supplyAsync(
            () ->
                runSuccessfully(
                    "model", "get", operator, "--timeout=120", "-o", path.resolve("held-model")),
            Thread::startVirtualThread);
    try {
      CompletableFuture.anyOf(hasCalled, download).join();
      consortium.publishRoster("--replace", request);
      awaitStatus(KeyReplacementTest::isEveryServerCurrent);
    } finally {
      federation.callListener = _ -> {};
      isReplaced.complete(true);
    }

    download.join();
    assertThat(hasCalled).isCompleted();
    assertThat(path.resolve("held-model")).isNotEmptyFile();
  }

  @Test
  void stoppedSiteDownloadsAModelAfterItsRegionsKeysAreReplaced() throws Exception {
    String id = "north-site-2";
    pauseTraining();
    WATCHERS.remove(id).close();
    federation.stopNode(id);
    try {
      List<String> replicaIds = listIds(member -> member.role() == Role.REGION);
      consortium.publishRoster("--replace", renewKeys(replicaIds));
      awaitStatus(KeyReplacementTest::isEveryServerCurrent);

      runSuccessfully("model", "get", consortium.getNode(id), "-o", path.resolve("site-model"));
    } finally {
      startNode(id);
      runSuccessfully("resume", operator, "--timeout=120");
      awaitTraining();
    }
  }

  /** A round without its region would last until its deadline, and so delay the next roster. */
  private static void pauseTraining() throws Exception {
    runSuccessfully("pause", operator, "--timeout=120");
    awaitStatus(
        status ->
            status.get("paused").asBoolean()
                && status.at("/groups/0/phase").asString().equals("ended"));
  }

  private static void startNode(String id) throws IOException {
    federation.startNode(id);
    WATCHERS.put(id, RosterWatcher.start(federation.getStartedConfig(id)));
  }

  private static List<String> listIds(Predicate<Member> filter) {
    return consortium.readRoster().getMembers().stream().filter(filter).map(Member::id).toList();
  }

  private static List<Path> renewKeys(List<String> ids) throws IOException {
    List<Path> requests = new ArrayList<>();
    for (String id : ids) {
      requests.add(NodeDirectory.open(consortium.getNode(id)).renewKeys());
    }
    return requests;
  }

  /** Waits until every server answers under the last roster, and a new version has all sites. */
  private static JsonNode awaitTraining() throws Exception {
    long version =
        awaitStatus(status -> isEveryServerCurrent(status) && status.hasNonNull("latest_version"))
            .get("latest_version")
            .asLong();
    return awaitStatus(
        status ->
            status
                .at("/groups/0/recent_rounds")
                .valueStream()
                .anyMatch(
                    round ->
                        round.get("version").asLong() > version
                            && round.get("site_count").asInt() == 9));
  }

  private static boolean isEveryServerCurrent(JsonNode status) {
    return status.get("roster_version").asLong() == consortium.readRoster().getVersion()
        && status.get("failures").isEmpty()
        && listServerIds(status, "leader").size() == 2
        && listServerIds(status, "follower").size() == 4;
  }

  private static List<String> listServerIds(JsonNode status, String state) {
    return status.findParents("state").stream()
        .filter(server -> server.get("state").asString().equals(state))
        .map(server -> server.get("id").asString())
        .toList();
  }

  private static JsonNode awaitStatus(Predicate<JsonNode> condition) throws Exception {
    return waitUntil(() -> runCommand("status", operator, "--json").parseJson(), condition);
  }

  private static JsonNode fetchJson(String replicaId, String resource) throws IOException {
    try (InputStream body =
        federation.getHttpUri(replicaId).resolve(resource).toURL().openStream()) {
      return JsonMapper.shared().readTree(body);
    }
  }
}
