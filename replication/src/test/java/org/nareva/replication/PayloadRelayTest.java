package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.replication.TestCluster.waitUntil;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.replication.TestCluster.Node;
import org.nareva.storage.BlobId;

class PayloadRelayTest {
  private static final byte[] CONTENT = TestCluster.createContent(1, 3_000_000);
  private static final BlobId ID = BlobId.compute(CONTENT);

  @TempDir Path directory;

  /** No command names the payloads, so no replica fetches them. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void followersRelayUploadsToEachOther(int size) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, size)) {
      Node leader = cluster.awaitLeader();
      // A relay is left out while its target misses heartbeats, so one upload may not suffice.
      for (int seed = 0; countBytesBetweenFollowers(cluster, leader) < CONTENT.length; seed++) {
        assertThat(seed).isLessThan(50);
        byte[] content = TestCluster.createContent(seed, CONTENT.length);
        try (PayloadWriter writer = leader.getPayloads().openWriter(BlobId.compute(content))) {
          writer.write(ByteBuffer.wrap(content));
          writer.finish();
        }
      }
    }
  }

  private static long countBytesBetweenFollowers(TestCluster cluster, Node leader) {
    return cluster.getOthers(leader).stream()
        .flatMap(
            source ->
                cluster.getOthers(leader, source).stream()
                    .map(target -> source.links.get(target.id)))
        .mapToLong(TestLink::getForwardedByteCount)
        .sum();
  }

  @Test
  void followerFetchesWhatNoRelayCanDeliver() throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      var followers = cluster.getOthers(cluster.awaitLeader());
      TestCluster.setCut(followers.getFirst(), followers.getLast(), true);
      cluster.commitPayload(CONTENT);
      for (Node follower : followers) {
        waitUntil(() -> follower.getPayloads().contains(ID));
        assertThat(follower.getPayloadFile(ID)).hasBinaryContent(CONTENT);
      }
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
