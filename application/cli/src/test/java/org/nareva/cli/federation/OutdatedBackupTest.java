package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.client.Blobs;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Version;
import org.nareva.site.ledger.Ledger;
import org.nareva.storage.DurableFiles;

/** A restored group or federation differs from the one that a snapshot was taken of. */
@Timeout(600)
class OutdatedBackupTest {
  private static final String NATIONAL_ID = "national-0";
  private static final String REGIONAL_ID = "region-0-replica-0";
  private static final String SITE_ID = "region-0-site-0";

  @TempDir Path directory;

  @Test
  void snapshotsOfAnotherFederationWithTheSameNameAreRefused() throws Exception {
    for (String name : List.of("pilot", "current")) {
      try (var federation =
          new InProcessFederation(
              Files.createDirectory(directory.resolve(name)), List.of(8), 1, 1)) {
        var _ = FileFaultScenario.trainVersion(federation);
        federation.getStartedConfig(NATIONAL_ID).getRosters().storeFirstRoster(DurableFiles::write);
      }
    }
    Path sharedBackups = directory.resolve("shared-backups");
    for (String name : List.of("pilot", "current")) {
      Path site = directory.resolve(name, "federation/nodes", SITE_ID);
      runSuccessfully("backup", site, sharedBackups, "--keep=1");
    }
    assertThat(DurableFiles.listNames(sharedBackups.resolve("snapshots")))
        .as("the pilot's snapshot has releases that the newest lacks")
        .hasSize(2);
    for (String id : List.of(NATIONAL_ID, SITE_ID)) {
      Path backups = directory.resolve("backups").resolve(id);
      runSuccessfully("backup", directory.resolve("pilot/federation/nodes").resolve(id), backups);
      Path node = directory.resolve("current/federation/nodes").resolve(id);
      if (id.equals(NATIONAL_ID)) {
        assertRefusal(runCommand("backup", node, backups), "another federation");
      }
      DurableFiles.deleteRecursively(node.resolve("data"));

      assertRefusal(runCommand("restore", node, backups), "another federation");

      assertThat(Stream.of("raft", Ledger.FILE_NAME).map(node.resolve("data")::resolve))
          .noneMatch(Files::exists);
    }
  }

  /** The installed roster is the first, and no server answers. */
  @Test
  void currentSnapshotIsJudgedByItsOwnRoster() throws Exception {
    var consortium = new Consortium(directory);
    Path node = consortium.getNode(NATIONAL_ID);
    Path backups = directory.resolve("backups");
    try (var federation = new InProcessFederation(consortium.directory)) {
      federation.startNodes();
      waitUntil(() -> federation.getLatestVersion().getNumber() > 0);
      federation.control(ControlRequest.newBuilder().setSetPaused(true));
      replaceReplica(
          consortium, federation, "national-1", List.of(NATIONAL_ID, "national-2", "national-3"));
      replaceReplica(
          consortium, federation, "national-2", List.of(NATIONAL_ID, "national-3", "national-4"));
      runSuccessfully("backup", node, backups);
    }
    DurableFiles.deleteRecursively(node.resolve("data"));

    runSuccessfully("restore", node, backups);

    assertThat(node.resolve("data/raft")).exists();
  }

  /** The installed roster is the first, so only the other servers show the change. */
  @Test
  void snapshotIsRestoredOnlyWhileAMajorityOfItsVotersRemains() throws Exception {
    var consortium = new Consortium(directory);
    Path node = consortium.getNode(NATIONAL_ID);
    Path backups = directory.resolve("backups");
    try (var federation = new InProcessFederation(consortium.directory)) {
      federation.startNodes();
      waitUntil(() -> federation.getLatestVersion().getNumber() > 0);
      federation.control(ControlRequest.newBuilder().setSetPaused(true));
      runSuccessfully("backup", node, backups);

      List<String> ids = List.of(NATIONAL_ID, "national-2", "national-3");
      replaceReplica(consortium, federation, "national-1", ids);
      long number = federation.getLatestVersion().getNumber();
      emptyReplicas(consortium, federation, ids);
      runSuccessfully("restore", node, backups);
      for (String id : ids) {
        runSuccessfully("enrol", "install", consortium.getNode(id), consortium.rosterFile);
        federation.startNode(id);
      }
      assertThat(federation.getLatestVersion().getNumber()).isGreaterThanOrEqualTo(number);
      awaitVoters(federation, ids);

      ids = List.of(NATIONAL_ID, "national-3", "national-4");
      replaceReplica(consortium, federation, "national-2", ids);
      emptyReplicas(consortium, federation, ids);

      assertRefusal(
          runCommand("restore", node, backups), "before a change of the group's replicas");
      assertThat(node.resolve("data")).doesNotExist();
    }
  }

  @Test
  void regionalBackupKeepsTheLastCopiesOfLostVersions() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      Version version = FileFaultScenario.trainVersion(federation);
      Path node = federation.directory.getNodeFile(REGIONAL_ID);
      Path backups = directory.resolve("backups");
      runSuccessfully("backup", node, backups);
      Path lastCopy =
          backups.resolve("objects").resolve(Blobs.toId(version.getKeySum()).toFileName());
      assertThat(lastCopy).exists();

      for (String id : List.of(NATIONAL_ID, REGIONAL_ID)) {
        federation.stopNode(id);
        DurableFiles.deleteRecursively(federation.getStartedConfig(id).getDataDirectory());
      }
      federation.startNode(NATIONAL_ID);
      federation.startNode(REGIONAL_ID);
      assertThat(federation.getLatestVersion().getLostVersionsList()).contains(1L);
      waitUntil(() -> federation.getAggregator(REGIONAL_ID).getStatus().getLatestVersion() == 2);
      runSuccessfully("backup", node, backups, "--keep=1");

      assertThat(DurableFiles.listNames(backups.resolve("snapshots"))).hasSize(1);
      assertThat(lastCopy).exists();
    }
  }

  /** Adds the last of {@code ids}, and then removes {@code removedId}. */
  private static void replaceReplica(
      Consortium consortium, InProcessFederation federation, String removedId, List<String> ids)
      throws Exception {
    List<Path> requests = List.of(consortium.requestServer(ids.getLast(), "--role=national"));
    Path grown = consortium.signRoster("--add", requests);
    consortium.installRoster(grown, requests);
    federation.startNode(ids.getLast());
    GroupResizeTest.publishRoster(consortium, grown);
    awaitVoters(federation, Stream.concat(ids.stream(), Stream.of(removedId)).sorted().toList());
    GroupResizeTest.publishRoster(consortium, consortium.signRoster("--remove", removedId));
    awaitVoters(federation, ids);
    federation.stopNode(removedId);
  }

  private static void awaitVoters(InProcessFederation federation, List<String> ids)
      throws Exception {
    for (String id : ids) {
      waitUntil(
          () -> federation.getAggregator(id).getStatus(),
          status -> status.getReady() && status.getVoterIdsList().equals(ids));
    }
  }

  private static void emptyReplicas(
      Consortium consortium, InProcessFederation federation, List<String> ids) throws Exception {
    for (String id : ids) {
      federation.stopNode(id);
      DurableFiles.deleteRecursively(consortium.getNode(id).resolve("data"));
    }
  }

  private static void assertRefusal(CommandResult result, String cause) {
    assertThat(result.status()).as("%s", result).isOne();
    assertThat(result.err()).contains(cause);
  }
}
