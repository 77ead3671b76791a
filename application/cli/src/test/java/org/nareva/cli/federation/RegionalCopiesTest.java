package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.common.collect.Lists;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.client.Blobs;
import org.nareva.config.Member;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.storage.DurableFiles;

/** Two regions store each served version, whichever regions fail or leave. */
class RegionalCopiesTest {
  private static final String NATIONAL_ID = "national-0";

  @TempDir Path directory;
  private InProcessFederation federation;
  private final List<BlobRef> publishedFiles = new ArrayList<>();

  @AfterEach
  void stopFederation() {
    federation.close();
  }

  @Test
  void nextLeaderHasAnyRegionMakeTheSecondCopy() throws Exception {
    startFederation();
    federation.stopNode("region-1-replica-0");
    federation.stopNode("region-2-replica-0");
    publishModels(3);
    waitUntil(
        () -> runCommand("status", federation.directory.path()).out(),
        out -> out.matches("(?s).*Too few regions store the files of .*1, 2, 3\\..*"));

    federation.stopNode(NATIONAL_ID);
    federation.startNode("region-2-replica-0");
    federation.startNode(NATIONAL_ID);

    awaitTwoCopies("region-0", "region-2");
    federation.awaitLeaderStatus(status -> status.getUndercopiedVersionsCount() == 0);
  }

  @Test
  void copiesOfAnEmptiedOrRemovedRegionAreReplacedWithoutANewVersion() throws Exception {
    startFederation();
    publishModels(6);
    awaitTwoCopies("region-0", "region-1", "region-2");

    federation.stopNode("region-0-replica-0");
    federation.deleteData(List.of("region-0-replica-0"));
    federation.startNode("region-0-replica-0");
    awaitTwoCopies("region-0", "region-1", "region-2");

    NationalRestoreTest.publishChanges(federation, directory, "--remove-region", "region-1");
    federation.stopNode("region-1-replica-0");
    awaitTwoCopies("region-0", "region-2");
  }

  @Test
  void emptiedRegionsCopiesAreReplacedWhileAnotherRegionIsDown() throws Exception {
    startFederation();
    federation.stopNode("region-0-replica-0");
    federation.stopNode("region-1-replica-0");
    publishModels(6);
    federation.awaitLeaderStatus(status -> status.getUndercopiedVersionsList().contains(6L));
    federation.startNode("region-1-replica-0");
    federation.awaitLeaderStatus(status -> status.getUndercopiedVersionsCount() == 0);

    federation.stopNode("region-1-replica-0");
    federation.deleteData(List.of("region-1-replica-0"));
    federation.startNode("region-1-replica-0");

    awaitTwoCopies("region-1", "region-2");
  }

  @Test
  void newLeaderCountsNoSilentRegionAsACopy() throws Exception {
    startFederation();
    federation.stopNode("region-0-replica-0");
    federation.stopNode("region-1-replica-0");
    publishModels(6);
    federation.awaitLeaderStatus(status -> status.getUndercopiedVersionsList().contains(6L));
    federation.startNode("region-1-replica-0");
    federation.awaitLeaderStatus(status -> status.getUndercopiedVersionsCount() == 0);
    // This commit follows the one that counts the six versions as copied.
    publishModels(1);

    federation.stopNode(NATIONAL_ID);
    federation.stopNode("region-1-replica-0");
    federation.deleteData(List.of("region-1-replica-0"));
    federation.startNode("region-1-replica-0");
    federation.startNode(NATIONAL_ID);

    awaitTwoCopies("region-1", "region-2");
  }

  @Test
  void nationalReplicaIsReadyOnlyWithTheRecoveredFiles() throws Exception {
    federation = new InProcessFederation(directory, List.of(8), 3, 1);
    startServers();
    publishModels(20);
    List<String> ids = List.of(NATIONAL_ID, "national-1", "national-2");
    for (String id : ids) {
      federation.stopNode(id);
    }
    federation.deleteData(ids);
    for (String id : ids) {
      federation.startNode(id);
    }

    Set<String> unreadyIds = new HashSet<>(ids);
    waitUntil(
        () -> {
          for (String id : List.copyOf(unreadyIds)) {
            if (federation.getAggregator(id).getStatus().getReady()) {
              assertThat(
                      DurableFiles.listNames(
                          federation.getStartedConfig(id).getDataDirectory().resolve("payloads")))
                  .containsAll(
                      Lists.transform(publishedFiles, file -> Blobs.toId(file).toFileName()));
              unreadyIds.remove(id);
            }
          }
          return unreadyIds.isEmpty();
        });
  }

  @Test
  void fileThatNoNodeHasKeepsNoRestartedReplicaUnready() throws Exception {
    federation = new InProcessFederation(directory, List.of(8), 3, 1);
    String lostName =
        Blobs.toId(FileFaultScenario.trainVersion(federation).getKeySum()).toFileName();
    List<String> ids = List.of(NATIONAL_ID, "national-1", "national-2");
    for (String id : ids) {
      federation.stopNode(id);
    }
    federation.deleteData(ids);
    for (String id : ids) {
      federation.startNode(id);
    }
    for (String id : ids) {
      waitUntil(() -> federation.getAggregator(id).getStatus().getReady());
    }
    String followerId =
        ids.stream()
            .filter(id -> !federation.getAggregator(id).getStatus().getLeader())
            .findFirst()
            .orElseThrow();

    List<String> stoppedIds =
        List.of("region-0-replica-0", "region-0-replica-1", "region-0-replica-2", followerId);
    for (String id : stoppedIds) {
      federation.stopNode(id);
    }
    List<Path> copies =
        Lists.transform(
            Stream.concat(stoppedIds.stream(), ids.stream()).toList(),
            id -> federation.getStartedConfig(id).getDataDirectory().resolve("payloads", lostName));
    waitUntil(
        () -> {
          int deletedCount = 0; // A running replica may refetch its copy between two deletions.
          for (Path copy : copies) {
            deletedCount += Files.deleteIfExists(copy) ? 1 : 0;
          }
          return deletedCount == 0;
        });
    for (String id : stoppedIds) {
      federation.startNode(id);
    }
    waitUntil(() -> federation.getAggregator(followerId).getStatus().getReady());
    assertThat(copies).noneMatch(Files::exists);
    waitUntil(() -> federation.getLatestVersion().getLostVersionsList().equals(List.of(1L)));
  }

  private void startFederation() throws Exception {
    federation = new InProcessFederation(directory, List.of(8, 8, 8), 1, 1);
    startServers();
  }

  private void startServers() throws Exception {
    federation.startNodes(
        federation.roster.getSites().stream().map(Member::id).toArray(String[]::new));
    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  private void publishModels(int count) throws Exception {
    for (int weight = 1; weight <= count; weight++) {
      Path file = NationalRestoreTest.writeModel(directory, InProcessFederation.DIMENSION, weight);
      runSuccessfully("model", "publish", federation.directory.path(), file, "--timeout=120");
      publishedFiles.add(federation.getLatestVersion().getWeights());
    }
  }

  private void awaitTwoCopies(String... regionIds) throws Exception {
    waitUntil(
        () -> {
          List<BlobRef> copies = new ArrayList<>();
          for (String id : regionIds) {
            copies.addAll(federation.findCopiedFiles(id, publishedFiles));
          }
          return publishedFiles.stream().map(file -> Collections.frequency(copies, file)).toList();
        },
        copyCounts -> copyCounts.stream().allMatch(count -> count >= 2));
  }
}
