package org.nareva.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.replication.TestCluster.ELECTION_WINDOW;
import static org.nareva.replication.TestCluster.assertRemainsTrue;
import static org.nareva.replication.TestCluster.waitUntil;
import static org.nareva.replication.Watermarks.TERMS_PER_EPOCH;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.replication.TestCluster.Node;
import org.nareva.replication.TestWatermarkStore.PlantedBug;
import org.nareva.replication.WatermarkStore.Register;
import org.nareva.storage.BlobId;

/** A majority runs, at least one of its replicas has just started, and the others are absent. */
class MajorityRestartTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void majorityRestartsTogetherAndAbsentReplicasRejoin(int size) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, size)) {
      byte[] content = TestCluster.createContent(1, 100_000);
      BlobId id = cluster.commitPayload(content);
      cluster.nodes.forEach(Node::stop);

      for (Node node : cluster.nodes) {
        node.start();
        if (cluster.nodes.indexOf(node) == size / 2) {
          assertThat(cluster.commit("later").getPayloads().getVerified(id))
              .hasBinaryContent(content);
        }
      }

      for (Node node : cluster.nodes) {
        node.awaitCommand("later");
        node.awaitCatchUp();
      }
      assertThat(cluster.store.lossEpochs).isEmpty();
    }
  }

  @Test
  void eachSurvivorRestartsInTurnEvenWithEmptyDisk() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node absent = cluster.nodes.getLast();
      absent.stop();
      cluster.commit("saved");
      for (Node node : cluster.getOthers(absent)) {
        node.wipeDisk();
        node.start();

        cluster.commit("after-" + node.id);
        node.awaitCommand("after-" + node.id);
        node.awaitCatchUp();
        assertThat(node.state.getCommands()).contains("saved");
      }
    }
  }

  @Test
  void followerRestartsBesideLeaderWithoutQuorum() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      cluster.getOthers(leader).getFirst().stop();
      cluster.commit("saved");
      Node restarted = cluster.getOthers(leader).getLast();
      restarted.stop();
      restarted.start();

      restarted.awaitCatchUp();
      assertThat(cluster.commit("later").state.getCommands()).contains("saved");
    }
  }

  @Test
  void majorityWaitsWhileWatermarkIsUnknown() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.nodes.forEach(Node::stop);
      cluster.store.clear();
      cluster.nodes.get(0).start();
      cluster.nodes.get(1).start();

      assertRemainsTrue(() -> cluster.findLeader().isEmpty(), ELECTION_WINDOW);
      cluster.nodes.get(2).start();
      assertThat(cluster.commit("later").state.getCommands()).contains("started");
    }
  }

  @Test
  void idleLeaderReplacesALostWatermark() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.awaitLeader().group.getWatermarks().awaitStored();
      cluster.store.clear();
      waitUntil(cluster.store::hasWatermark);

      cluster.nodes.forEach(Node::stop);
      cluster.nodes.get(0).start();
      cluster.nodes.get(1).start();
      assertThat(cluster.commit("later").state.getCommands()).contains("started");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "ACCEPTS_ENDED_TERM"})
  void isolatedLeaderConfirmsDroppedEntryOnlyWithPlantedBug(PlantedBug bug) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.store.bug = bug;
      Node leader = cluster.awaitLeader();
      Node rolledBack = cluster.getOthers(leader).getFirst();
      Node lagging = cluster.getOthers(leader).getLast();
      rolledBack.backUpDisk();
      cluster.commit("saved");
      lagging.awaitCommand("saved");
      lagging.setIsolated(true);
      // The leader commits an entry, and its watermark is delayed on the way to the store.
      var isSent = new CountDownLatch(1);
      var mayArrive = new CountDownLatch(1);
      WatermarkStore delayedStore =
          request -> {
            isSent.countDown();
            mayArrive.await();
            return cluster.store.update(request);
          };
      leader.group.getWatermarks().setStore(delayedStore);
      leader.group.propose("dropped".getBytes(UTF_8), List.of()).get();
      CompletableFuture<Boolean> confirmation =
          Futures.startTask(
              () -> {
                leader.group.getWatermarks().awaitStored();
                return true;
              });
      isSent.await();
      rolledBack.rollBackDisk();
      // The leader must never reach the lagging replica, or it would replicate the entry.
      leader.setIsolated(true);
      TestCluster.setCut(lagging, rolledBack, false);
      rolledBack.start();
      cluster.awaitLeader(leader).propose("later").get();

      mayArrive.countDown();
      assertThat(confirmation.exceptionally(_ -> false).get()).isEqualTo(bug != PlantedBug.NONE);
      leader.setIsolated(false);
      assertThatThrownBy(leader.group.getTermination()::get).hasMessageContaining("lacks an entry");
      leader.stop();
      leader.start();
      waitUntil(() -> leader.group.findRefusal().isPresent());
      assertThat(cluster.commit("last").state.getCommands())
          .containsSubsequence("saved", "later", "last")
          .doesNotContain("dropped");
    }
  }

  @Test
  void leaderEntersNewEpochAfterAbandonedClaim() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.store.update(new Register(5 * TERMS_PER_EPOCH, 1, null));

      assertThat(cluster.commit("later").group.getTerm()).isGreaterThan(6 * TERMS_PER_EPOCH);
      assertThat(cluster.store.lossEpochs).isEmpty();
    }
  }

  @Test
  void groupReportsLossOnceAllReplicasLackWatermark() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      for (Node node : cluster.nodes) {
        node.backUpDisk();
      }
      long epoch = cluster.commit("lost").group.getTerm() / TERMS_PER_EPOCH;
      for (Node node : cluster.nodes) {
        node.rollBackDisk();
      }
      for (Node node : cluster.nodes) {
        node.start();
      }

      assertThat(cluster.commit("later").state.getCommands()).doesNotContain("lost");
      assertThat(cluster.store.lossEpochs).isNotEmpty().allMatch(reported -> reported > epoch);
    }
  }
}
