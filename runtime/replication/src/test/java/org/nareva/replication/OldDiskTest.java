package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.replication.TestCluster.waitUntil;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.replication.TestCluster.Node;
import org.nareva.storage.BlobId;

/** Schedules in which Ratis without the fence loses a committed entry or a follower. */
class OldDiskTest {
  @TempDir Path directory;

  /** Commits "saved" on the leader and {@code witness} alone, and stops all three replicas. */
  private static Node commitWithoutThirdReplica(TestCluster cluster, Node witness, Node third)
      throws Exception {
    third.stop();
    cluster.commit("saved");
    witness.awaitCommand("saved");
    Node holder = cluster.getOthers(witness, third).getFirst();
    holder.awaitCommand("saved");
    cluster.nodes.forEach(Node::stop);
    return holder;
  }

  @Test
  void rolledBackReplicaElectsNobodyWhileOnlyOtherCopyIsDown() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.nodes.getFirst().backUpDisk();
      Node witness = cluster.nodes.getFirst();
      Node third = cluster.nodes.getLast();
      third.setIsolated(true);
      waitUntil(() -> !third.group.isLeader());
      cluster.commit("saved");
      Node holder = cluster.nodes.get(1);
      holder.awaitCommand("saved");
      holder.stop();
      witness.rollBackDisk();
      witness.start();
      // A delayed append would give the third replica a copy, and so allow a restart.
      cluster.getOthers(third).forEach(node -> node.links.get(third.id).discardHeldBytes());
      third.setIsolated(false);

      TestCluster.assertRemainsTrue(
          () -> cluster.findLeader().isEmpty(), TestCluster.ELECTION_WINDOW);
      assertThat(witness.group.isReady()).isFalse();
      holder.start();
      for (Node node : cluster.nodes) {
        node.awaitCommand("saved");
      }
    }
  }

  @Test
  void markedReplicaRefusesCandidateBehindItsMark() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node witness = cluster.nodes.getFirst();
      Node third = cluster.nodes.getLast();
      witness.backUpDisk();
      Node holder = commitWithoutThirdReplica(cluster, witness, third);
      witness.rollBackDisk();
      // The holder answers probes, but cannot send a vote request or an entry.
      holder.links.values().forEach(link -> link.setCut(true));
      for (Node node : cluster.nodes) {
        node.start();
      }

      TestCluster.assertRemainsTrue(
          () -> !witness.state.getCommands().contains("saved") && cluster.findLeader().isEmpty(),
          TestCluster.ELECTION_WINDOW);
      holder.links.values().forEach(link -> link.setCut(false));
      cluster.commit("later");
      for (Node node : cluster.nodes) {
        node.awaitCommand("later");
        assertThat(node.state.getCommands()).containsSubsequence("saved", "later");
      }
    }
  }

  @Test
  void startingMajorityWaitsForOnlyCopyOfConfirmedEntry() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node witness = cluster.nodes.getFirst();
      Node third = cluster.nodes.getLast();
      witness.backUpDisk();
      Node holder = commitWithoutThirdReplica(cluster, witness, third);
      witness.rollBackDisk();
      witness.start();
      third.start();

      TestCluster.assertRemainsTrue(
          () -> cluster.findLeader().isEmpty(), TestCluster.ELECTION_WINDOW);
      holder.start();
      assertThat(cluster.commit("later").state.getCommands()).contains("saved");
      assertThat(cluster.store.lossEpochs).isEmpty();
    }
  }

  /** The negative control of the previous test. */
  @Test
  void outdatedWatermarkLosesEntryWhoseOnlyCopyIsDown() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.store.bug = TestWatermarkStore.PlantedBug.KEEPS_FIRST_WATERMARK;
      Node witness = cluster.nodes.getFirst();
      Node third = cluster.nodes.getLast();
      witness.backUpDisk();
      Node holder = commitWithoutThirdReplica(cluster, witness, third);
      witness.rollBackDisk();
      witness.start();
      third.start();

      assertThat(cluster.commit("later").state.getCommands()).doesNotContain("saved");
      holder.start();
      waitUntil(() -> holder.group.findRefusal().isPresent() || holder.group.isReady());
      assertThat(holder.group.findRefusal().orElseThrow()).contains(holder.id, "another history");
    }
  }

  @Test
  void rolledBackFollowerCatchesUpUnderIdleLeaderWithHigherMatchIndex() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node follower = cluster.getOthers(cluster.awaitLeader()).getFirst();
      follower.backUpDisk();
      BlobId id = cluster.commitPayload(TestCluster.createContent(1, 1_000_000));
      follower.awaitCommand(TestState.formatCommand("use", id));
      follower.rollBackDisk();
      follower.start();
      waitUntil(follower.group::isReady);
      assertThat(follower.state.getCommands()).contains(TestState.formatCommand("use", id));
      assertThat(follower.getPayloads().contains(id)).isTrue();
    }
  }

  @Test
  void survivesWipingEachReplicaInTurn() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      byte[] content = TestCluster.createContent(2, 1_000_000);
      BlobId id = cluster.commitPayload(content);
      for (Node node : cluster.nodes) {
        node.wipeDisk();
        node.start();
        waitUntil(node.group::isReady);
        assertThat(node.getPayloadFile(id)).hasBinaryContent(content);
      }
    }
  }

  @Test
  void oneDeadReplicaOfFiveDoesNotKeepWipedReplicaOut() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 5)) {
      List<Node> followers = cluster.getOthers(cluster.commit("saved"));
      followers.get(0).stop();
      Node wiped = followers.get(1);
      wiped.wipeDisk();
      wiped.start();
      waitUntil(wiped.group::isReady);
      assertThat(wiped.state.getCommands()).contains("saved");

      followers.get(2).stop();
      cluster.commit("needs-the-wiped-replica");
    }
  }

  @Test
  void threeOfFourPeersDoNotAdmitWipedReplicaWithoutStore() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 5)) {
      Node leader = cluster.awaitLeader();
      List<Node> followers = cluster.getOthers(leader);
      Node wiped = followers.get(0);
      Node partner = followers.get(1);
      // The leader, one partner and the replica to be wiped are the only copies of "saved".
      followers.subList(2, 4).forEach(node -> node.setIsolated(true));
      leader.propose("saved").get();
      leader.setIsolated(true);
      cluster.store.isAvailable = false;
      partner.stop();
      wiped.wipeDisk();
      partner.start();
      wiped.start();
      for (Node first : followers) {
        cluster
            .getOthers(leader, first)
            .forEach(second -> TestCluster.setCut(first, second, false));
      }

      TestCluster.assertRemainsTrue(
          () -> !wiped.group.isReady() && cluster.findLeader(leader).isEmpty(),
          TestCluster.ELECTION_WINDOW);
      cluster.store.isAvailable = true;
      cluster.awaitLeader(leader);
      leader.setIsolated(false);
      cluster.commit("later");
      wiped.awaitCommand("later");
      assertThat(wiped.state.getCommands()).contains("saved");
    }
  }

  @Test
  void markOnLostUncommittedEntryIsReplaced() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      cluster.getOthers(leader).forEach(Node::stop);
      assertThatThrownBy(leader.propose("uncommitted")::get)
          .hasCauseInstanceOf(NotLeaderException.class);
      leader.links.values().forEach(link -> link.setCut(true));
      cluster.store.isAvailable = false;
      for (Node node : cluster.getOthers(leader)) {
        node.start();
      }
      TestCluster.assertRemainsTrue(
          () -> cluster.findLeader().isEmpty(), TestCluster.ELECTION_WINDOW);

      leader.wipeDisk();
      leader.setIsolated(false);
      leader.start();
      cluster.awaitLeader();
      cluster.store.isAvailable = true;
      assertThat(cluster.commit("later").state.getCommands())
          .contains("started")
          .doesNotContain("uncommitted");
    }
  }
}
