package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerContents;
import org.nareva.storage.DurableFiles;

class BackupTest {
  private static final String SITE_ID = "region-0-site-0";
  private static final List<String> NODE_IDS = List.of("national-0", "region-0-replica-0", SITE_ID);

  @TempDir Path directory;

  /** Both tiers lose their disks, so only the backups have the versions. */
  @Test
  void backupsOfRunningNodesRestoreTheHistoryAndTheLedger() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 3)) {
      federation.startNodes();
      federation.resumeTraining();
      for (int round : List.of(1, 3)) {
        federation.awaitRoundEnd(round);
        waitUntil(() -> federation.getLatestVersion().getNumber() >= round);
        NODE_IDS.forEach(id -> runSuccessfully("backup", getNode(id), getBackups(id), "--verify"));
      }
      waitUntil(() -> Ledger.readEntries(getData(SITE_ID)).size() == 3);
      LedgerContents expected = Ledger.readContents(getData(SITE_ID));
      assertThat(getRestoreError(SITE_ID, SITE_ID)).contains("in use");

      for (String id : NODE_IDS) {
        federation.stopNode(id);
        assertThat(getRestoreError(id, id)).contains("overwrites nothing");
        DurableFiles.deleteRecursively(getData(id));
        runSuccessfully("restore", getNode(id), getBackups(id));
      }

      assertSpendIsUnconfirmed();
      assertThat(getRestoreError(SITE_ID, "national-0")).contains("is expected");
      assertThat(Ledger.readEntries(getData(SITE_ID)))
          .map(entry -> entry.signedHeader())
          .isEqualTo(expected.entries().stream().map(entry -> entry.signedHeader()).toList());
      for (String id : NODE_IDS) {
        federation.startNode(id);
      }
      assertThat(federation.getLatestVersion().getNumber()).isEqualTo(3);
      var audit =
          AuditRunner.runAudit(federation, federation.getHttpUri("national-0"), "audit.json");
      assertThat(audit.status()).as("%s", audit).isZero();
    }
  }

  @Test
  void restoredLedgerWithoutReleasesIsUnconfirmed() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.startNodes();
      waitUntil(() -> Ledger.readContents(getData(SITE_ID)).reconciledAt() != null);
      runSuccessfully("backup", getNode(SITE_ID), getBackups(SITE_ID));
      federation.stopNode(SITE_ID);
      DurableFiles.deleteRecursively(getData(SITE_ID));

      runSuccessfully("restore", getNode(SITE_ID), getBackups(SITE_ID));

      assertSpendIsUnconfirmed();
      assertThat(runCommand("doctor", getNode(SITE_ID), "--timeout=1").out())
          .containsPattern("WARN +ledger: .*may be higher");
      federation.startNode(SITE_ID);
      waitUntil(() -> Ledger.readContents(getData(SITE_ID)).reconciledAt() != null);
      assertThat(Ledger.readContents(getData(SITE_ID)).doubts()).isEmpty();
    }
  }

  @Test
  void pruningKeepsTheLastSnapshotOfEarlierReleases() throws Exception {
    Path snapshots = getBackups(SITE_ID).resolve("snapshots");
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.startNodes();
      waitUntil(() -> Ledger.readContents(getData(SITE_ID)).reconciledAt() != null);
      federation.stopNode(SITE_ID);
      InProcessFederation.copyDirectory(getData(SITE_ID), directory.resolve("old-disk"));
      federation.startNode(SITE_ID);
      federation.resumeTraining();
      waitUntil(() -> !Ledger.readEntries(getData(SITE_ID)).isEmpty());
      federation.stopNode(SITE_ID);
    }
    runSuccessfully("backup", getNode(SITE_ID), getBackups(SITE_ID), "--keep=1");
    String completeName = DurableFiles.listNames(snapshots).getLast();
    DurableFiles.deleteRecursively(getData(SITE_ID));
    InProcessFederation.copyDirectory(directory.resolve("old-disk"), getData(SITE_ID));
    assertThat(Ledger.readEntries(getData(SITE_ID))).isEmpty();

    // The second run also prunes before its copy.
    for (int count = 0; count < 2; count++) {
      runSuccessfully("backup", getNode(SITE_ID), getBackups(SITE_ID), "--keep=1");
      assertThat(DurableFiles.listNames(snapshots)).contains(completeName).hasSize(2);
    }

    DurableFiles.deleteRecursively(getData(SITE_ID));
    var result = runCommand("restore", getNode(SITE_ID), getBackups(SITE_ID));
    assertThat(result.status()).as("%s", result).isZero();
    assertThat(result.out()).contains("nareva records import");
    assertThat(Ledger.readEntries(getData(SITE_ID))).isNotEmpty();
  }

  @Test
  void deletingAnUnreadableSnapshotEndsTheFailures() throws Exception {
    Path backups = getBackups(SITE_ID);
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.startNodes();
      runSuccessfully("backup", getNode(SITE_ID), backups);
      federation.resumeTraining();
      federation.awaitResult(1);
    }
    String name = DurableFiles.listNames(backups.resolve("snapshots")).getLast();
    for (String subdirectory : List.of("objects", "duplicates")) {
      for (String object : DurableFiles.listNames(backups.resolve(subdirectory))) {
        Files.writeString(backups.resolve(subdirectory).resolve(object), "damaged");
      }
    }

    CommandResult result = runCommand("backup", getNode(SITE_ID), backups, "--keep=1", "--verify");
    assertThat(result.status()).isOne();
    assertThat(result.err()).contains(name, "delete its file in snapshots/");
    Files.delete(backups.resolve("snapshots").resolve(name));
    runSuccessfully("backup", getNode(SITE_ID), backups, "--keep=1", "--verify");
  }

  private void assertSpendIsUnconfirmed() {
    assertThat(runCommand("ledger", getNode(SITE_ID), "--json").out())
        .contains("has not yet compared");
  }

  private String getRestoreError(String nodeId, String backupOwnerId) {
    return runCommand("restore", getNode(nodeId), getBackups(backupOwnerId)).err();
  }

  private Path getNode(String id) {
    return directory.resolve("federation/nodes").resolve(id);
  }

  private Path getData(String id) {
    return getNode(id).resolve("data");
  }

  private Path getBackups(String id) {
    return directory.resolve("backups").resolve(id);
  }
}
