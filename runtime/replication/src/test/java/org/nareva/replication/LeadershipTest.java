package org.nareva.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.replication.TestCluster.assertRemainsTrue;
import static org.nareva.replication.TestCluster.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.replication.TestCluster.Node;

class LeadershipTest {
  @TempDir Path directory;

  @Test
  void leadershipGoesToTheNamedPeerAndEveryReplicaIsTold() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      for (Node target : cluster.nodes) {
        cluster.awaitLeader().group.transferLeadership(target.id);

        waitUntil(target.group::isLeader);
        long term = target.group.getTerm();
        for (Node node : cluster.nodes) {
          waitUntil(() -> node.reportedLeadership.equals(List.of(term, node.equals(target))));
        }
        assertThat(cluster.commit("after " + target.id)).isSameAs(target);
      }
    }
  }

  @Test
  void termEndsEvenIfItsTransferFails() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      long term = leader.group.getTerm();
      Node target = cluster.getOthers(leader).getFirst();
      target.setIsolated(true);
      leader.group.transferLeadership(target.id);
      waitUntil(() -> leader.group.getTerm() > term);
      cluster.commit("later");
    }
  }

  /** The old leader must not stand too, which would split the vote. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void thirdReplicaWinsNextTermAfterTransferToIsolatedPeer(int targetIndex) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      long term = leader.group.getTerm();
      Node target = cluster.getOthers(leader).get(targetIndex);
      Node third = cluster.getOthers(leader, target).getFirst();
      target.setIsolated(true);

      leader.group.transferLeadership(target.id);

      waitUntil(() -> leader.group.getTerm() > term);
      assertThat(cluster.awaitLeader()).isSameAs(third);
      assertThat(third.group.getTerm()).isEqualTo(term + 1);
    }
  }

  @Test
  void idleGroupSendsFewHeartbeatsAndStillReplacesASilentLeader() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      long term = leader.group.getTerm();
      Queue<byte[]> attachments = cluster.getOthers(leader).getFirst().state.attachments;
      cluster.nodes.forEach(node -> node.state.isIdle = true);
      assertRemainsTrue(leader.group::isLeader, Duration.ofMillis(2500));

      attachments.clear();
      long startNanos = System.nanoTime();
      waitUntil(() -> attachments.size() >= 3);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(2));
      assertThat(attachments.element()).asString(UTF_8).isEqualTo(leader.id);
      assertThat(leader.group.getTerm()).isEqualTo(term);

      leader.setIsolated(true);
      cluster.awaitLeader(leader).propose("later").get();
      waitUntil(() -> leader.reportedLeadership.equals(List.of(term, false)));
    }
  }
}
