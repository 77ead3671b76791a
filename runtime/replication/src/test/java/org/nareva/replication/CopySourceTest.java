package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nareva.replication.TestCluster.Node;
import org.nareva.storage.BlobId;

/** Whatever an uploader sends to the follower, a majority ends with the right bytes. */
class CopySourceTest {
  private static final int CHUNK_SIZE = 256 << 10;
  private static final byte[] CONTENT = TestCluster.createContent(1, 100 * CHUNK_SIZE);
  private static final BlobId ID = BlobId.compute(CONTENT);

  enum Copy {
    COMPLETE(CONTENT, CONTENT.length),
    ABSENT(CONTENT, 0),
    TRUNCATED(CONTENT, CONTENT.length - CHUNK_SIZE),
    WRONG(new byte[CONTENT.length], CONTENT.length),
    WRONG_AND_TRUNCATED(new byte[CONTENT.length], CONTENT.length - CHUNK_SIZE);

    @SuppressWarnings("ImmutableEnumChecker") // It is never written.
    final byte[] content;

    final int endOffset;

    Copy(byte[] content, int endOffset) {
      this.content = content;
      this.endOffset = endOffset;
    }
  }

  private static void writeUntil(PayloadWriter writer, byte[] content, int end) throws IOException {
    while (writer.getOffset() < end) {
      writer.write(ByteBuffer.wrap(content, (int) writer.getOffset(), CHUNK_SIZE));
    }
  }

  @ParameterizedTest
  @EnumSource
  void throttledUploadCompletes(Copy copy, @TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, Duration.ofHours(1))) {
      Node leader = cluster.commit(TestState.formatCommand("reserve", ID));
      List<Object> copies = new CopyOnWriteArrayList<>();
      leader.links.values().forEach(link -> link.bytesPerSecond = 2_000_000);
      leader
          .getPayloads()
          .addCopySource(
              ID,
              new CopySource() {
                @Override
                public void startCopy(String replicaId, long offset) {
                  leader.links.values().forEach(link -> link.bytesPerSecond = Long.MAX_VALUE);
                  Node follower =
                      cluster.nodes.stream()
                          .filter(node -> node.id.equals(replicaId))
                          .findAny()
                          .orElseThrow();
                  copies.add(Futures.startTask(() -> sendCopy(follower, copy)));
                }

                @Override
                public void stopCopy() {}
              });

      try (PayloadWriter writer = leader.getPayloads().openUpload(ID, /* isDirect= */ false)) {
        writeUntil(writer, CONTENT, CONTENT.length);
        writer.finish();
        leader.propose(TestState.formatCommand("use", ID), ID).get();
      }

      assertThat(copies).isNotEmpty();
      assertThat(cluster.nodes.stream().filter(node -> node.getPayloads().contains(ID)))
          .hasSizeGreaterThanOrEqualTo(2)
          .allSatisfy(node -> assertThat(BlobId.compute(node.getPayloadFile(ID))).isEqualTo(ID));
    }
  }

  private static long sendCopy(Node follower, Copy copy) throws IOException {
    try (PayloadWriter writer = follower.getPayloads().openUpload(ID, /* isDirect= */ true)) {
      writeUntil(writer, copy.content, copy.endOffset);
      return writer.getOffset();
    }
  }
}
