package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import io.grpc.ManagedChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.aggregator.unmasking.KeyHolders;
import org.nareva.cli.CommandResult;
import org.nareva.client.RosterPublisher;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.RoundView;
import org.nareva.storage.DurableFiles;
import org.nareva.transport.Channels;

/** Each test starts in a paid round of 9 sites, whose uploads are blocked. */
@SuppressWarnings("NullAway.Init")
@Timeout(200)
class RosterActivationTest {
  private static final String NATIONAL_ID = "national-0";
  private static final String REPLICA_ID = "region-0-replica-0";
  private static final String SITE_ID = "region-0-site-8";

  @TempDir Path path;
  private InProcessFederation federation;
  private Path firstRoster;
  private int fileCount;

  @AfterEach
  void stopFederation() {
    federation.close();
  }

  @ParameterizedTest
  @CsvSource({"national-0, true", "national-0, false", "region-0-replica-0, true"})
  void leaderThatRestartsWithAnInstalledRosterCostsNoRound(String id, boolean isPublished)
      throws Exception {
    startPaidRound(1);
    Path next = signRoster(firstRoster);
    if (isPublished) {
      publishRoster(next);
    }

    federation.stopNode(id);
    runSuccessfully("enrol", "install", federation.directory.getNodeFile(id), next);
    federation.startNode(id);

    assertThat(getRoster(id).getVersion()).isOne();
    federation.isMethodBlocked = _ -> false;
    assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(9);
    if (isPublished) {
      waitUntil(() -> getRoster(id).getVersion() == 2);
    }
  }

  @Test
  void installedDraftThatRotatesTheRootKeyDoesNotBlockThePublishedRoster() throws Exception {
    startPaidRound(1);
    Path newKey = path.resolve("root-2.key");
    runSuccessfully("roster", "keygen", newKey);
    Path draft = signRoster(firstRoster, "--new-root-key", newKey);
    federation.stopNode(NATIONAL_ID);
    runSuccessfully("enrol", "install", federation.directory.getNodeFile(NATIONAL_ID), draft);
    federation.startNode(NATIONAL_ID);

    Path published = signRoster(firstRoster);
    // The operator shares the installed file in this layout, and has stored its own roster.
    publishRoster(published);
    federation.isMethodBlocked = _ -> false;

    waitUntil(() -> getRoster(NATIONAL_ID).getVersion() == 2);
    assertThat(published).hasBinaryContent(getRoster(NATIONAL_ID).toBytes().toByteArray());
  }

  @ParameterizedTest
  @ValueSource(strings = {SITE_ID, "keyholder-6", "national-leader"})
  void revocationIsInForceAtOnceAndCostsNoRound(String target) throws Exception {
    // The region awaits a revoked site like a silent one, which must end long before TIMEOUT.
    startPaidRound(3, target.equals(SITE_ID) ? Duration.ofSeconds(20) : TIMEOUT);
    String id =
        target.equals("national-leader")
            ? federation.awaitLeaderStatus(_ -> true).getNodeId()
            : target;
    Member revoked = federation.roster.findMember(id).orElseThrow();

    assertThat(publishRoster(signRoster(firstRoster, "--revoke", id)))
        .contains("The revocation of " + id + " is in force");

    for (String groupId : List.of(Roster.NATIONAL_GROUP, revoked.group())) {
      List<Member> replicas = federation.roster.getReplicas(groupId);
      assertThat(replicas.stream().filter(each -> !each.id().equals(id)))
          .allMatch(each -> getRoster(each.id()).isRevoked(revoked.signingKey()))
          .allMatch(each -> getRoster(each.id()).getVersion() == 1);
    }
    if (revoked.role().isAggregator()) {
      federation.stopNode(id);
    }
    federation.isMethodBlocked = _ -> false;
    assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(id.equals(SITE_ID) ? 8 : 9);
  }

  @Test
  void revocationThatItsRegionCannotConfirmIsNoSuccess() throws Exception {
    startPaidRound(1);
    Path next = signRoster(firstRoster, "--revoke", SITE_ID);
    federation.stopNode(REPLICA_ID);

    CommandResult result =
        runCommand("roster", "publish", federation.directory.path(), next, "--timeout=6");

    assertThat(result.status()).isOne();
    assertThat(result.out()).doesNotContain("in force");
    federation.startNode(REPLICA_ID);
    assertThat(publishRoster(next)).contains("is in force");
  }

  /** The operator and the national replica know nothing of the first publication. */
  @Test
  void keyHoldersRefuseASiblingOfARosterThatTheyHaveSigned() throws Exception {
    startPaidRound(1);
    NodeConfig operator = federation.directory.loadOperator();
    Path revocation = signRoster(firstRoster, "--revoke", SITE_ID);
    var _ = new RosterPublisher(operator, TIMEOUT).certifyRoster(operator.readRoster(revocation));
    Path sibling = signRoster(firstRoster, "--emergency");

    assertThat(runCommand("roster", "publish", operator.getFile(), sibling, "--timeout=60").err())
        .contains("another roster 2");
    assertThat(
            runCommand(
                    "roster",
                    "publish",
                    operator.getFile(),
                    signRoster(sibling, "--emergency"),
                    "--timeout=60")
                .err())
        .contains("would undo the revocation of " + SITE_ID);
  }

  @Test
  void keyHoldersIssueNoKeyForAFurtherRoundUnderARosterWithARevokedMember() throws Exception {
    startPaidRound(1);
    publishRoster(signRoster(firstRoster, "--revoke", SITE_ID));

    try (var holders = new KeyHolders(federation.getStartedConfig(NATIONAL_ID))) {
      assertThat(holders.fetchRoundKeys(2, TIMEOUT)).isEmpty();
      assertThat(holders.fetchRoundKeys(1, TIMEOUT)).hasSize(Roster.KEY_HOLDER_COUNT);
    }
  }

  @Test
  void revocationEndsTheKeyInUseAlthoughAPendingRosterReplacesIt() throws Exception {
    // The region awaits a revoked site like a silent one, which must end long before TIMEOUT.
    startPaidRound(1, Duration.ofSeconds(20));
    Path site = federation.directory.getNodeFile(SITE_ID);
    runSuccessfully("enrol", "rekey", site);
    Path rekeyed =
        signRoster(firstRoster, "--replace", site.resolveSibling("keys-2/" + SITE_ID + ".request"));
    publishRoster(rekeyed);

    publishRoster(signRoster(rekeyed, "--revoke", SITE_ID));
    federation.isMethodBlocked = _ -> false;

    assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
  }

  @Test
  void pendingRostersTogetherReplaceAtMostTwoKeyHolders() throws Exception {
    startPaidRound(1);
    Path second = signRoster(firstRoster, "--replace", requestHolder(0), requestHolder(1));
    Path third = signRoster(second, "--replace", requestHolder(2));
    publishRoster(second);

    assertThat(
            runCommand("roster", "publish", federation.directory.path(), third, "--timeout=60")
                .err())
        .contains("4 of those that stay have their data", "Nothing is published");
  }

  private Path requestHolder(int index) {
    String id = "keyholder-" + index;
    Path machine = path.resolve("new-" + id);
    runSuccessfully(
        List.of("enrol", "request", machine, "--id", id, "--role=keyholder"),
        List.of("--address", Consortium.allocateServerAddress()),
        List.of(
            "--root-public-key", Hashes.toHex(federation.roster.getRootPublicKeys().getLast())));
    return machine.resolve(id + ".request");
  }

  @Test
  void nationalReplicaCannotHaveADraftCertified() throws Exception {
    startPaidRound(1);
    NodeConfig national = federation.getStartedConfig(NATIONAL_ID);
    Roster draft = national.readRoster(signRoster(firstRoster, "--emergency"));

    assertThatThrownBy(
            () -> new RosterPublisher(national, Duration.ofSeconds(5)).certifyRoster(draft))
        .hasMessageContaining("0 key holders signed")
        .hasMessageContaining("only an operator");
  }

  @Test
  void emergencyRosterReplacesAMachineOfAGroupWithoutALeader() throws Exception {
    startPaidRound(3);
    federation.isMethodBlocked = _ -> false;
    federation.awaitResult(1);
    federation.stopNode("national-1");
    federation.stopNode("national-2");
    Path machine = federation.directory.getNodeFile("national-2").resolveSibling("");
    DurableFiles.deleteRecursively(machine);
    runSuccessfully(
        List.of("enrol", "request", machine, "--id=national-2", "--role=national"),
        List.of("--address", Consortium.allocateServerAddress()),
        List.of(
            "--root-public-key", Hashes.toHex(federation.roster.getRootPublicKeys().getLast())));
    Path request = machine.resolve("national-2.request");
    Path ordinary = signRoster(firstRoster, "--replace", request);
    assertThat(
            runCommand("roster", "publish", federation.directory.path(), ordinary, "--timeout=3")
                .err())
        .contains("Nothing is published", "--emergency");

    Path emergency = signRoster(firstRoster, "--replace", request, "--emergency");
    runSuccessfully("enrol", "install", machine, emergency);
    federation.startNode("national-2");
    publishRoster(emergency);
    federation.startNode("national-1");

    federation.awaitLeaderStatus(status -> status.getRosterVersion() == 2);
    waitUntil(() -> federation.getAggregator("national-2").getStatus().getLatestVersion() == 1);
  }

  /** Otherwise a child misses a roster that its leader adopts between two of its streams. */
  @Test
  void acknowledgementHasTheLeadersRosterVersion() throws Exception {
    Settings settings = Settings.create(3000, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    FederationDirectory directory =
        Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), path);
    federation = new InProcessFederation(directory);
    federation.startNodes();
    assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
    federation.stopNode("region-0-replica-0");
    ManagedChannel channel =
        Channels.open(
            directory.loadNode("region-0-replica-0"),
            federation.roster.findMember("national-0").orElseThrow());
    try {
      var call = AggregatorGrpc.newBlockingV2Stub(channel).subscribe();
      RoundView view = call.read(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      call.write(ChildReport.getDefaultInstance());
      while (view.hasModel()) {
        view = call.read(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      }

      assertThat(view.getAgeMillis()).isPositive();
      assertThat(view.toBuilder().clearAgeMillis().build())
          .isEqualTo(RoundView.newBuilder().setRosterVersion(1).setAgeRound(1).build());
    } finally {
      channel.shutdownNow();
    }
  }

  private void startPaidRound(int replicaCount) throws Exception {
    startPaidRound(replicaCount, TIMEOUT);
  }

  private void startPaidRound(int replicaCount, Duration siteTimeout) throws Exception {
    var schedule = new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, TIMEOUT, siteTimeout, 1, true);
    Settings settings =
        Settings.create(InProcessFederation.DIMENSION, new Budget(8, 1e-6, 1), 8, schedule);
    var plan = FederationFile.createLocal(settings, List.of(9), replicaCount, replicaCount);
    federation = new InProcessFederation(Provisioner.create(plan, path.resolve("federation")));
    firstRoster = Files.copy(federation.directory.getRosterFile(), path.resolve("roster-1"));
    federation.isMethodBlocked = "Upload"::equals;
    federation.startNodes();
    runSuccessfully("resume", federation.directory.path(), "--timeout=120");
    federation.awaitPayments(1, 9);
  }

  private Path signRoster(Path previous, Object... changes) {
    Path output = path.resolve("signed-" + fileCount++);
    runSuccessfully(
        List.of("roster", "sign", "--root-key", federation.directory.getRootKeyFile()),
        List.of("--from", previous, "-o", output),
        List.of(changes));
    return output;
  }

  private String publishRoster(Path file) {
    return runSuccessfully("roster", "publish", federation.directory.path(), file, "--timeout=120");
  }

  private Roster getRoster(String id) {
    return federation.getStartedConfig(id).getRoster();
  }
}
