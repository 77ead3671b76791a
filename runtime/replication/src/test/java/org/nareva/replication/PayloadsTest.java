package org.nareva.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.replication.TestCluster.waitUntil;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.replication.TestCluster.Node;
import org.nareva.replication.consensus.EntryFormat;
import org.nareva.storage.BlobId;

class PayloadsTest {
  private static final int CHUNK_SIZE = 100_000;
  private static final byte[] CONTENT = TestCluster.createContent(1, 4_000_000);
  private static final BlobId ID = BlobId.compute(CONTENT);
  private static final String USE_COMMAND = TestState.formatCommand("use", ID);

  @TempDir Path directory;

  private static void writeUntil(PayloadWriter writer, byte[] content, int end) throws IOException {
    while (writer.getOffset() < end) {
      int offset = (int) writer.getOffset();
      writer.write(ByteBuffer.wrap(content, offset, Math.min(CHUNK_SIZE, end - offset)));
    }
  }

  private static BlobId uploadContent(Node node, byte[] content) throws IOException {
    BlobId id = BlobId.compute(content);
    try (PayloadWriter writer = node.getPayloads().openWriter(id)) {
      writeUntil(writer, content, content.length);
      assertThat(BlobId.compute(writer.finish())).isEqualTo(id);
    }
    return id;
  }

  private static void corruptFile(Path file) throws IOException {
    corruptSilently(file);
    Files.setLastModifiedTime(
        file, FileTime.from(Files.getLastModifiedTime(file).toInstant().plusSeconds(1)));
  }

  /** Keeps the size and the modification time. */
  private static void corruptSilently(Path file) throws IOException {
    FileTime modified = Files.getLastModifiedTime(file);
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[16]), 1000);
    }
    Files.setLastModifiedTime(file, modified);
  }

  private static boolean hasContent(Node node) {
    try {
      return BlobId.compute(node.getPayloadFile(ID)).equals(ID);
    } catch (IOException e) {
      return false;
    }
  }

  @Test
  void concurrentUploadsReachMajorityWhileFollowerIsSilent() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      Node silent = cluster.getOthers(leader).getFirst();
      silent.setIsolated(true);
      List<Future<BlobId>> uploads = new ArrayList<>();
      for (int index = 0; index < 40; index++) {
        byte[] content = TestCluster.createContent(index, index * 30_000);
        uploads.add(
            Futures.startTask(
                () -> {
                  BlobId id = uploadContent(leader, content);
                  cluster.commit(TestState.formatCommand("use", id), id);
                  assertThat(cluster.getOthers(silent))
                      .allMatch(node -> node.getPayloads().contains(id));
                  return id;
                }));
      }
      List<BlobId> ids = new ArrayList<>();
      for (Future<BlobId> upload : uploads) {
        ids.add(upload.get());
      }
      silent.setIsolated(false);
      waitUntil(() -> silent.state.getPayloadsInUse().size() == ids.size());
      waitUntil(() -> ids.stream().allMatch(silent.getPayloads()::contains));
    }
  }

  @Test
  void uploadResumesOnNewLeaderFromLongestPrefix() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node oldLeader = cluster.commit(TestState.formatCommand("reserve", ID));
      Node behind = cluster.getOthers(oldLeader).getFirst();
      TestCluster.setCut(oldLeader, behind, true);
      try (PayloadWriter writer = oldLeader.getPayloads().openWriter(ID)) {
        writeUntil(writer, CONTENT, 3_000_000);
        oldLeader.stop();
      }
      Node newLeader = cluster.awaitLeader();
      assertThat(behind.getPayloads().fetchLongestPrefix(ID))
          .isBetween(3_000_000L - 512 * 1024, 3_000_000L);
      try (PayloadWriter writer = behind.getPayloads().openWriter(ID)) {
        assertThat(writer.getOffset()).isBetween(3_000_000L - 512 * 1024, 3_000_000L);
      }
      uploadContent(newLeader, CONTENT);
      cluster.commit(USE_COMMAND, ID);
      assertThat(behind.getPayloadFile(ID)).hasBinaryContent(CONTENT);
    }
  }

  /** An append that waited for the chunk's own deadline would block the next leader's appends. */
  @Test
  void fetchEndsWhenItsSourceStopsAnsweringStatusRequests() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node source = cluster.awaitLeader();
      Node follower = cluster.getOthers(source).getFirst();
      source.getPayloads().put(output -> output.write(CONTENT));
      follower.links.get(source.id).cutAfter(CONTENT.length / 2);

      assertThatThrownBy(() -> follower.getPayloads().getVerified(ID))
          .hasMessageContaining("GET_PAYLOAD_STATUS to " + source.id);
      assertThat(follower.getUploadFile(ID)).isNotEmptyFile();
    }
  }

  @Test
  void prefixSurvivesRestartAndNewWriterSupersedesOld() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      Node node = cluster.awaitLeader();
      try (PayloadWriter first = node.getPayloads().openWriter(ID)) {
        writeUntil(first, CONTENT, 500_000);
        try (PayloadWriter second = node.getPayloads().openWriter(ID)) {
          assertThatThrownBy(() -> writeUntil(first, CONTENT, 600_000))
              .hasMessageContaining("superseded");
          writeUntil(second, CONTENT, 700_000);
          assertThatThrownBy(second::finish).isInstanceOf(EOFException.class);
          assertThatThrownBy(() -> second.write(ByteBuffer.wrap(CONTENT)))
              .isInstanceOf(CorruptPayloadException.class);
        }
      }
      node.stop();
      node.start();
      assertThat(node.getPayloads().fetchLongestPrefix(ID)).isEqualTo(700_000);
      uploadContent(node, CONTENT);
    }
  }

  @Test
  void corruptUploadIsRejectedAndCorrectRetrySucceeds() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      byte[] damaged = CONTENT.clone();
      damaged[10] ^= 1;
      assertThatThrownBy(
              () -> {
                try (PayloadWriter writer = leader.getPayloads().openWriter(ID)) {
                  writeUntil(writer, damaged, damaged.length);
                  writer.finish();
                }
              })
          .isInstanceOf(CorruptPayloadException.class);
      assertThat(leader.getPayloads().fetchLongestPrefix(ID)).isZero();
      assertThatThrownBy(leader.propose(USE_COMMAND, ID)::get)
          .hasCauseInstanceOf(IOException.class);

      uploadContent(leader, CONTENT);
      cluster.commit(USE_COMMAND, ID);
      waitUntil(() -> cluster.nodes.stream().allMatch(PayloadsTest::hasContent));
    }
  }

  @Test
  void corruptAndDeletedCopiesAreRepairedOnReadAndInBackground() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.commitPayload(CONTENT);
      waitUntil(() -> cluster.nodes.stream().allMatch(PayloadsTest::hasContent));
      Node first = cluster.nodes.get(0);
      Node second = cluster.nodes.get(1);
      corruptFile(first.getPayloadFile(ID));
      corruptFile(second.getPayloadFile(ID));
      assertThat(first.getPayloads().getVerified(ID)).hasBinaryContent(CONTENT);
      waitUntil(() -> hasContent(second));
      Files.delete(second.getPayloadFile(ID));
      waitUntil(() -> hasContent(second));

      second.stop();
      corruptFile(second.getPayloadFile(ID));
      second.start();
      waitUntil(() -> hasContent(second)); // Only the scrub reads a file from before the start.
      assertThatThrownBy(() -> first.getPayloads().getVerified(BlobId.compute(new byte[1])))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void archivedPayloadIsRepairedFromFallbackAndDeletedAfterRemoval() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      uploadContent(cluster.awaitLeader(), CONTENT);
      cluster.commit(TestState.formatCommand("archive", ID), ID);
      waitUntil(() -> cluster.nodes.stream().allMatch(PayloadsTest::hasContent));
      cluster.nodes.forEach(Node::stop);
      for (Node node : cluster.nodes) {
        Files.delete(node.getPayloadFile(ID));
        node.start();
      }
      Node leader = cluster.commit("later");
      assertThat(leader.group.hasAllPayloads()).isFalse();
      assertThatThrownBy(() -> leader.getPayloads().getFile(ID))
          .isInstanceOf(NoSuchFileException.class);

      leader
          .getPayloads()
          .setFallback(_ -> leader.getPayloads().put(output -> output.write(CONTENT)));
      waitUntil(() -> cluster.nodes.stream().allMatch(PayloadsTest::hasContent));

      cluster.commit(TestState.formatCommand("archive", BlobId.compute(new byte[1])));
      cluster.commit("last");
      waitUntil(
          () ->
              cluster.getOthers(leader).stream()
                  .noneMatch(node -> node.getPayloads().contains(ID)));
    }
  }

  @Test
  void silentCorruptionIsRepairedOnReadAndDoesNotStallWipedReplica() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.commitPayload(CONTENT);
      waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.getPayloads().contains(ID)));
      Node leader = cluster.awaitLeader();
      corruptSilently(leader.getPayloadFile(ID));
      assertThat(leader.getPayloads().getVerified(ID)).hasBinaryContent(CONTENT);

      corruptSilently(leader.getPayloadFile(ID));
      Node wiped = cluster.getOthers(leader).getFirst();
      // A fetch uses the first peer that answers, so the corrupt copy must be the only source.
      TestCluster.setCut(wiped, cluster.getOthers(leader).getLast(), true);
      wiped.wipeDisk();
      wiped.start();
      wiped.awaitCommand(USE_COMMAND);
      waitUntil(() -> cluster.nodes.stream().allMatch(PayloadsTest::hasContent));
    }
  }

  @Test
  void proposalDiscardsSilentlyCorruptPayloadThatPeersReject() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      leader.getPayloads().put(output -> output.write(CONTENT));
      corruptSilently(leader.getPayloadFile(ID));

      assertThatThrownBy(leader.propose(USE_COMMAND, ID)::get).hasMessageContaining("corrupt");
      assertThat(leader.getPayloads().contains(ID)).isFalse();
      cluster.commitPayload(CONTENT);
    }
  }

  @Test
  void cleanupDeletesOnlyUnusedPayloadsAndWipedReplicaReplaysPastThem() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      byte[] partial = TestCluster.createContent(2, 300_000);
      BlobId reserved = BlobId.compute(partial);
      Node leader = cluster.commit(TestState.formatCommand("reserve", reserved));
      try (PayloadWriter writer = leader.getPayloads().openWriter(reserved)) {
        writeUntil(writer, partial, 200_000);
      }
      BlobId unproposed = leader.getPayloads().put(output -> output.write(1));
      BlobId kept = cluster.commitPayload(new byte[3]);
      cluster.commitPayload(CONTENT);
      cluster.commit(TestState.formatCommand("drop", ID));
      waitUntil(
          () -> cluster.nodes.stream().noneMatch(node -> Files.exists(node.getPayloadFile(ID))));
      assertThat(List.of(unproposed, kept)).allMatch(leader.getPayloads()::contains);
      assertThat(leader.getUploadFile(reserved)).hasSize(200_000);

      Node wiped = cluster.getOthers(leader).getFirst();
      wiped.wipeDisk();
      wiped.start();
      wiped.awaitCommand(TestState.formatCommand("drop", ID));
      waitUntil(wiped.group::isReady);
      assertThat(wiped.getPayloads().contains(kept)).isTrue();
      cluster.commit(TestState.formatCommand("drop", reserved));
      waitUntil(
          () ->
              cluster.nodes.stream().noneMatch(node -> Files.exists(node.getUploadFile(reserved))));
    }
  }

  @Test
  void entryWhosePayloadIsLostDoesNotStopTheGroup() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      // The leader stops last, so that no peer has a later entry and can replace the appended one.
      Node holder = cluster.awaitLeader();
      cluster.getOthers(holder).forEach(Node::stop);
      holder.stop();
      TestLogs.appendEntries(
          holder.getDirectory(), EntryFormat.encode(USE_COMMAND.getBytes(UTF_8), -1), 1);
      holder.start();
      cluster.getOthers(holder).getFirst().start();

      assertThat(cluster.commit("later").state.getCommands()).contains(USE_COMMAND);
      assertThat(holder.group.hasAllPayloads()).isFalse();
      assertThatThrownBy(() -> holder.getPayloads().getVerified(ID))
          .isInstanceOf(IOException.class);
    }
  }

  private static void setUploadsWritable(Node node, boolean writable) throws IOException {
    Path uploads = node.getDirectory().resolve("uploads");
    Files.delete(uploads);
    if (writable) {
      Files.createDirectory(uploads);
    } else {
      Files.createFile(uploads);
    }
  }

  @Test
  void commandIsNotCommittedWhileNoFollowerCanStoreItsPayload() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      for (Node follower : cluster.getOthers(leader)) {
        setUploadsWritable(follower, false);
      }
      leader.getPayloads().put(output -> output.write(CONTENT));
      var proposal = leader.propose(USE_COMMAND, ID);
      TestCluster.assertRemainsTrue(
          () -> !leader.state.getCommands().contains(USE_COMMAND), TestCluster.ELECTION_WINDOW);

      Node repaired = cluster.getOthers(leader).getFirst();
      setUploadsWritable(repaired, true);
      proposal.get();
      assertThat(repaired.getPayloadFile(ID)).hasBinaryContent(CONTENT);
    }
  }

  @Test
  void newLeaderCommitsWhileItsOnlyFollowerLacksCommittedPayload() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      Node lagging = cluster.getOthers(leader).getLast();
      setUploadsWritable(lagging, false);
      cluster.commitPayload(CONTENT);
      assertThat(cluster.getOthers(lagging)).allMatch(PayloadsTest::hasContent);
      cluster.getOthers(leader, lagging).getFirst().awaitCommand(USE_COMMAND);
      leader.stop();

      cluster.commit("next");
      lagging.awaitCommand("next");
      assertThat(lagging.getPayloads().contains(ID)).isFalse();
      setUploadsWritable(lagging, true);
      waitUntil(() -> hasContent(lagging));
    }
  }

  @Test
  void wipedReplicaNeitherVotesNorAnswersUntilItHasFetchedPayloads() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.commitPayload(CONTENT);
      waitUntil(() -> cluster.nodes.stream().allMatch(PayloadsTest::hasContent));
      Node wiped = cluster.getOthers(cluster.awaitLeader()).getFirst();
      wiped.wipeDisk();
      wiped.setIsolated(true);
      wiped.start();
      setUploadsWritable(wiped, false);
      wiped.setIsolated(false);
      wiped.awaitCommand(USE_COMMAND);
      Node leader = cluster.commit("after the mark is set");
      wiped.awaitCommand("after the mark is set");
      assertThatThrownBy(wiped.group.awaitLinearizable()::get).hasMessageContaining("caught up");
      long term = wiped.group.getTerm();
      leader.stop();
      TestCluster.assertRemainsTrue(
          () -> wiped.group.getTerm() == term && !wiped.group.isReady(),
          TestCluster.ELECTION_WINDOW);

      setUploadsWritable(wiped, true);
      cluster.awaitLeader(leader);
      assertThat(wiped.getPayloadFile(ID)).hasBinaryContent(CONTENT);
      waitUntil(wiped.group::isReady);
    }
  }

  @Test
  void groupRestartsWithPayloadThatNoRunningReplicaHas() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      cluster.commitPayload(CONTENT);
      cluster.commit("next");
      for (Node node : cluster.nodes) {
        node.awaitCommand("next");
        waitUntil(() -> hasContent(node));
      }
      cluster.nodes.forEach(Node::stop);
      Node holder = cluster.nodes.getFirst();
      for (Node node : cluster.getOthers(holder)) {
        Files.delete(node.getPayloadFile(ID));
        node.start();
      }
      cluster.commit("later");
      waitUntil(() -> cluster.getOthers(holder).stream().allMatch(node -> node.group.isReady()));

      holder.start();
      waitUntil(() -> cluster.nodes.stream().allMatch(PayloadsTest::hasContent));
    }
  }
}
