package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.client.GroupClient;
import org.nareva.client.NodeStatuses;
import org.nareva.protocol.config.Roster;
import org.nareva.storage.BackupRepository;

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
    List<String> expectedNames = BackupRepository.listNames(backups.resolve("snapshots"));
    Path node = federation.directory.getNodeFile(NODE_ID);

    CommandResult result =
        CommandResult.runCommand("backup", node, backups, "--keep=1", "--catch-up-timeout=0");

    assertThat(result.status()).as("%s", result).isOne();
    assertThat(result.err()).contains("no snapshot was saved");
    assertThat(BackupRepository.listNames(backups.resolve("snapshots"))).isEqualTo(expectedNames);
  }
}
