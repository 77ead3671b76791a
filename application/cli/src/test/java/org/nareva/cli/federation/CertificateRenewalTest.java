package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.client.RosterWatcher;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.EnrolmentRequest;
import org.nareva.config.Member;
import org.nareva.config.NodeDirectory;
import org.nareva.config.Role;
import org.nareva.config.RootKey;
import org.nareva.config.RosterDraft;
import org.nareva.storage.DurableFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Each test renews certificates of one running federation. No server ever restarts. */
class CertificateRenewalTest {
  private static final Instant PAST_EXPIRY = Instant.parse("2020-01-01T00:00:00Z");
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
  void publishingOneRosterRenewsEveryMemberIncludingAnOfflineSite() throws Exception {
    WATCHERS.remove("north-site-0").close();
    federation.stopNode("north-site-0");
    consortium.publishRoster("--replace", renewKeys(listIds(_ -> true), computeExpiry(29)));
    awaitStatus(CertificateRenewalTest::isEveryServerCurrent);
    startNode("north-site-0");
    awaitTraining();

    for (String id : listIds(member -> member.role().isAggregator())) {
      waitUntil(() -> catchThrowable(() -> fetchJson(id, "/v1/models/latest")), Objects::isNull);
    }
    assertThat(runSuccessfully("status", operator))
        .contains("Warning: the certificate of north-site-0 expires at");
    assertThat(fetchJson("national-0", "/dashboard/state.json").get("problems").toString())
        .contains("Certificate renewal is due for " + listIds(_ -> true).size() + " nodes");

    consortium.publishRoster("--replace", renewKeys(listIds(_ -> true), computeExpiry(31)));
    // The operator has run no command since its certificate was replaced.
    runSuccessfully("model", "get", operator, "--timeout=120", "-o", path.resolve("model"));
    assertThat(awaitTraining().get("expiring_certificates")).isEmpty();
  }

  @Test
  void stoppedSiteDownloadsAModelAfterItsRegionsRenewal() throws Exception {
    String id = "north-site-2";
    pauseTraining();
    WATCHERS.remove(id).close();
    federation.stopNode(id);
    try {
      List<String> replicaIds = listIds(member -> member.role() == Role.REGION);
      consortium.publishRoster("--replace", renewKeys(replicaIds, computeExpiry(100)));
      awaitStatus(CertificateRenewalTest::isEveryServerCurrent);

      runSuccessfully("model", "get", consortium.getNode(id), "-o", path.resolve("site-model"));
    } finally {
      startNode(id);
      runSuccessfully("resume", operator, "--timeout=120");
      awaitTraining();
    }
  }

  @Test
  void expiredKeyHoldersRegionAndSiteAreNamedAndReturnWithThePublishedRoster() throws Exception {
    List<String> ids = new ArrayList<>(listIds(member -> member.role() == Role.REGION));
    ids.addAll(List.of("keyholder-0", "keyholder-1", "keyholder-2", "north-site-1"));
    pauseTraining();
    expireCertificates(ids);

    JsonNode status = awaitStatus(each -> listServerIds(each, "expired").size() == 6);
    assertThat(status.findParents("safe_to_restart"))
        .filteredOn(server -> ids.contains(server.get("id").asString()))
        .hasSize(6)
        .noneMatch(server -> server.get("safe_to_restart").asBoolean());
    String message = "the certificate of keyholder-0 expired at " + PAST_EXPIRY;
    assertThat(runCommand("status", operator).out()).contains(message, "north-site-1 expired");
    assertThat(runCommand("doctor", operator).out()).containsPattern("FAIL .*" + message);

    consortium.publishRoster("--replace", renewKeys(ids, computeExpiry(100)));
    awaitStatus(CertificateRenewalTest::isEveryServerCurrent);
    runSuccessfully("resume", operator, "--timeout=120");
    awaitTraining();
  }

  @Test
  void expiredOperatorCallsNoServerDownOrSafeAndIsRenewedByAnEmergencyRoster() throws Exception {
    expireCertificates(List.of("operator"));

    JsonNode status = runCommand("status", operator, "--json").parseJson();
    assertThat(status.findValuesAsString("state"))
        .hasSize(13 + status.get("sites").size())
        .containsOnly("unknown");
    assertThat(status.findValuesAsString("safe_to_restart")).containsOnly("false");
    String message = "the certificate of operator expired at " + PAST_EXPIRY;
    assertThat(runCommand("status", operator).out()).contains(message).doesNotContain("down");
    assertThat(runCommand("pause", operator).err()).contains(message, "--emergency");
    assertThat(
            runCommand("model", "get", operator, "--timeout=3", "-o", path.resolve("model")).err())
        .contains(message);

    consortium.publishRoster(
        "--emergency", "--replace", renewKeys(List.of("operator"), computeExpiry(100)));
    awaitTraining();
  }

  @Test
  void federationWhoseCertificatesHaveAllExpiredIsRenewed() throws Exception {
    List<String> ids = listIds(_ -> true);
    expireCertificates(ids);

    consortium.publishRoster("--emergency", "--replace", renewKeys(ids, computeExpiry(100)));
    awaitTraining();
  }

  /** A round without its region would last until its deadline, and so delay the next roster. */
  private static void pauseTraining() throws Exception {
    runSuccessfully("pause", operator, "--timeout=120");
    awaitStatus(
        status ->
            status.get("paused").asBoolean()
                && status.at("/groups/0/phase").asString().equals("ended"));
  }

  /** Activates the roster on every node, since one with expired keys could not fetch it. */
  private static void expireCertificates(List<String> ids) throws Exception {
    var _ = signExpiredCertificates(ids);
    CertifiedRoster roster =
        Consortium.certifyRoster(consortium.directory, consortium.readRoster());
    consortium.directory.loadOperator().getRosters().activateRoster(roster, DurableFiles::write);
    for (String id : WATCHERS.keySet()) {
      federation.getStartedConfig(id).getRosters().activateRoster(roster, DurableFiles::write);
    }
  }

  private static void startNode(String id) throws IOException {
    federation.startNode(id);
    WATCHERS.put(id, RosterWatcher.start(federation.getStartedConfig(id)));
  }

  private static List<String> listIds(Predicate<Member> filter) {
    return consortium.readRoster().getMembers().stream().filter(filter).map(Member::id).toList();
  }

  private static Instant computeExpiry(int dayCount) {
    return Instant.now().plus(Duration.ofDays(dayCount));
  }

  private static List<Path> renewKeys(List<String> ids, Instant expiry) throws IOException {
    List<Path> requests = new ArrayList<>();
    for (String id : ids) {
      requests.add(NodeDirectory.open(consortium.getNode(id)).renewKeys(expiry));
    }
    return requests;
  }

  /** Passes the requests as unexpired, so that the test need not wait for an expiry. */
  private static Path signExpiredCertificates(List<String> ids) throws IOException {
    var draft =
        new RosterDraft(RootKey.load(consortium.directory.getRootKeyFile()), consortium.rosterFile);
    for (Path file : renewKeys(ids, PAST_EXPIRY)) {
      EnrolmentRequest request = EnrolmentRequest.read(file);
      draft.replaceMember(
          new EnrolmentRequest(request.member(), request.rootPublicKey(), Instant.MAX, ""));
    }
    consortium.rosterFile = consortium.createPath();
    draft.signRoster(consortium.rosterFile);
    return consortium.rosterFile;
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
