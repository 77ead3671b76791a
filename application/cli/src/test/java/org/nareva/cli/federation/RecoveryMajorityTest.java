package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.recovery.DataLossMarker;
import org.nareva.client.GroupClient;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.ChainPageRequest;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.WitnessGrpc;
import org.nareva.replication.ReplicaGroup;
import org.nareva.storage.DurableFiles;

/** A national recovery finishes without region 2 only if the other answers have every record. */
@SuppressWarnings("NullAway.Init")
class RecoveryMajorityTest {
  private static final String NATIONAL_ID = "national-0";

  @TempDir Path directory;
  private InProcessFederation federation;

  @AfterEach
  void stopFederation() {
    federation.close();
  }

  @Test
  void restoreNeedsOnlyAMajorityAfterARegionalFailover() throws Exception {
    String leaderId = prepareRestore();

    restartNode(leaderId);
    federation.startNode(NATIONAL_ID);

    assertMajoritySuffices(() -> getStatus(NATIONAL_ID));
  }

  @Test
  void restoreCountsARegionThatIsConfirmedAfterItsFirstAnswer() throws Exception {
    String leaderId = prepareRestore();
    federation.isMethodBlocked = "GetConfirmedTerm"::equals;
    restartNode(leaderId);
    federation.startNode(NATIONAL_ID);
    assertThat(awaitProgress(() -> getStatus(NATIONAL_ID))).contains("may have the only copy");

    federation.isMethodBlocked = _ -> false;

    waitUntil(
        () -> getStatus(NATIONAL_ID).getRecoveryProgress(),
        text -> text.contains("which get at most 30 s"));
  }

  /** The replica that kept running may have lagged, and the others may have old disks. */
  @Test
  void restoreNeedsEveryRegionAfterARestartOfARegionalMajority() throws Exception {
    String leaderId = prepareRestore();
    String followerId = "region-0-replica-" + (leaderId.endsWith("0") ? 1 : 0);

    federation.stopNode(followerId);
    restartNode(leaderId);
    federation.startNode(followerId);
    federation.startNode(NATIONAL_ID);

    assertThat(awaitProgress(() -> getStatus(NATIONAL_ID))).contains("may have the only copy");
  }

  @Test
  void emptiedLeaderWithIntactPeersNeedsOnlyAMajority() throws Exception {
    restartWithEmptyDisks(NATIONAL_ID);

    assertMajoritySuffices(this::transferLeadershipAndGetStatus);
  }

  @Test
  void emptiedLeaderWithAnEmptiedPeerNeedsEveryRegion() throws Exception {
    restartWithEmptyDisks(NATIONAL_ID, "national-1");

    assertThat(awaitProgress(this::transferLeadershipAndGetStatus))
        .contains("may have the only copy");
  }

  @Test
  void copiedDataDirectoryIsEvidenceOfALoss() throws Exception {
    startFederation(1, 1);
    federation.stopNode(NATIONAL_ID);
    federation.stopNode("region-2-replica-0");
    restartNode("region-0-replica-0");
    Path dataDirectory = getDataDirectory(NATIONAL_ID);
    Path original = Files.move(dataDirectory, directory.resolve("original"));
    InProcessFederation.copyDirectory(original, dataDirectory);

    federation.startNode(NATIONAL_ID);

    assertThat(awaitProgress(() -> getStatus(NATIONAL_ID))).contains("may have the only copy");
  }

  @Test
  void dataDirectoryOfAnOlderFormatIsEvidenceOfALoss() throws Exception {
    startFederation(1, 1);
    federation.stopNode(NATIONAL_ID);
    federation.stopNode("region-2-replica-0");
    restartNode("region-0-replica-0");
    Path dataDirectory = getDataDirectory(NATIONAL_ID);
    Files.delete(dataDirectory.resolve("format-inode"));
    Files.writeString(dataDirectory.resolve("format"), "nareva-replica 3 national " + NATIONAL_ID);

    federation.startNode(NATIONAL_ID);

    assertThat(awaitProgress(() -> getStatus(NATIONAL_ID))).contains("may have the only copy");
  }

  /** Stops region 2 and the national group, and returns the id of region 0's leader. */
  private String prepareRestore() throws Exception {
    startFederation(3, 1);
    awaitConfirmedChain("region-0");
    awaitConfirmedChain("region-1");
    federation.stopNode(NATIONAL_ID);
    // A restore of a fresh backup has the same log, and this marker.
    DataLossMarker.writeMarker(getDataDirectory(NATIONAL_ID));
    for (Member replica : federation.roster.getReplicas("region-2")) {
      federation.stopNode(replica.id());
    }
    return waitUntil(() -> getStatus("region-0-replica-0").getLeaderId(), id -> !id.isEmpty());
  }

  /** Stops region 2, and restarts every other aggregator. */
  private void restartWithEmptyDisks(String... emptiedIds) throws Exception {
    startFederation(1, 3);
    List<String> nationalIds = List.of("national-1", "national-2", NATIONAL_ID);
    for (String id : nationalIds) {
      Path marker = getDataDirectory(id).resolve(DataLossMarker.FILE_NAME);
      waitUntil(() -> Files.notExists(marker));
    }
    for (String id : nationalIds) {
      federation.stopNode(id);
    }
    federation.stopNode("region-2-replica-0");
    restartNode("region-0-replica-0");
    restartNode("region-1-replica-0");
    for (String id : emptiedIds) {
      DurableFiles.deleteRecursively(getDataDirectory(id));
    }
    // No other leader may finish the recovery first.
    federation.isMethodBlocked = "ClaimGeneration"::equals;
    for (String id : nationalIds) {
      federation.startNode(id);
    }

    waitUntil(getGroup(NATIONAL_ID)::isReady);
  }

  private ReplicaStatus transferLeadershipAndGetStatus() throws Exception {
    for (String id : List.of("national-1", "national-2")) {
      if (getGroup(id).isLeader()) {
        getGroup(id).transferLeadership(NATIONAL_ID);
      }
    }
    return getStatus(NATIONAL_ID);
  }

  private void startFederation(int regionalReplicaCount, int nationalReplicaCount)
      throws Exception {
    var schedule = new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, 1, true);
    Settings settings = Settings.create(16, new Budget(8, 1e-6, 1), 8, schedule);
    var plan =
        FederationFile.createLocal(
            settings, List.of(8, 8, 8), regionalReplicaCount, nationalReplicaCount);
    federation = new InProcessFederation(Provisioner.create(plan, directory.resolve("federation")));
    federation.startNodes(
        federation.roster.getSites().stream().map(Member::id).toArray(String[]::new));
    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  private void awaitConfirmedChain(String regionId) throws Exception {
    try (var region =
        new GroupClient(federation.getStartedConfig(NATIONAL_ID), regionId, List.of())) {
      var request = ChainPageRequest.getDefaultInstance();
      waitUntil(
          () ->
              region
                  .callLeader(WitnessGrpc.getReadChainMethod(), request, TIMEOUT)
                  .getIsConfirmed());
    }
  }

  /** Uses reflection, because a node has no interface that transfers its leadership. */
  private ReplicaGroup getGroup(String id) throws ReflectiveOperationException {
    var replicaField = AggregatorNode.class.getDeclaredField("replica");
    replicaField.setAccessible(true);
    return ((LocalReplica) replicaField.get(federation.getAggregator(id))).group;
  }

  private static void assertMajoritySuffices(Callable<ReplicaStatus> statusSource)
      throws Exception {
    assertThat(awaitProgress(statusSource)).contains("which get at most 30 s");
  }

  private static String awaitProgress(Callable<ReplicaStatus> statusSource) throws Exception {
    return waitUntil(
        () -> statusSource.call().getRecoveryProgress(),
        text -> text.contains("no answer from [region-2]"));
  }

  private void restartNode(String id) throws Exception {
    federation.stopNode(id);
    federation.startNode(id);
  }

  private ReplicaStatus getStatus(String id) {
    return federation.getAggregator(id).getStatus();
  }

  private Path getDataDirectory(String id) {
    return federation.getStartedConfig(id).getDataDirectory();
  }
}
