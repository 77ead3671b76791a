package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.replication.TestCluster.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.replication.TestCluster.Node;
import org.nareva.storage.BlobId;

/** A disk returns after its group was rebuilt or restored without it. */
class ForeignDiskTest {
  @TempDir Path directory;

  @Test
  void diskFromBeforeRebuildIsRefusedAndItsFilesStayReadable() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node returned = cluster.nodes.getFirst();
      for (int count = 0; count < 2; count++) {
        restartNode(cluster.awaitLeader());
      }
      byte[] content = TestCluster.createContent(1, 1000);
      BlobId id = cluster.commitPayload(content);
      waitUntil(() -> returned.getPayloads().contains(id));
      returned.backUpDisk();
      wipeDisks(cluster);
      startHistory(cluster, "rebuilt");

      returned.rollBackDisk();
      startRefusedNode(returned);

      assertThat(cluster.commit("beside").getPayloads().getVerified(id)).hasBinaryContent(content);
      restartNode(cluster.awaitLeader());
      cluster.nodes.forEach(Node::stop);
      for (Node node : cluster.getOthers(returned)) {
        node.start();
      }
      startRefusedNode(returned);
      assertThat(cluster.commit("later").state.getCommands()).contains("rebuilt", "beside");
      assertThat(returned.getPayloadFile(id)).hasBinaryContent(content);
    }
  }

  @Test
  void diskFromEarlierRestoreOfSameBackupIsRefused() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node restored = cluster.nodes.getFirst();
      Node returned = cluster.nodes.getLast();
      restored.backUpDisk();
      wipeDisks(cluster);
      restored.rollBackDisk();
      startHistory(cluster, "first");
      returned.backUpDisk();
      wipeDisks(cluster);
      restored.rollBackDisk();
      startHistory(cluster, "second");

      // The backup is a prefix of both histories.
      restored.rollBackDisk();
      restored.start();
      restored.awaitCatchUp();
      returned.rollBackDisk();
      startRefusedNode(returned);

      assertThat(cluster.commit("later").state.getCommands())
          .contains("second")
          .doesNotContain("first");
    }
  }

  @Test
  void diskWithOneCommitAfterBackupIsRefused() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node returned = cluster.awaitLeader();
      Node restored = cluster.getOthers(returned).getFirst();
      restored.backUpDisk();
      byte[] content = TestCluster.createContent(1, 1000);
      BlobId id = cluster.commitPayload(content);
      returned.awaitCommand(TestState.formatCommand("use", id));
      waitUntil(() -> returned.getPayloads().contains(id));
      cluster.nodes.forEach(Node::stop);
      Path oldDisk = Files.move(returned.getDirectory(), directory.resolve("old"));
      wipeDisks(cluster);
      restored.rollBackDisk();
      startHistory(cluster, "restored");

      returned.wipeDisk();
      Files.move(oldDisk, returned.getDirectory());
      startRefusedNode(returned);

      assertThat(cluster.commit("later").getPayloads().getVerified(id)).hasBinaryContent(content);
    }
  }

  /** With peers, release 0.4.0 wrote no {@code commit-index}. */
  @Test
  void lossIsReportedBeforeDiskWithoutCommitIndexIsOverwritten() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node returned;
      Node restored;
      long term;
      // An election would add an entry that names the commit, or that the backup lacks.
      do {
        returned = cluster.awaitLeader();
        term = returned.group.getTerm();
        restored = cluster.getOthers(returned).getFirst();
        cluster.commit("first-" + term);
        restored.awaitCommand("first-" + term);
        restored.backUpDisk();
        cluster.commit("saved");
      } while (returned.group.getTerm() != term);
      cluster.getOthers(returned).forEach(Node::stop);
      returned.stop();
      Path oldDisk = Files.move(returned.getDirectory(), directory.resolve("old"));
      Files.delete(oldDisk.resolve("commit-index"));
      wipeDisks(cluster);
      restored.rollBackDisk();
      startHistory(cluster, "restored");

      // So the application has recovered "saved" from outside, and the old entry is void.
      assertThat(cluster.store.lossEpochs).isNotEmpty();
      returned.wipeDisk();
      Files.move(oldDisk, returned.getDirectory());
      returned.start();
      ReplicaGroup group = returned.group;
      waitUntil(() -> group.findRefusal().isPresent() || group.isReady());

      Node leader = cluster.commit("later");
      if (group.isReady()) {
        returned.awaitCommand("later");
        assertThat(returned.state.getCommands()).isEqualTo(leader.state.getCommands());
      }
      assertThat(leader.state.getCommands()).contains("restored").doesNotContain("saved");
    }
  }

  @Test
  void groupWaitsWhileTwoHistoriesLackMajority() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node returned = cluster.nodes.getFirst();
      Node current = cluster.nodes.getLast();
      returned.stop();
      Path oldDisk = Files.move(returned.getDirectory(), directory.resolve("old"));
      wipeDisks(cluster);
      startHistory(cluster, "rebuilt");
      current.stop();
      for (Node node : cluster.getOthers(current)) {
        node.wipeDisk();
      }
      Files.move(oldDisk, returned.getDirectory());
      for (Node node : cluster.nodes) {
        node.start();
      }

      for (Node node : cluster.nodes) {
        assertThat(awaitRefusal(node)).contains(returned.id, current.id, "not from one history");
      }
      returned.wipeDisk();
      returned.start();
      assertThat(cluster.commit("later").state.getCommands()).contains("rebuilt");
    }
  }

  @Test
  void foreignDiskAndEmptyDiskDoNotReplaceAbsentReplica() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node returned = cluster.nodes.getFirst();
      Node current = cluster.nodes.getLast();
      returned.backUpDisk();
      wipeDisks(cluster);
      startHistory(cluster, "rebuilt");
      current.stop();
      for (Node node : cluster.getOthers(current)) {
        node.wipeDisk();
      }
      returned.rollBackDisk();
      for (Node node : cluster.getOthers(current)) {
        node.start();
      }

      TestCluster.assertRemainsTrue(
          () -> cluster.findLeader().isEmpty(), TestCluster.ELECTION_WINDOW);
      current.start();
      // With a mark, the foreign disk would count as the current history.
      assertThat(awaitRefusal(returned)).contains(returned.id);
    }
  }

  private static void wipeDisks(TestCluster cluster) throws Exception {
    for (Node node : cluster.nodes) {
      node.wipeDisk();
    }
  }

  private static void startHistory(TestCluster cluster, String command) throws Exception {
    for (Node node : cluster.nodes) {
      node.start();
    }
    cluster.commit(command);
    for (Node node : cluster.nodes) {
      node.awaitCommand(command);
      node.awaitCatchUp();
    }
  }

  private static void restartNode(Node node) throws Exception {
    node.stop();
    node.start();
    node.awaitCatchUp();
  }

  private static void startRefusedNode(Node node) throws Exception {
    node.start();
    assertThat(awaitRefusal(node)).contains(node.id, "another history");
  }

  private static String awaitRefusal(Node node) throws InterruptedException {
    waitUntil(() -> node.group.findRefusal().isPresent() || node.group.isReady());
    assertThat(node.group.isReady()).isFalse();
    return node.group.findRefusal().orElseThrow();
  }
}
