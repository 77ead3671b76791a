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

  /** No command names the payload, so no replica fetches it. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void followersRelayAnUploadToEachOther(int size) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, size)) {
      Node leader = cluster.awaitLeader();
      try (PayloadWriter writer = leader.getPayloads().openWriter(ID)) {
        writer.write(ByteBuffer.wrap(CONTENT));
        writer.finish();
        waitUntil(
            () ->
                cluster.getOthers(leader).stream()
                    .flatMap(follower -> follower.links.values().stream())
                    .anyMatch(link -> link.getForwardedByteCount() > PayloadService.CHUNK_SIZE));
      }
    }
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
