package org.nareva.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.replication.TestCluster.waitUntil;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.replication.TestCluster.Node;
import org.nareva.replication.consensus.EntryFormat;
import org.nareva.replication.consensus.LogReplay;
import org.nareva.replication.consensus.RaftSettings;
import org.nareva.storage.BlobId;

class SnapshotTest {
  @TempDir Path directory;

  private static List<CompletableFuture<byte[]>> proposeBatch(Node node, String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> node.propose(prefix + index + "x".repeat(1000)))
        .toList();
  }

  /** Commits until each running replica has purged the start of its log. */
  private static void commitUntilPurged(TestCluster cluster, Node... absent) throws Exception {
    long target =
        cluster.awaitLeader(absent).group.getAppliedIndex() + RaftSettings.SNAPSHOT_INTERVAL + 200;
    while (cluster.awaitLeader(absent).group.getAppliedIndex() < target) {
      Node leader = cluster.awaitLeader(absent);
      for (CompletableFuture<byte[]> proposal : proposeBatch(leader, "filler-", 200)) {
        proposal.exceptionally(error -> null).get();
      }
    }
    for (Node node : cluster.getOthers(absent)) {
      waitUntil(() -> node.group.getAppliedIndex() >= target);
      // The purge follows the snapshot on another thread.
      waitUntil(() -> isFirstSegmentPurged(node));
    }
  }

  private static boolean isFirstSegmentPurged(Node node) {
    try {
      return TestLogs.findFiles(node.getDirectory(), "log_0-.*").isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof NoSuchFileException) {
        return false; // A file was deleted during the listing.
      }
      throw e;
    }
  }

  private static void assertSameState(TestCluster cluster, Node node, String marker)
      throws Exception {
    Node leader = cluster.commit(marker);
    node.awaitCommand(marker);
    waitUntil(() -> node.state.getCommands().equals(leader.state.getCommands()));
  }

  @Test
  void replicaRestoredWithoutEmptyDirectoriesTakesSnapshots() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      Node node = cluster.commit("first");
      node.stop();
      Files.delete(TestLogs.findFiles(node.getDirectory(), "sm").getFirst());
      node.start();

      commitUntilPurged(cluster);

      assertThat(TestLogs.findFiles(node.getDirectory(), "snapshot\\.[0-9_]+")).isNotEmpty();
    }
  }

  /** The leader's last configuration entry follows its snapshot, which has the change. */
  @Test
  void snapshotGivesAnOldDiskTheVotersOfItsIndex() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node old = cluster.nodes.getFirst();
      old.backUpDisk();
      Node added = cluster.addNode();
      cluster.listReplicas(cluster.nodes);
      added.start();
      cluster.awaitVoters(cluster.nodes);
      old.rollBackDisk();
      commitUntilPurged(cluster, old);
      // More than one batch of appends precedes the next term.
      for (var proposal : proposeBatch(cluster.awaitLeader(), "later-", 600)) {
        proposal.exceptionally(_ -> null).get();
      }
      Node leader = cluster.awaitLeader();
      leader.stop();
      leader.start();
      var _ = cluster.commit("last");

      old.start();
      Set<Integer> voterCounts = new HashSet<>();
      TestCluster.waitUntil(
          () -> {
            List<String> commands = old.state.getCommands();
            if (commands.stream()
                .anyMatch(each -> each.startsWith("later-") || each.equals("last"))) {
              voterCounts.add(old.group.getVoters().ids().size());
            }
            return commands.contains("last");
          });
      assertThat(voterCounts).containsExactly(4);
    }
  }

  @Test
  void restartDeletesTheFilesOfAnInterruptedSnapshot() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      Node node = cluster.commit("first");
      node.stop();
      Path snapshotDirectory = TestLogs.findFiles(node.getDirectory(), "sm").getFirst();
      List<Path> files =
          Stream.of(".123.tmp", "snapshot.1_4096.md5.tmp").map(snapshotDirectory::resolve).toList();
      for (Path file : files) {
        Files.createFile(file);
      }

      node.start();

      node.awaitCommand("first");
      assertThat(files).noneMatch(Files::exists);
    }
  }

  @Test
  void replayOfSnapshotAndSegmentsYieldsAppliedStateOrNamesDamage() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      commitUntilPurged(cluster);
      Node node = cluster.commit("last");
      node.stop();
      var replayed = new TestState(Duration.ZERO);

      LogReplay.replayLog(node.getDirectory(), replayed);

      assertThat(replayed.getCommands()).isEqualTo(node.state.getCommands());
      for (Path file : TestLogs.findFiles(node.getDirectory(), "snapshot\\.[0-9_]+|log_.*")) {
        flipBit(file);
        assertThatThrownBy(() -> LogReplay.replayLog(node.getDirectory(), replayed))
            .isInstanceOf(IOException.class);
        flipBit(file);
      }
    }
  }

  private static void flipBit(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[content.length / 2] ^= 1;
    Files.write(file, content);
  }

  @Test
  void wipedReplicaInstallsSnapshotFetchesPayloadsAndRestartsFromIt() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      List<BlobId> ids = new ArrayList<>();
      for (int seed = 0; seed < Integer.getInteger("nareva.payloadCount", 20); seed++) {
        ids.add(
            cluster.commitPayload(TestCluster.createContent(seed, seed == 0 ? 1_000_000 : 1000)));
        cluster.commit("x".repeat(1000)); // Only a full log segment is purged.
      }
      commitUntilPurged(cluster);
      Node wiped = cluster.getOthers(cluster.awaitLeader()).getFirst();
      wiped.wipeDisk();
      wiped.start();
      waitUntil(wiped.group::isReady);
      assertThat(ids).allMatch(wiped.getPayloads()::contains);
      assertSameState(cluster, wiped, "installed");
      assertThat(wiped.state.restoreCount).hasValue(1);

      cluster.nodes.forEach(Node::stop);
      // A crash between the two renames of an installation leaves this name.
      Path snapshots = TestLogs.findFiles(wiped.getDirectory(), "sm").getFirst();
      Files.move(snapshots, snapshots.resolveSibling("sm.tmp20270101"));
      for (Node node : cluster.nodes) {
        node.start();
      }
      assertSameState(cluster, wiped, "restarted");

      wiped.stop();
      Files.write(
          TestLogs.findFiles(wiped.getDirectory(), "snapshot\\.[0-9_]+").getFirst(),
          new byte[] {1});
      assertThatThrownBy(wiped::start)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("checksum");
    }
  }

  @Test
  void wipedReplicaRejoinsAlthoughLeaderSnapshotIsDamaged() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      commitUntilPurged(cluster);
      assertRejoinAfterDamage(cluster, "snapshot\\.[0-9_]+");
    }
  }

  @Test
  void wipedReplicaRejoinsAlthoughLeaderLogIsDamaged() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      // Evicts the first segment from Ratis's cache.
      for (int count = 0; count < 20; count++) {
        cluster.commit("x".repeat(400_000));
      }
      assertRejoinAfterDamage(cluster, "log_0-.*");
    }
  }

  private static void assertRejoinAfterDamage(TestCluster cluster, String namePattern)
      throws Exception {
    Node wiped = cluster.getOthers(cluster.awaitLeader()).getFirst();
    for (Node node : cluster.getOthers(wiped)) {
      flipBit(TestLogs.findFiles(node.getDirectory(), namePattern).getFirst());
    }
    wiped.wipeDisk();
    wiped.start();

    assertSameState(cluster, wiped, "rejoined");
  }

  @Test
  void snapshotReplacesLongerUncommittedLog() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.nodes.forEach(Node::stop);
      Node diverged = cluster.nodes.getFirst();
      ByteString entry = EntryFormat.encode("uncommitted".getBytes(UTF_8), -1);
      TestLogs.appendEntries(diverged.getDirectory(), entry, 2 * RaftSettings.SNAPSHOT_INTERVAL);
      for (Node node : cluster.getOthers(diverged)) {
        node.start();
      }
      commitUntilPurged(cluster, diverged);

      diverged.start();
      assertSameState(cluster, diverged, "installed");
      assertThat(diverged.state.restoreCount).hasValue(1);
      diverged.stop();
      for (Path segment : TestLogs.findFiles(diverged.getDirectory(), "log_.*")) {
        assertThat(new String(Files.readAllBytes(segment), UTF_8).contains("uncommitted"))
            .isFalse();
      }
    }
  }

  @Test
  void startsWithASegmentThatASnapshotInstallationFailedToDelete() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node node = cluster.getOthers(cluster.commit("first")).getFirst();
      for (int count = 0; count < 4; count++) {
        cluster.commit("x".repeat(400_000)); // Closes the first segment.
      }
      assertSameState(cluster, node, "closed");
      node.stop();
      Path segment = TestLogs.findFiles(node.getDirectory(), "log_0-.*").getFirst();
      byte[] content = Files.readAllBytes(segment);
      commitUntilPurged(cluster, node);
      node.start();
      assertSameState(cluster, node, "installed");
      node.stop();
      assertThat(segment).doesNotExist();
      Files.write(segment, content);

      node.start();

      assertSameState(cluster, node, "restarted");
    }
  }

  @Test
  void startsWithLogThatEndsBeforeInstalledSnapshot() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node node = cluster.getOthers(cluster.awaitLeader()).getFirst();
      node.stop();
      commitUntilPurged(cluster, node);
      // A crash after an installation's renames and before its purge leaves these files.
      Path snapshots = TestLogs.findFiles(node.getDirectory(), "sm").getFirst();
      for (Path file : TestLogs.findFiles(cluster.awaitLeader().getDirectory(), "snapshot\\..*")) {
        Files.copy(file, snapshots.resolve(file.getFileName()));
      }
      node.start();
      assertSameState(cluster, node, "recovered");
    }
  }
}
