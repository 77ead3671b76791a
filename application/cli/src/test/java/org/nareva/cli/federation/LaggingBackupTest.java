package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.NodeStatuses;
import org.nareva.config.Roster;
import org.nareva.storage.DurableFiles;

/** Each test starts with three running national replicas, and with one snapshot of the third. */
@SuppressWarnings("NullAway.Init")
class LaggingBackupTest {
  private static final String NODE_ID = "national-2";

  @TempDir Path directory;
  @TempDir Path backups;
  private InProcessFederation federation;

  @BeforeEach
  void saveSnapshot() throws Exception {
    federation = new InProcessFederation(directory, List.of(8), 3, 1);
    federation.startNodes();
    assertThat(federation.getLatestVersion().getNumber()).isZero();
    awaitState("leader", "follower");
    runSuccessfully("backup", federation.directory.getNodeFile(NODE_ID), backups);
  }

  @AfterEach
  void stopFederation() {
    federation.close();
  }

  @Test
  void isolatedReplicaIsNotSaved() throws Exception {
    stopPeers();
    awaitState("isolated");

    assertBackupFails();
  }

  @Test
  void fencedReplicaWithOldLogIsNotSaved() throws Exception {
    federation.stopNode(NODE_ID);
    runSuccessfully("model", "republish", federation.directory.path(), 0, "--timeout=120");
    stopPeers();
    federation.startNode(NODE_ID);
    awaitState("starting");

    assertBackupFails();
  }

  @Test
  void stoppedReplicaBehindItsPeersFailsAndPrunesNothing() throws Exception {
    federation.stopNode(NODE_ID);
    runSuccessfully("model", "republish", federation.directory.path(), 0, "--timeout=120");
    List<String> earlierNames = listSnapshots();

    CommandResult result = runBackup(NODE_ID, backups);

    assertThat(result.status()).as("%s", result).isOne();
    assertThat(result.err()).contains("it ends at version 0", "has reached version 1");
    assertThat(listSnapshots()).containsAll(earlierNames);
  }

  @Test
  void olderDiskOfAStoppedGroupDisplacesNoSnapshot() throws Exception {
    Path data = federation.directory.loadNode(NODE_ID).getDataDirectory();
    federation.stopNode(NODE_ID);
    InProcessFederation.copyDirectory(data, directory.resolve("old-disk"));
    federation.startNode(NODE_ID);
    runSuccessfully("model", "republish", federation.directory.path(), 0, "--timeout=120");
    awaitState("leader", "follower");
    Path node = federation.directory.getNodeFile(NODE_ID);
    runSuccessfully("backup", node, backups, "--keep=1");
    String furthestName = listSnapshots().getLast();
    federation.stopNode(NODE_ID);
    stopPeers();
    DurableFiles.deleteRecursively(data);
    InProcessFederation.copyDirectory(directory.resolve("old-disk"), data);

    // The second run also prunes before its copy.
    List<CommandResult> results = List.of(runBackup(NODE_ID, backups), runBackup(NODE_ID, backups));

    assertThat(listSnapshots()).contains(furthestName);
    assertThat(results).map(CommandResult::status).containsOnly(1);
    DurableFiles.deleteRecursively(data);
    assertThat(CommandResult.runCommand("restore", node, backups).out()).contains(furthestName);
  }

  @Test
  void olderDiskOfAStoppedGroupFailsWithoutAFurtherSnapshot() throws Exception {
    federation.stopNode(NODE_ID);
    runSuccessfully("model", "republish", federation.directory.path(), 0, "--timeout=120");
    stopPeers();

    CommandResult result = runBackup(NODE_ID, backups);

    assertThat(result.status()).as("%s", result).isOne();
    assertThat(result.err()).contains(listSnapshots().getLast(), "may be outdated");
  }

  @Test
  void stoppedCurrentReplicaBesideALeaderIsSaved() throws Exception {
    federation.stopNode(NODE_ID);

    runSuccessfully("backup", federation.directory.getNodeFile(NODE_ID), backups);
  }

  @Test
  void stoppedRegionalReplicaThatLacksAVersionFails() throws Exception {
    String id = "region-0-replica-2";
    Path regionalBackups = directory.resolve("regional-backups");
    waitUntil(() -> federation.getAggregator(id).getStatus().getReady());
    runSuccessfully("backup", federation.directory.getNodeFile(id), regionalBackups);
    federation.stopNode(id);
    runSuccessfully("model", "republish", federation.directory.path(), 0, "--timeout=120");
    // The region learns that the version is served after the command has returned.
    waitUntil(
        () -> federation.getAggregator("region-0-replica-0").getStatus().getLatestVersion() == 1);

    CommandResult result = runBackup(id, regionalBackups);

    assertThat(result.status()).as("%s", result).isOne();
    assertThat(result.err()).contains("has reached version 1");
  }

  @Test
  void isolatedRegionalReplicaIsNotSaved() throws Exception {
    String id = "region-0-replica-2";
    Path regionalBackups = directory.resolve("regional-backups");
    waitUntil(() -> federation.getAggregator(id).getStatus().getReady());
    runSuccessfully("backup", federation.directory.getNodeFile(id), regionalBackups);
    federation.stopNode("region-0-replica-0");
    federation.stopNode("region-0-replica-1");
    waitUntil(() -> federation.getAggregator(id).getStatus().getIsolated());

    CommandResult result = runBackup(id, regionalBackups);

    assertThat(result.status()).as("%s", result).isOne();
    assertThat(result.err()).contains("no snapshot was saved");
  }

  /** Such a replica is shown as starting for as long as the file is lost. */
  @Test
  void followerIsSavedAlthoughEveryReplicaHasLostAFile() throws Exception {
    federation.resumeTraining();
    federation.awaitRoundEnd(1);
    String leaderId = federation.awaitLeaderStatus(_ -> true).getNodeId();
    String id = leaderId.equals(NODE_ID) ? "national-0" : NODE_ID;
    Path node = federation.directory.getNodeFile(id);
    Path followerBackups = directory.resolve("follower-backups");
    waitUntil(() -> runBackup(id, followerBackups).status() == 0);
    String name = Blobs.toId(federation.getLatestVersion().getKeySum()).toFileName();
    federation.isMethodBlocked = "Download"::equals;
    waitUntil(
        () -> {
          for (String replicaId : List.of("national-0", "national-1", NODE_ID)) {
            Path data = federation.directory.loadNode(replicaId).getDataDirectory();
            Files.deleteIfExists(data.resolve("payloads").resolve(name));
          }
          return !federation.getAggregator(id).getStatus().getReady();
        });

    runSuccessfully("backup", node, followerBackups);
  }

  private CommandResult runBackup(String id, Path backupDirectory) {
    return CommandResult.runCommand(
        "backup",
        federation.directory.getNodeFile(id),
        backupDirectory,
        "--keep=1",
        "--catch-up-timeout=0");
  }

  private List<String> listSnapshots() throws IOException {
    return DurableFiles.listNames(backups.resolve("snapshots"));
  }

  private void stopPeers() throws Exception {
    federation.stopNode("national-0");
    federation.stopNode("national-1");
  }

  private void awaitState(String... expectedStates) throws Exception {
    try (var client =
        new GroupClient(federation.directory.loadOperator(), Roster.NATIONAL_GROUP, List.of())) {
      waitUntil(
          () ->
              client.getStatuses(Duration.ofSeconds(2)).values().stream()
                  .flatMap(status -> status.stream())
                  .filter(status -> status.getNodeId().equals(NODE_ID))
                  .map(NodeStatuses::describeState)
                  .anyMatch(List.of(expectedStates)::contains));
    }
  }

  private void assertBackupFails() throws IOException {
    List<String> expectedNames = DurableFiles.listNames(backups.resolve("snapshots"));
    Path node = federation.directory.getNodeFile(NODE_ID);

    CommandResult result =
        CommandResult.runCommand("backup", node, backups, "--keep=1", "--catch-up-timeout=0");

    assertThat(result.status()).as("%s", result).isOne();
    assertThat(result.err()).contains("no snapshot was saved");
    assertThat(DurableFiles.listNames(backups.resolve("snapshots"))).isEqualTo(expectedNames);
  }
}
