package org.nareva.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.replication.TestCluster.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.replication.TestCluster.Node;
import org.nareva.storage.BlobId;

class ReplicaGroupTest {
  @TempDir Path directory;

  @Test
  void singleReplicaCommitsAndRecoversAfterRestart() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      byte[] content = TestCluster.createContent(1, 100_000);
      BlobId id = cluster.commitPayload(content);
      Node node = cluster.awaitLeader();
      assertThat(node.propose("third").get()).asString(UTF_8).isEqualTo("3");
      List<String> expected = node.state.getCommands();
      node.stop();
      assertThat(node.group.getTermination()).isCompleted();

      node.start();
      cluster.awaitLeader().group.awaitLinearizable().get();
      assertThat(node.state.getCommands()).isEqualTo(expected);
      assertThat(node.getPayloads().getVerified(id)).hasBinaryContent(content);
    }
  }

  @Test
  void followersReadEveryEarlierCommitAndRefuseProposals() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      for (int index = 0; index < 20; index++) {
        Node follower = cluster.getOthers(cluster.commit("command-" + index)).get(index % 2);
        follower.group.awaitLinearizable().get();
        assertThat(follower.state.getCommands()).contains("command-" + index);
        assertThatThrownBy(follower.propose("refused")::get)
            .hasCauseInstanceOf(NotLeaderException.class);
      }
    }
  }

  @Test
  void fiveReplicasSurviveTwoStoppedLeaders() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 5)) {
      byte[] content = TestCluster.createContent(2, 3_000_000);
      BlobId id = cluster.commitPayload(content);
      cluster.commit("first").stop();
      cluster.commit("second").stop();
      Node leader = cluster.commit("third");
      assertThat(leader.state.getCommands()).containsSubsequence("first", "second", "third");
      assertThat(leader.getPayloads().getVerified(id)).hasBinaryContent(content);
    }
  }

  @Test
  void isolatedLeaderAnswersNoReadAndLosesItsUncommittedEntry() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node oldLeader = cluster.awaitLeader();
      // Ratis would answer the next read at the same commit index without asking anybody.
      oldLeader.group.awaitLinearizable().get();
      oldLeader.setIsolated(true);
      CompletableFuture<?> read = oldLeader.group.awaitLinearizable();
      CompletableFuture<?> write = oldLeader.propose("uncommitted");
      assertThatThrownBy(read::get).hasCauseInstanceOf(NotLeaderException.class);
      assertThatThrownBy(write::get).hasCauseInstanceOf(NotLeaderException.class);
      waitUntil(() -> !oldLeader.group.isLeader());

      cluster.commit("committed");
      oldLeader.setIsolated(false);
      oldLeader.awaitCommand("committed");
      assertThat(oldLeader.state.getCommands()).doesNotContain("uncommitted");
    }
  }
}
