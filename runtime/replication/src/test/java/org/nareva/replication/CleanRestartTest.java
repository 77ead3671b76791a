package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.replication.TestCluster.Node;
import org.opentest4j.MultipleFailuresError;

/** One of three replicas is down, and another stops cleanly and starts again. */
class CleanRestartTest {
  @TempDir Path directory;

  @Test
  void eachSurvivorRestartsWithoutTheThirdReplica() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node absent = cluster.nodes.getLast();
      absent.stop();
      for (Node node : cluster.getOthers(absent)) {
        node.stop();
        // As the exit of its process does.
        Files.delete(TestLogs.findFiles(node.getDirectory(), "in_use\\.lock").getFirst());
        node.start();

        cluster.commit("after-" + node.id);
        node.awaitCommand("after-" + node.id);
      }
    }
  }

  @Test
  void survivorRestartsAgainBeforeItHasCaughtUp() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node holder = cluster.awaitLeader();
      Node restarted = cluster.getOthers(holder).getFirst();
      cluster.getOthers(holder).getLast().stop();
      // The holder answers calls, but cannot send the entry that a catch-up needs.
      holder.links.get(restarted.id).setCut(true);
      var _ = holder.propose("unconfirmed");
      for (int count = 0; count < 3; count++) {
        restarted.stop();
        restarted.start();
        assertThat(restarted.group.isReady()).isFalse();
      }
      holder.links.get(restarted.id).setCut(false);

      restarted.awaitCatchUp();
      cluster.commit("later");
    }
  }

  @Test
  void tokenOfEarlierStopDoesNotAdmitVolumeSnapshot() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      Node restarted = cluster.getOthers(leader).getFirst();
      Node holder = cluster.getOthers(leader).getLast();
      // The holder answers calls, but cannot become the leader.
      holder.links.values().forEach(link -> link.setCut(true));
      restarted.links.get(leader.id).setCut(true);
      restarted.stop();
      // The next start reaches the token's holder only through the leader.
      restarted.links.get(leader.id).setCut(false);
      restarted.links.get(holder.id).setCut(true);
      restarted.backUpDisk();
      holder.setIsolated(true);
      cluster.commit("saved");
      leader.stop();
      restarted.rollBackDisk();
      Files.delete(restarted.getDirectory().resolve(DataDirectory.INODE_FILE_NAME));
      holder.setIsolated(false);
      restarted.start();

      TestCluster.assertRemainsTrue(() -> !restarted.group.isReady(), TestCluster.ELECTION_WINDOW);
      leader.start();
      assertThat(cluster.commit("later").state.getCommands()).contains("saved");
    }
  }

  @Test
  @ExpectedToFail(
      value = "no running peer can confirm that either disk is current",
      withExceptions = MultipleFailuresError.class)
  void bothSurvivorsRestartTogetherWithoutTheThirdReplica() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.nodes.forEach(Node::stop);
      for (Node node : cluster.getOthers(cluster.nodes.getFirst())) {
        node.start();
      }

      Thread.sleep(TestCluster.ELECTION_WINDOW);

      assertSoftly(softly -> softly.assertThat(cluster.findLeader()).isPresent());
    }
  }
}
