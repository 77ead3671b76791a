package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.aggregator.unmasking.KeyHolders;
import org.nareva.cli.CommandResult;
import org.nareva.client.GroupClient;
import org.nareva.client.RosterRecovery;
import org.nareva.client.RosterWatcher;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.config.Provisioner;
import org.nareva.config.RootKey;
import org.nareva.config.RosterDraft;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.RoundView;
import org.nareva.storage.DurableFiles;
import org.nareva.transport.Callers;
import org.nareva.transport.Channels;
import org.opentest4j.MultipleFailuresError;

class RosterAnnouncementTest {
  @ParameterizedTest
  @CsvSource({
    "region-0, region-0-replica-, true",
    "national, national-, true",
    "national, national-, false"
  })
  void replicaThatStartsWithThePendingRosterCostsNoRound(
      String groupId, String idPrefix, boolean isPublished, @TempDir Path path) throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8), 3, 1)) {
      installRosterInPaidRound(federation, isPublished);
      String followerId = idPrefix + (isLeader(federation, idPrefix + 0) ? 1 : 0);
      federation.stopNode(followerId);
      federation.startNode(followerId);
      for (Member member : federation.roster.getMembers()) {
        if (member.role().isAggregator() && !member.id().equals(followerId)) {
          NodeConfig config = federation.getStartedConfig(member.id());
          waitUntil(config::isRosterDeferred);
          try (var group = new GroupClient(config, groupId, List.of())) {
            group.refreshRoster(TIMEOUT);
          }
          assertThat(config.getRoster().getVersion()).as(member.id()).isOne();
        }
      }

      federation.isMethodBlocked = _ -> false;
      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
      waitUntil(
          () -> federation.getStartedConfig("region-0-replica-2").getRoster().getVersion() == 2);
    }
  }

  /** With rounds back to back, the leader has opened the next before it hears of the roster. */
  @Test
  void runningFollowerThatAdoptsAnInstalledRosterCostsNoRound(@TempDir Path path) throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8), 3, 1)) {
      ByteString roster = installRosterInPaidRound(federation, /* isPublished= */ false);
      String leaderId = federation.awaitLeaderStatus(_ -> true).getNodeId();
      NodeConfig leader = federation.getStartedConfig(leaderId);
      federation
          .getStartedConfig(leaderId.equals("national-0") ? "national-1" : "national-0")
          .adoptRoster(roster, DurableFiles::write);
      try (var group = new GroupClient(leader, "national", List.of())) {
        group.refreshRoster(TIMEOUT);
      }
      // The next round can open before another fetch. Regions copy only a committed roster.
      String copyName = "payloads/" + Hashes.toHex(Hashes.compute(roster)) + "-" + roster.size();
      Path regionDirectory = federation.getStartedConfig("region-0-replica-0").getDataDirectory();
      waitUntil(() -> Files.exists(regionDirectory.resolve(copyName)));
      assertThat(leader.getRoster().getVersion()).isOne();

      federation.isMethodBlocked = _ -> false;
      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
      waitUntil(() -> leader.getRoster().getVersion() == 2);
    }
  }

  @Test
  void nationalLeaderThatStartsWithThePendingRosterCostsNoRound(@TempDir Path path)
      throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8), 1, 1)) {
      installRosterInPaidRound(federation, /* isPublished= */ true);
      awaitStoredPendingRoster(federation);

      RoundResult result = finishRoundAfterRestart(federation);

      assertThat(result.getRefusal().getDetail()).isEmpty();
      waitUntil(() -> federation.getStartedConfig("national-0").getRoster().getVersion() == 2);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a replica starts with an unpublished roster, and as the leader refuses the round",
      withExceptions = MultipleFailuresError.class)
  void nationalLeaderThatStartsWithAnUnpublishedRosterCostsNoRound(@TempDir Path path)
      throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8), 1, 1)) {
      installRosterInPaidRound(federation, /* isPublished= */ false);

      RoundResult result = finishRoundAfterRestart(federation);

      assertSoftly(softly -> softly.assertThat(result.getRefusal().getDetail()).isEmpty());
    }
  }

  @Test
  void regionalLeaderThatRestartsWithThePendingRosterCostsNoRound(@TempDir Path path)
      throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8), 1, 1)) {
      String id = "region-0-replica-0";
      installRosterInPaidRound(federation, /* isPublished= */ true);

      RosterWatcher.start(federation.getStartedConfig(id), () -> OptionalLong.of(1)).close();
      federation.stopNode(id);
      federation.startNode(id);
      var pollCount = new AtomicInteger();
      NodeConfig config = federation.getStartedConfig(id);
      try (var _ =
          RosterWatcher.start(
              config,
              () -> pollCount.incrementAndGet() < 4 ? OptionalLong.empty() : OptionalLong.of(1))) {
        waitUntil(() -> pollCount.get() > 4 || config.getRoster().getVersion() > 1);
        assertThat(config.getRoster().getVersion()).isOne();
        federation.isMethodBlocked = _ -> false;

        assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
        waitUntil(() -> config.getRoster().getVersion() == 2);
      }
    }
  }

  /** No {@link RosterWatcher} runs, so the replica first sees the roster when it starts. */
  @Test
  @ExpectedToFail(
      value =
          "a replica starts with a roster that it never deferred, and so refuses the round's spec",
      withExceptions = MultipleFailuresError.class)
  void regionalLeaderKeepsTheRoundsRosterAfterAnOfflineInstallation(@TempDir Path path)
      throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8), 1, 1)) {
      String id = "region-0-replica-0";
      installRosterInPaidRound(federation, /* isPublished= */ true);

      federation.stopNode(id);
      federation.startNode(id);

      long rosterVersion = federation.getStartedConfig(id).getRoster().getVersion();
      assertSoftly(softly -> softly.assertThat(rosterVersion).isOne());
    }
  }

  @Test
  void restartDoesNotReturnFromARosterThatWasUrgentAtThePreviousStart(@TempDir Path path)
      throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8), 1, 1)) {
      installRosterInPaidRound(federation, /* isPublished= */ true);
      awaitStoredPendingRoster(federation);
      federation.stopNode("national-0");
      Path nodeFile = federation.directory.getNodeFile("national-0");
      Path rosterFile = federation.directory.getRosterFile();
      assertThat(
              CommandResult.runCommand("enrol", "install", "--now", nodeFile, rosterFile).status())
          .isZero();
      federation.startNode("national-0");
      federation.stopNode("national-0");

      // The installation of a later roster also ends the urgency.
      Files.delete(nodeFile.resolveSibling("roster.urgent"));

      assertThat(NodeConfig.load(nodeFile).getRoster().getVersion()).isEqualTo(2);
    }
  }

  @Test
  void installRefusesARosterThatConflictsWithThePendingOne(@TempDir Path path) throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8), 1, 1)) {
      Path installedFile = federation.directory.getRosterFile();
      Path siblingFile = installedFile.resolveSibling("sibling");
      var sibling =
          new RosterDraft(RootKey.load(federation.directory.getRootKeyFile()), installedFile);
      sibling.revokeMember("keyholder-6");
      sibling.signRoster(siblingFile);
      installRosterInPaidRound(federation, /* isPublished= */ true);
      Files.write(installedFile, federation.roster.toBytes().toByteArray());
      NodeConfig config = federation.getStartedConfig("national-0");
      awaitStoredPendingRoster(federation);

      CommandResult result =
          CommandResult.runCommand("enrol", "install", "--now", config.getFile(), siblingFile);

      assertThat(result.status()).isOne();
      assertThat(result.err()).contains("conflicts with the published roster 2");
      assertThat(installedFile).hasBinaryContent(federation.roster.toBytes().toByteArray());
    }
  }

  @Test
  void nationalFollowerAnnouncesAnInstalledRosterUntilItIsCommitted(@TempDir Path path)
      throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8), 3, 1)) {
      federation.startNodes();
      federation.getLatestVersion();
      String followerId = "national-" + (isLeader(federation, "national-0") ? 1 : 0);
      federation.stopNode(followerId);
      installNextRoster(federation.directory);
      var callCount = new AtomicInteger();
      federation.isMethodBlocked =
          method -> {
            if (method.equals("GetRoster") && Callers.getCaller().id().equals(followerId)) {
              callCount.incrementAndGet();
            }
            return method.equals("GetRoster");
          };
      federation.startNode(followerId);

      // One announcement is at most 3 calls.
      waitUntil(() -> callCount.get() > 6);
      federation.isMethodBlocked = _ -> false;
      waitUntil(() -> federation.getStartedConfig("national-2").getRoster().getVersion() == 2);
    }
  }

  @Test
  void keyHoldersKeepTheLeadersRosterWhileItCannotFetchAnother(@TempDir Path path)
      throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8), 3, 1)) {
      federation.startNodes();
      federation.getLatestVersion();
      String followerId = "national-" + (isLeader(federation, "national-0") ? 1 : 0);
      // As for a new machine, whose address and certificate the leader's roster lacks.
      federation.isMethodBlocked = "GetRoster"::equals;
      federation
          .getStartedConfig(followerId)
          .adoptRoster(installNextRoster(federation.directory), DurableFiles::write);

      NodeConfig holder = federation.getStartedConfig("keyholder-0");
      long endNanos = System.nanoTime() + TIMEOUT.toNanos() / 2;
      waitUntil(() -> holder.getRoster().getVersion() > 1 || System.nanoTime() - endNanos > 0);
      assertThat(holder.getRoster().getVersion()).isOne();

      // The holders refuse a new machine's certificate, so it would use the roster exchange.
      NodeConfig follower = federation.getStartedConfig(followerId);
      follower.getPeers().recordAuthenticationFailure("keyholder-0");
      new RosterRecovery(follower, TIMEOUT).exchangeRosters();
      assertThat(holder.getRoster().getVersion()).isOne();

      federation.isMethodBlocked = _ -> false;
      waitUntil(() -> holder.getRoster().getVersion() == 2);
    }
  }

  /** A restored group may recover before any replica has sent its roster to the holders. */
  @Test
  void recoveryGetsTheRoundsOfKeyHoldersThatLackTheLeadersRenewal(@TempDir Path path)
      throws Exception {
    var consortium = new Consortium(path);
    try (var federation = new InProcessFederation(consortium.directory)) {
      for (Member holder : federation.roster.getKeyHolders()) {
        federation.startNode(holder.id());
      }
      Path leaderPath = consortium.getNode("national-0");
      NodeDirectory leader = NodeDirectory.open(leaderPath);
      Path request = leader.renewKeys(Instant.now().plus(Duration.ofDays(100)));
      leader.installRoster(consortium.signRoster("--replace", request), DurableFiles::write);

      try (var holders = new KeyHolders(NodeConfig.load(leaderPath))) {
        assertThat(holders.renewConnections()).isGreaterThanOrEqualTo(5);
      }
    }
  }

  private static void awaitStoredPendingRoster(InProcessFederation federation) throws Exception {
    Path directory = federation.getStartedConfig("national-0").getDataDirectory();
    waitUntil(() -> Files.exists(directory.resolve("roster.pending")));
  }

  private static RoundResult finishRoundAfterRestart(InProcessFederation federation)
      throws Exception {
    federation.stopNode("national-0");
    federation.startNode("national-0");
    federation.isMethodBlocked = _ -> false;
    return federation.awaitResult(1);
  }

  private static boolean isLeader(InProcessFederation federation, String id) {
    return federation.getAggregator(id).getStatus().getLeader();
  }

  /** Returns the next roster, which each node uses from its next start: they share one file. */
  private static ByteString installNextRoster(FederationDirectory directory) throws Exception {
    var draft =
        new RosterDraft(RootKey.load(directory.getRootKeyFile()), directory.getRosterFile());
    Files.delete(directory.getRosterFile());
    draft.signRoster(directory.getRosterFile());
    return ByteString.copyFrom(Files.readAllBytes(directory.getRosterFile()));
  }

  /** Leaves uploads blocked. */
  private static ByteString installRosterInPaidRound(
      InProcessFederation federation, boolean isPublished) throws Exception {
    federation.isMethodBlocked = "Upload"::equals;
    federation.startNodes();
    federation.resumeTraining();
    waitUntil(() -> federation.releases.getOrDefault(1L, Map.of()).size() == 8);

    ByteString roster = installNextRoster(federation.directory);
    if (isPublished) {
      federation.control(ControlRequest.newBuilder().setPublishRoster(roster));
    }
    return roster;
  }

  /** Otherwise a child misses a roster that its leader adopts between two of its streams. */
  @Test
  void acknowledgementHasTheLeadersRosterVersion(@TempDir Path path) throws Exception {
    Settings settings = Settings.create(3000, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    FederationDirectory directory =
        Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), path);
    try (var federation = new InProcessFederation(directory)) {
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
  }
}
