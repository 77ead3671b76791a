package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.client.RosterRecovery;
import org.nareva.config.NodeConfig;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.storage.DurableFiles;
import org.opentest4j.MultipleFailuresError;

/** Roster 2 is signed twice: as a draft without changes, and as the published revocation. */
@SuppressWarnings("NullAway.Init")
class DiscardedDraftTest {
  private static final List<String> NATIONAL_IDS =
      List.of("national-0", "national-1", "national-2");
  private static final List<String> REGIONAL_IDS =
      List.of("north-replica-0", "north-replica-1", "north-replica-2");
  private static final String REVOKED_ID = "north-site-8";

  private Consortium consortium;
  private Path draft;
  private Path revocation;

  @BeforeEach
  void signRosters(@TempDir Path directory) throws IOException {
    consortium = new Consortium(directory);
    draft = consortium.signRoster();
    revocation = consortium.signRoster("--revoke", REVOKED_ID);
  }

  @Test
  void newNationalMachineDoesNotSpreadARefusedRoster() throws Exception {
    try (var federation = new InProcessFederation(consortium.directory)) {
      federation.startNode("keyholder-0");
      startAggregators(federation);
      publishRoster(federation, revocation);
      for (String id : List.of("keyholder-0", "north-replica-0")) {
        awaitRoster(federation, id, revocation);
      }
      federation.stopNode("national-2");
      Path request = startNewMachineWithDraft(federation);

      for (String id : List.of("national-0", "national-1", "north-replica-0")) {
        exchangeRosters(federation.getStartedConfig(id), "national-2");
      }
      exchangeRosters(federation.getStartedConfig("national-2"), "keyholder-0");

      for (String id : List.of("national-0", "national-1", "north-replica-0", "keyholder-0")) {
        assertThat(federation.getStartedConfig(id).getRoster().getVersion()).as(id).isEqualTo(2);
      }

      Path corrected = signFrom(revocation, "--replace", request);
      publishRoster(federation, corrected);
    }
  }

  /** While the revocation is pending, these nodes have no roster that conflicts with the draft. */
  @Test
  void newNationalMachineSendsItsRosterOnlyToItsPeers() throws Exception {
    try (var federation = new InProcessFederation(consortium.directory)) {
      federation.startNode("keyholder-0");
      var _ = startNewMachineWithDraft(federation);

      assertOnlyPeersGetRoster(federation);
    }
  }

  @Test
  void emptyRegionalReplicaSendsItsRosterOnlyToItsPeers() throws Exception {
    runSuccessfully("enrol", "install", consortium.getNode("north-replica-2"), draft);
    NodeConfig site = NodeConfig.load(consortium.getNode("north-site-0"));
    NodeConfig peer = NodeConfig.load(consortium.getNode("north-replica-0"));
    try (var federation = new InProcessFederation(consortium.directory)) {
      federation.startNode("north-replica-2");

      exchangeRosters(site, "north-replica-2");
      exchangeRosters(peer, "north-replica-2");
    }

    assertThat(site.getRoster().getVersion()).isOne();
    assertThat(peer.getRoster().getVersion()).isEqualTo(2);
  }

  @Test
  void restartedReplicaSendsARosterThatConflictsWithThePendingOneOnlyToItsPeers() throws Exception {
    try (var federation = new InProcessFederation(consortium.directory)) {
      startAggregators(federation);
      for (String id : NATIONAL_IDS) {
        federation.stopNode(id);
      }
      Path node = consortium.getNode("national-2");
      NodeConfig config = NodeConfig.load(node);
      runSuccessfully("enrol", "install", "--now", node, signFrom(draft));
      storePendingRoster(config, revocation);
      federation.startNode("keyholder-0");
      federation.startNode("national-2");

      assertOnlyPeersGetRoster(federation);
    }
  }

  @Test
  void restartedReplicaKnowsThePendingRosterBeforeItReadsItsLog() throws IOException {
    Path node = consortium.getNode("national-0");
    storePendingRoster(NodeConfig.load(node), revocation);
    ByteString fork = readBytes(signFrom(draft));

    assertThatThrownBy(() -> NodeConfig.load(node).adoptRoster(fork, DurableFiles::write))
        .hasMessageContaining("signed from another roster 2");
  }

  @ParameterizedTest
  @CsvSource({"north-site-8, false, 1", "north-site-8, true, 2", "national-1, false, 2"})
  void replicaStartsWithAPendingRosterOnlyIfItIsUrgentOrChangesItsGroup(
      String revokedId, boolean isUrgent, long expectedVersion) throws IOException {
    Path node = consortium.getNode("national-0");
    Path pending = consortium.signRoster("--revoke", revokedId);
    storePendingRoster(NodeConfig.load(node), pending);

    runSuccessfully("enrol", "install", "--now=" + isUrgent, node, pending);

    assertThat(NodeConfig.load(node).getRoster().getVersion()).isEqualTo(expectedVersion);
    runSuccessfully("enrol", "install", node, signFrom(pending));
    assertThat(NodeConfig.load(node).getRoster().getVersion()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nationalReplicasThatStartWithADraftReturnToTheirLogsRoster(boolean isHigher)
      throws Exception {
    Path installed = isHigher ? signFrom(draft) : draft;
    try (var federation = new InProcessFederation(consortium.directory)) {
      startAggregators(federation);
      publishRoster(federation, revocation);
      for (String id : NATIONAL_IDS) {
        federation.stopNode(id);
        Files.delete(federation.getStartedConfig(id).getDataDirectory().resolve("roster"));
        runSuccessfully("enrol", "install", consortium.getNode(id), installed);
      }
      for (String id : NATIONAL_IDS) {
        federation.startNode(id);
      }

      for (String id : NATIONAL_IDS) {
        awaitRoster(federation, id, revocation);
      }
      publishRoster(federation, signFrom(revocation));
    }
  }

  @Test
  @ExpectedToFail(
      value = "the replica verifies its log's roster with the draft's root key",
      withExceptions = MultipleFailuresError.class)
  void nationalReplicaDiscardsADraftThatRotatedTheRootKey(@TempDir Path directory)
      throws Exception {
    Path newKey = directory.resolve("new.key");
    runSuccessfully("roster", "keygen", newKey);
    Path node = consortium.getNode("national-2");
    Path rotation = signFrom(node.resolve("roster"), "--new-root-key", newKey);
    try (var federation = new InProcessFederation(consortium.directory)) {
      startAggregators(federation);
      publishRoster(federation, revocation);
      federation.stopNode("national-2");
      Files.delete(federation.getStartedConfig("national-2").getDataDirectory().resolve("roster"));
      runSuccessfully("enrol", "install", node, rotation);
      var hasRejectedLogRoster = new AtomicBoolean();
      federation.aggregatorListener =
          (_, event) -> {
            if (event instanceof AggregatorEvent.StepFailed(var step, var cause)
                && step.equals("AdoptRoster")
                && cause.toString().contains("a root key that roster 2 replaced")) {
              hasRejectedLogRoster.set(true);
            }
          };

      federation.startNode("national-2");

      NodeConfig config = federation.getStartedConfig("national-2");
      ByteString expected = federation.getStartedConfig("national-0").getRoster().getHash();
      waitUntil(() -> hasRejectedLogRoster.get() || config.getRoster().getHash().equals(expected));
      ByteString actual = config.getRoster().getHash();

      // The workaround in the README must succeed.
      federation.stopNode("national-2");
      Files.delete(node.resolve("roster"));
      runSuccessfully("enrol", "install", node, revocation);
      federation.startNode("national-2");
      awaitRoster(federation, "national-2", revocation);
      assertSoftly(softly -> softly.assertThat(actual).isEqualTo(expected));
    }
  }

  @Test
  void nodesOfEachRoleLeaveADraftForAHigherPublishedRoster() throws Exception {
    List<String> ids = List.of("keyholder-0", "north-replica-0", "north-site-0");
    try (var federation = new InProcessFederation(consortium.directory)) {
      startAggregators(federation);
      federation.stopNode("north-replica-0");
      publishRoster(federation, revocation);
      Path next = signFrom(revocation);
      publishRoster(federation, next);
      for (String id : ids) {
        runSuccessfully("enrol", "install", consortium.getNode(id), draft);
        federation.startNode(id);
      }

      for (String id : ids) {
        awaitRoster(federation, id, next);
      }
    }
  }

  @Test
  void siteLeavesADraftForARosterThatItsRegionStartedWith() throws Exception {
    try (var federation = new InProcessFederation(consortium.directory)) {
      startAggregators(federation);
      for (String id : REGIONAL_IDS) {
        federation.stopNode(id);
      }
      publishRoster(federation, revocation);
      Path next = signFrom(revocation);
      publishRoster(federation, next);
      for (String id : REGIONAL_IDS) {
        runSuccessfully("enrol", "install", consortium.getNode(id), next);
        federation.startNode(id);
      }
      runSuccessfully("enrol", "install", consortium.getNode("north-site-0"), draft);
      federation.startNode("north-site-0");

      awaitRoster(federation, "north-site-0", next);
    }
  }

  @Test
  void replicaRefusesARosterThatOmitsThePendingOne() throws IOException {
    NodeConfig config = NodeConfig.load(consortium.getNode("national-0"));
    config.recordPublishedRoster(config.readRoster(revocation));

    for (Path file : List.of(draft, signFrom(draft))) {
      assertThatThrownBy(() -> config.adoptRoster(readBytes(file), DurableFiles::write))
          .hasMessageContaining("sign it from the");
      assertThatThrownBy(() -> config.deferRoster(config.readRoster(file), ByteString.EMPTY))
          .hasMessageContaining("sign it from the");
    }
    assertThat(config.adoptRoster(readBytes(revocation), DurableFiles::write)).isTrue();
  }

  /** Up to 0.4.1, a group could commit such a roster after the backup that it is restored from. */
  @Test
  void replicaWithoutItsLogsKeysKeepsARosterUntilARegionShowsItsPublication() throws IOException {
    Path node = consortium.getNode("national-0");
    Path fork = signFrom(draft);
    runSuccessfully("enrol", "renew", node);
    runSuccessfully(
        "enrol",
        "install",
        node,
        signFrom(fork, "--replace", node.resolve("keys-2/national-0.request")));
    Files.delete(node.resolve("tls.key"));
    NodeConfig config = NodeConfig.load(node);
    config.recordPublishedRoster(config.readRoster(revocation));

    assertThatThrownBy(
            () -> config.replaceDiscardedDraft(config.readRoster(revocation), DurableFiles::write))
        .hasMessageContaining("whose keys this replica lacks");
    config.recordPublishedRoster(config.readRoster(fork));

    assertThat(config.hasDiscardedDraft()).isFalse();
    assertThat(config.getRoster().getVersion()).isEqualTo(4);
  }

  @Test
  void installNamesAProcedureThatReplacesADraftOfTheSameVersion() throws IOException {
    Path node = consortium.getNode("north-replica-0");
    NodeConfig.load(node).adoptRoster(readBytes(draft), DurableFiles::write);
    assertThat(runCommand("enrol", "install", node, revocation).err())
        .contains("delete the roster file that its node.toml names");

    Files.delete(node.resolve("roster"));
    runSuccessfully("enrol", "install", node, revocation);

    assertThat(NodeConfig.load(node).getRoster().toBytes()).isEqualTo(readBytes(revocation));
    runSuccessfully("enrol", "install", node, signFrom(revocation));
    assertThat(NodeConfig.load(node).getRoster().getVersion()).isEqualTo(3);
  }

  /** Replaces national-2 at its address, and returns the new machine's request. */
  private Path startNewMachineWithDraft(InProcessFederation federation) throws IOException {
    Path machine = consortium.getNode("national-2");
    DurableFiles.deleteRecursively(machine);
    Object address = federation.roster.findMember("national-2").orElseThrow().apiAddress();
    Path request =
        consortium.createRequest("national-2", "--role=national", "--address=" + address);
    runSuccessfully("enrol", "install", "--now", machine, signFrom(draft, "--replace", request));
    federation.startNode("national-2");
    return request;
  }

  private void assertOnlyPeersGetRoster(InProcessFederation federation) throws Exception {
    exchangeRosters(federation.getStartedConfig("national-2"), "keyholder-0");
    assertThat(federation.getStartedConfig("keyholder-0").getRoster().getVersion()).isOne();
    for (String id : List.of("north-replica-0", "operator", "national-0")) {
      NodeConfig config = NodeConfig.load(consortium.getNode(id));
      exchangeRosters(config, "national-2");
      assertThat(config.getRoster().getVersion())
          .as(id)
          .isEqualTo(NATIONAL_IDS.contains(id) ? 3 : 1);
    }
  }

  private static void storePendingRoster(NodeConfig config, Path file) throws IOException {
    config.recordPublishedRoster(config.readRoster(file));
    config.storePendingRoster(DurableFiles::write);
  }

  private Path signFrom(Path previous, Object... changes) {
    consortium.rosterFile = previous;
    return consortium.signRoster(changes);
  }

  private static void startAggregators(InProcessFederation federation) throws Exception {
    for (String id : Iterables.concat(NATIONAL_IDS, REGIONAL_IDS)) {
      federation.startNode(id);
    }
    federation.getLatestVersion();
  }

  private static void publishRoster(InProcessFederation federation, Path file) throws Exception {
    federation.control(ControlRequest.newBuilder().setPublishRoster(readBytes(file)));
    for (String id : NATIONAL_IDS) {
      awaitRoster(federation, id, file);
    }
  }

  private static void awaitRoster(InProcessFederation federation, String id, Path file)
      throws Exception {
    ByteString expected = readBytes(file);
    waitUntil(() -> federation.getStartedConfig(id).getRoster().toBytes().equals(expected));
  }

  private static void exchangeRosters(NodeConfig client, String serverId)
      throws InterruptedException {
    client.getPeers().recordAuthenticationFailure(serverId);
    new RosterRecovery(client, TIMEOUT).exchangeRosters();
  }

  private static ByteString readBytes(Path file) throws IOException {
    return ByteString.copyFrom(Files.readAllBytes(file));
  }
}
