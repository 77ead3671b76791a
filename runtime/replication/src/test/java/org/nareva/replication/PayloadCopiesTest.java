package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.replication.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.replication.TestCluster.Node;
import org.nareva.storage.BlobId;

/** Which replicas hold a payload, when no background fetch can hide a missing copy. */
class PayloadCopiesTest {
  private static final byte[] CONTENT = TestCluster.createContent(1, 3_000_000);
  private static final BlobId ID = BlobId.compute(CONTENT);
  private static final String USE_COMMAND = TestState.formatCommand("use", ID);
  private static final Duration COPY_DELAY = Duration.ofHours(1);

  @TempDir Path directory;

  /** Returns an open writer whose payload is durable on a majority. No command reserves it. */
  private static PayloadWriter uploadContent(Node leader) throws IOException {
    PayloadWriter writer = leader.getPayloads().openWriter(ID);
    writer.write(ByteBuffer.wrap(CONTENT));
    writer.finish();
    writer.awaitMajority();
    return writer;
  }

  private static List<Node> findHolders(List<Node> nodes) {
    return nodes.stream().filter(node -> node.getPayloads().contains(ID)).toList();
  }

  @Test
  void wipedFollowerFetchesItsCountedCopyBeforeItIsReady() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, COPY_DELAY)) {
      Node leader = cluster.awaitLeader();
      try (PayloadWriter _ = uploadContent(leader)) {
        Node counted = findHolders(cluster.getOthers(leader)).getFirst();
        counted.wipeDisk();
        counted.start();
        counted.awaitCatchUp();

        leader.propose(USE_COMMAND, ID).get();

        assertThat(counted.getPayloadFile(ID)).hasBinaryContent(CONTENT);
      }
    }
  }

  @Test
  void followerKeepsItsCountedCopyUntilThePushEnds() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, COPY_DELAY)) {
      Node leader = cluster.awaitLeader();
      Payloads counted;
      try (PayloadWriter _ = uploadContent(leader)) {
        counted = findHolders(cluster.getOthers(leader)).getFirst().getPayloads();
        BlobId unused = cluster.commitPayload(new byte[1]);
        counted.getFile(unused);
        cluster.commit(TestState.formatCommand("drop", unused));
        waitUntil(() -> !counted.contains(unused));

        assertThat(counted.contains(ID)).isTrue();
      }
      waitUntil(() -> !counted.contains(ID));
    }
  }

  @Test
  void slowReplicaIsReplacedAsCopyTarget() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, COPY_DELAY)) {
      Node leader = cluster.awaitLeader();
      for (Node slow : cluster.getOthers(leader)) {
        leader.group.getHealthProbes().setSlowReplicaIds(Set.of(slow.id));
        waitUntil(() -> !leader.getPayloads().getCopyTargetIds().contains(slow.id));
      }

      // A slow replica is still better than a dead one.
      String targetId = leader.getPayloads().getCopyTargetIds().getFirst();
      cluster.nodes.stream().filter(node -> node.id.equals(targetId)).forEach(Node::stop);
      try (PayloadWriter _ = uploadContent(leader)) {
        assertThat(leader.getPayloads().getWrittenByteCount()).isEqualTo(CONTENT.length);
      }
    }
  }

  /** In one of the two cases, the slow peer answers first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void fetchesLeaveASlowSource(int slowIndex) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, COPY_DELAY)) {
      Node leader = cluster.awaitLeader();
      byte[] otherContent = TestCluster.createContent(2, CONTENT.length);
      for (Node follower : cluster.getOthers(leader)) {
        follower.getPayloads().put(output -> output.write(CONTENT));
        follower.getPayloads().put(output -> output.write(otherContent));
      }
      TestLink slowLink = leader.links.get(cluster.getOthers(leader).get(slowIndex).id);
      slowLink.bytesPerSecond = 200_000;

      assertThat(leader.getPayloads().fetchLongestPrefix(ID)).isEqualTo(CONTENT.length);
      assertThat(leader.getPayloads().getFile(BlobId.compute(otherContent)))
          .hasBinaryContent(otherContent);
      assertThat(slowLink.getForwardedByteCount()).isLessThan(CONTENT.length);
    }
  }

  @Test
  void everyMajorityReadsACommittedPayload() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 5, COPY_DELAY)) {
      cluster.commitPayload(CONTENT);
      List<Node> holders = findHolders(cluster.nodes);
      assertThat(holders).hasSizeGreaterThanOrEqualTo(3);
      holders.subList(0, 2).forEach(Node::stop);

      for (Node node : cluster.getOthers(holders.get(0), holders.get(1))) {
        assertThat(node.getPayloads().getVerified(ID)).hasBinaryContent(CONTENT);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000_000, 3_000_000})
  void leaderPushesOnlyWhatDirectCopiesLack(int copiedLength) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, COPY_DELAY)) {
      Node leader = cluster.commit(TestState.formatCommand("reserve", ID));
      for (Node node : cluster.getOthers(leader)) {
        try (PayloadWriter copy = node.getPayloads().openUpload(ID, /* isDirect= */ true)) {
          copy.write(ByteBuffer.wrap(CONTENT, 0, copiedLength));
        }
      }
      try (PayloadWriter writer = leader.getPayloads().openUpload(ID, /* isDirect= */ true)) {
        writer.write(ByteBuffer.wrap(CONTENT));
        writer.finish();
        leader.propose(USE_COMMAND, ID).get();
      }

      assertThat(findHolders(cluster.nodes)).hasSizeGreaterThanOrEqualTo(2);
      assertThat(leader.links.values())
          .allMatch(link -> link.getForwardedByteCount() < CONTENT.length - copiedLength + 200_000);
    }
  }

  /** In one of the two cases, the silent follower is the push's first target. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pushReplacesTargetThatFallsSilent(int followerIndex) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node leader = cluster.awaitLeader();
      Node silent = cluster.getOthers(leader).get(followerIndex);
      leader.links.get(silent.id).cutAfter(CONTENT.length / 2);
      cluster.commitPayload(CONTENT);
      for (Node node : cluster.getOthers(silent)) {
        assertThat(node.getPayloadFile(ID)).hasBinaryContent(CONTENT);
      }
    }
  }
}
