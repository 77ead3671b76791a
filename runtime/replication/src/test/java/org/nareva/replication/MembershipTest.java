package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.nareva.replication.TestCluster.assertRemainsTrue;
import static org.nareva.replication.TestCluster.createContent;
import static org.nareva.replication.TestCluster.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.replication.TestCluster.Node;
import org.nareva.storage.BlobId;
import org.opentest4j.MultipleFailuresError;

class MembershipTest {
  /** Only a push or a change of the voters copies a payload. */
  private static final Duration NO_BACKGROUND_COPY = Duration.ofDays(1);

  @TempDir Path directory;

  private static void growToFive(TestCluster cluster) throws Exception {
    List<Node> added = List.of(cluster.addNode(), cluster.addNode());
    cluster.listReplicas(cluster.nodes);
    for (Node node : added) {
      node.start();
    }
    cluster.awaitVoters(cluster.nodes);
  }

  @Test
  void grownGroupOutlivesTwoOfItsThreeOldReplicas() throws Exception {
    try (var cluster = TestCluster.start(directory, 3, NO_BACKGROUND_COPY)) {
      BlobId payload = cluster.commitPayload(createContent(1, 700_000));
      growToFive(cluster);

      assertThat(cluster.nodes).allMatch(node -> node.getPayloads().contains(payload));
      cluster.nodes.subList(0, 2).forEach(Node::stop);
      var _ = cluster.commitPayload(createContent(2, 700_000));
    }
  }

  @Test
  void shrunkGroupHasEveryPayloadAndOutlivesOneMoreReplica() throws Exception {
    try (var cluster = TestCluster.start(directory, 5, NO_BACKGROUND_COPY)) {
      BlobId payload = cluster.commitPayload(createContent(1, 700_000));
      Node[] removed =
          cluster.nodes.stream()
              .filter(node -> node.getPayloads().contains(payload))
              .limit(2)
              .toArray(Node[]::new);
      List<Node> kept = cluster.getOthers(removed);
      cluster.listReplicas(kept);
      cluster.awaitVoters(kept);

      assertThat(kept).allMatch(node -> node.getPayloads().contains(payload));
      List.of(removed).forEach(Node::stop);
      cluster.awaitLeader().stop();
      var _ = cluster.commit("after");
    }
  }

  @Test
  void replicasThatNeverStartCostNoFaultTolerance() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      List<Node> old = List.copyOf(cluster.nodes);
      var _ = List.of(cluster.addNode(), cluster.addNode());
      cluster.listReplicas(cluster.nodes);
      old.forEach(Node::stop);
      old.get(0).start();
      old.get(1).start();

      var _ = cluster.commitPayload(createContent(1, 1000));
      assertThat(cluster.awaitLeader().group.getVoters().ids()).hasSize(3);
    }
  }

  /** The national tier needs the signatures of a majority of the listed replicas. */
  @Test
  void newReplicaReceivesTheLogWhileAVoterIsDown() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      Node failed = cluster.getOthers(cluster.awaitLeader()).getFirst();
      failed.stop();
      List<Node> added = List.of(cluster.addNode(), cluster.addNode());
      cluster.listReplicas(cluster.nodes);
      for (Node node : added) {
        node.start();
      }

      Node leader = cluster.commit("later");
      waitUntil(
          () ->
              added.stream()
                  .anyMatch(
                      node -> node.group.isReady() && node.state.getCommands().contains("later")));
      assertThat(leader.group.getVoters().ids()).hasSize(3);

      failed.start();
      cluster.awaitVoters(cluster.nodes);
    }
  }

  @Test
  void newReplicaJoinsWhileAnEarlierNewOneIsDown() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      Node absent = cluster.addNode();
      Node added = cluster.addNode();
      cluster.listReplicas(cluster.nodes);
      added.start();

      cluster.awaitVoters(cluster.getOthers(absent));
    }
  }

  @Test
  void newReplicaWaitsOutsideTheVotersWhileTheGroupHasNoLeader() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      List<Node> old = List.copyOf(cluster.nodes);
      Node leader = cluster.awaitLeader();
      Node added = cluster.addNode();
      // One follower cannot catch up, so the step stays open.
      Node blocked = cluster.getOthers(leader).getFirst();
      blocked.state.applyGate.acquire();
      var _ = cluster.commit("blocked");
      cluster.listReplicas(cluster.nodes);
      added.start();
      waitUntil(added.group::isReady);
      assertThat(added.group.hasAllPayloads()).isFalse();

      added.stop();
      added.start();
      added.awaitCommand("started");
      added.setIsolated(true);
      assertRemainsTrue(() -> !added.group.getTermination().isDone(), Duration.ofSeconds(8));
      assertThat(added.group.getVoters().ids()).hasSize(old.size());

      blocked.state.applyGate.release();
      added.setIsolated(false);
      cluster.awaitVoters(cluster.nodes);
    }
  }

  /**
   * Together they are a majority of the old voters, and the third old replica has missed commits.
   */
  @Test
  void twoDisksFromBeforeTheGrowthElectNoLeader() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      List<Node> old = List.copyOf(cluster.nodes);
      List<Node> rolledBack = old.subList(0, 2);
      for (Node node : rolledBack) {
        node.backUpDisk();
      }
      growToFive(cluster);
      old.get(2).stop();
      var _ = cluster.commit("confirmed");
      cluster.nodes.forEach(Node::stop);
      for (Node node : rolledBack) {
        node.rollBackDisk();
        node.listedIds = old.stream().map(each -> each.id).toList();
      }
      for (Node node : old) {
        node.start();
      }
      assertRemainsTrue(
          () -> old.stream().allMatch(node -> node.group.findLeaderId().isEmpty()),
          TestCluster.ELECTION_WINDOW);

      cluster.listReplicas(cluster.nodes);
      for (Node node : cluster.nodes.subList(3, 5)) {
        node.start();
      }
      for (Node node : cluster.nodes) {
        node.awaitCommand("confirmed");
      }
      assertThat(cluster.store.lossEpochs).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "a removed replica is cut off while it is still a voter",
      withExceptions = MultipleFailuresError.class)
  void shrinkingGroupOutlivesOneRemainingReplica() throws Exception {
    try (var cluster = TestCluster.start(directory, 5)) {
      List<Node> kept = cluster.nodes.subList(0, 3);
      kept.getLast().stop();
      cluster.listReplicas(kept);

      boolean isCommitted =
          Futures.startTask(() -> cluster.commit("later"))
              .handle((_, failure) -> failure == null)
              .completeOnTimeout(false, 15, TimeUnit.SECONDS)
              .get();

      assertSoftly(softly -> softly.assertThat(isCommitted).isTrue());
    }
  }

  @Test
  void allOldDisksFromBeforeTheGrowthLoseNoEntry() throws Exception {
    verifyRollbackAcrossGrowth(/* canFetchRoster= */ true);
  }

  @Test
  void allOldDisksThatCannotFetchTheRosterLoseNoEntry() throws Exception {
    verifyRollbackAcrossGrowth(/* canFetchRoster= */ false);
  }

  private void verifyRollbackAcrossGrowth(boolean canFetchRoster) throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      List<Node> old = List.copyOf(cluster.nodes);
      for (Node node : old) {
        node.backUpDisk();
      }
      growToFive(cluster);
      var _ = cluster.commit("confirmed");
      // The old replicas are a majority, so the commit alone puts the entry on no surviving disk.
      List<Node> added = cluster.nodes.subList(old.size(), cluster.nodes.size());
      waitUntil(
          () -> added.stream().anyMatch(node -> node.state.getCommands().contains("confirmed")));
      cluster.nodes.forEach(Node::stop);
      for (Node node : old) {
        node.rollBackDisk();
        node.publishedIds = Optional.of(node.listedIds);
        node.canFetchRoster = canFetchRoster;
        node.listedIds = old.stream().map(each -> each.id).toList();
      }
      for (Node node : cluster.nodes) {
        node.start();
      }
      if (!canFetchRoster) {
        waitUntil(() -> old.stream().allMatch(node -> node.group.findWaitCause().isPresent()));
        assertRemainsTrue(
            () -> old.stream().allMatch(node -> node.group.findLeaderId().isEmpty()),
            TestCluster.ELECTION_WINDOW);
        old.forEach(node -> node.canFetchRoster = true);
      }

      assertThat(cluster.commit("later").state.getCommands()).contains("confirmed");
    }
  }

  @Test
  void logWhoseVotersHaveLeftNamesThatCause() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      var _ = cluster.commit("backed up");
      cluster.nodes.forEach(Node::stop);
      List<Node> listed = List.of(cluster.nodes.getFirst(), cluster.addNode(), cluster.addNode());
      cluster.listReplicas(listed);
      for (Node node : listed) {
        node.start();
      }

      waitUntil(() -> listed.getFirst().group.findWaitCause().isPresent());
      assertThat(listed.getFirst().group.findWaitCause().orElseThrow())
          .contains("before a change of the replicas");

      listed.getFirst().stop();
      listed.getFirst().wipeDisk();
      listed.getFirst().start();
      waitUntil(() -> listed.stream().allMatch(node -> node.group.isReady()));
    }
  }

  @Test
  void noStepBeginsUntilEveryReplicaHasTheRoster() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      Node added = cluster.addNode();
      List<String> ids = cluster.nodes.stream().map(node -> node.id).toList();
      cluster.getOthers(cluster.getOthers(leader).getFirst()).forEach(node -> node.listedIds = ids);
      added.start();
      assertRemainsTrue(
          () -> leader.group.getVoters().ids().size() == 3, TestCluster.ELECTION_WINDOW);

      cluster.listReplicas(cluster.nodes);
      cluster.awaitVoters(cluster.nodes);
    }
  }

  @Test
  void noStepBeginsWithoutTheWatermarkStore() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.store.isAvailable = false;
      Node added = cluster.addNode();
      cluster.listReplicas(cluster.nodes);
      added.start();
      assertRemainsTrue(
          () -> cluster.nodes.getFirst().group.getVoters().ids().size() == 3,
          TestCluster.ELECTION_WINDOW);

      cluster.store.isAvailable = true;
      cluster.awaitVoters(cluster.nodes);
    }
  }
}
