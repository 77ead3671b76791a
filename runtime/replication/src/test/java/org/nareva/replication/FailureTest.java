package org.nareva.replication;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.replication.TestCluster.Node;
import org.nareva.replication.consensus.EntryFormat;
import org.nareva.replication.consensus.RaftSettings;
import org.nareva.storage.BlobId;

class FailureTest {
  @TempDir Path directory;

  @Test
  void failedLogWriteStopsAcknowledgementsAndTerminatesReplica() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.commit("saved");
      Node failing = cluster.getOthers(leader).getFirst();
      Node stopped = cluster.getOthers(leader).getLast();
      stopped.stop();
      Path log = TestLogs.findFiles(failing.getDirectory(), "current").getFirst();
      Files.move(log, directory.resolve("detached"));

      assertThatThrownBy(leader.propose("unconfirmed")::get)
          .hasCauseInstanceOf(NotLeaderException.class);
      assertThatThrownBy(failing.group.getTermination()::get).hasCauseInstanceOf(IOException.class);
      assertThat(failing.group.isReady()).isFalse();

      failing.stop();
      Files.move(directory.resolve("detached"), log);
      failing.start();
      stopped.start();
      failing.awaitCommand("saved");
      cluster.commit("later");
    }
  }

  @Test
  void failedPayloadWriteFailsTheDiskProbe() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      Node leader = cluster.awaitLeader();
      assertThat(leader.group.getHealthProbes().writeToDisk(1)).isTrue();
      Files.delete(leader.getDirectory().resolve("uploads"));

      assertThatThrownBy(() -> leader.getPayloads().put(output -> output.write(1)))
          .isInstanceOf(IOException.class);
      assertThat(leader.group.getHealthProbes().writeToDisk(1)).isFalse();
      assertThat(leader.group.getTermination()).isNotDone();
    }
  }

  @Test
  void diskProbeFailsOnlyWhileFreeSpaceIsInsufficient() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      HealthProbes probes = cluster.awaitLeader().group.getHealthProbes();

      assertThat(probes.writeToDisk(Long.MAX_VALUE)).isFalse();
      assertThat(probes.hasFailedProbe()).isTrue();
      assertThat(probes.writeToDisk(1)).isTrue();
      assertThat(probes.hasFailedProbe()).isFalse();
    }
  }

  @Test
  void groupOfOneCutsTornAppendButNoCommittedEntry() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      Node node = cluster.commit("saved");
      node.stop();
      TestLogs.appendEntries(node.getDirectory(), EntryFormat.encode(new byte[5000], -1), 1);
      zeroLogTail(node);

      node.start();

      assertThat(cluster.commit("later").state.getCommands()).endsWith("saved", "later");
      node.stop();
      zeroLogTail(node);
      assertThatThrownBy(node::start).hasMessageContaining("no other replica");
    }
  }

  @Test
  void groupOfOneRefusesLogThatIsZeroedFromAnEntryBoundary() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      Node node = cluster.commit("saved");
      node.stop();
      Path segment = TestLogs.zeroEntriesAfterFirst(node.getDirectory());
      byte[] content = Files.readAllBytes(segment);

      assertThatThrownBy(node::start).hasMessageContaining("committed entry 1 ");
      assertThat(segment).hasBinaryContent(content);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log_inprogress_.*", "log_0-.*", "log_.*"})
  void groupOfOneRefusesLogWithDeletedSegment(String namePattern) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      Node node = cluster.awaitLeader();
      node.stop();
      node.start(); // A new term closes the first segment.
      cluster.commit("saved").stop();
      for (Path segment : TestLogs.findFiles(node.getDirectory(), namePattern)) {
        Files.delete(segment);
      }

      assertThatThrownBy(node::start).hasMessageContaining("no other replica");
    }
  }

  /** Each size is a state of the new segment before its first fsync; -1 is no file. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 4096})
  void groupOfOneStartsAfterPowerLossDuringSegmentRoll(int zeroCount) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      Node node = cluster.commit("saved");
      long lastIndex = node.group.getAppliedIndex();
      node.stop();
      Path segment = TestLogs.findOpenSegment(node.getDirectory());
      Files.move(segment, segment.resolveSibling("log_0-" + lastIndex));
      if (zeroCount >= 0) {
        Files.write(
            segment.resolveSibling("log_inprogress_" + (lastIndex + 1)), new byte[zeroCount]);
      }

      node.start();

      assertThat(cluster.commit("later").state.getCommands()).endsWith("saved", "later");
    }
  }

  private static void zeroLogTail(Node node) throws IOException {
    try (FileChannel segment =
        FileChannel.open(TestLogs.findOpenSegment(node.getDirectory()), WRITE)) {
      segment.write(ByteBuffer.allocate(4096), segment.size() - 30);
    }
  }

  @Test
  void tornLogEntryIsCutOffAndFetchedAgain() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node follower = cluster.getOthers(cluster.commit("saved")).getFirst();
      follower.awaitCommand("saved");
      follower.stop();
      zeroLogTail(follower);
      follower.start();
      cluster.commit("later");
      follower.awaitCommand("later");
      assertThat(follower.state.getCommands()).contains("saved");
    }
  }

  @Test
  void groupRestartsAfterFullDisksEmptiedEveryReplicasMetadata() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.commit("saved");
      for (Node node : cluster.nodes) {
        node.awaitCommand("saved");
      }
      for (Node node : cluster.nodes) {
        node.stop();
        Path segment = TestLogs.findOpenSegment(node.getDirectory());
        for (String extension : new String[] {"", ".conf", ".bootstrap"}) {
          Files.write(segment.resolveSibling("raft-meta" + extension), new byte[0]);
        }
      }
      for (Node node : cluster.nodes) {
        node.start();
      }
      cluster.commit("later");
      for (Node node : cluster.nodes) {
        node.awaitCommand("later");
        assertThat(node.state.getCommands()).contains("saved");
      }
    }
  }

  @Test
  void exceptionInApplyTerminatesReplica() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      Node node = cluster.awaitLeader();
      assertThatThrownBy(node.propose("x".repeat(RaftSettings.MAX_ENTRY_SIZE))::get)
          .hasMessageContaining("exceeds the limit");
      cluster.commit("x".repeat(RaftSettings.MAX_ENTRY_SIZE - 2048));
      CompletableFuture<byte[]> proposal = node.propose("fail");
      assertThatThrownBy(node.group.getTermination()::get).hasRootCauseMessage("planted failure");
      assertThatThrownBy(proposal::get).hasCauseInstanceOf(NotLeaderException.class);
    }
  }

  @Test
  void refusesDirectoryInUseOrOfAnotherReplica() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      Node node = cluster.nodes.getFirst();
      node.start();
      assertThatThrownBy(node::start).hasMessageContaining("in use");
      node.stop();
      Node other = cluster.nodes.getLast();
      Files.move(node.getDirectory(), other.getDirectory());
      assertThatThrownBy(other::start).hasMessageContainingAll("replica-0", "replica-2");
    }
  }

  @Test
  void refusesPeerWithUntrustedCertificate() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node outsider = cluster.getOthers(cluster.awaitLeader()).getFirst();
      outsider.stop();
      outsider.credentials =
          new TestCredentials(
              TestCredentials.create().keyManager(), TestCluster.CREDENTIALS.trustManager());
      outsider.start();
      BlobId id = cluster.commitPayload(new byte[10]);
      assertThatThrownBy(() -> outsider.getPayloads().getVerified(id))
          .isInstanceOf(IOException.class);
      TestCluster.assertRemainsTrue(
          () -> !outsider.state.getCommands().contains(TestState.formatCommand("use", id)),
          Duration.ofSeconds(2));
    }
  }
}
