package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.replication.TestCluster.waitUntil;

import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.replication.TestCluster.Node;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/** Times the rebuild of a wiped replica with the files of 500 full-size versions. Needs 10 GB. */
@EnabledIfSystemProperty(named = "nareva.rebuild.measure", matches = "true")
class RebuildTimingTest {
  private static final int VERSION_COUNT = Integer.getInteger("nareva.rebuild.versions", 500);
  private static final int[] FILE_SIZES = {5_300_000, 600_000, 8300, 700};
  private static final int SUMMARY_SIZE = 7_000_000;

  /** The main job's 36 summaries in 9 s. */
  private static final Duration SUMMARY_INTERVAL = Duration.ofMillis(250);

  @Test
  @Timeout(600)
  void wipedReplicaCatchesUpWhileSummariesAreCommitted(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node wiped = cluster.getOthers(cluster.awaitLeader()).getFirst();
      waitUntil(() -> cluster.nodes.stream().allMatch(node -> node.group.isReady()));
      wiped.stop();
      List<BlobId> files = new ArrayList<>();
      for (int number = 0; number < VERSION_COUNT; number++) {
        for (int size :
            number % 32 == 0 ? Ints.concat(FILE_SIZES, new int[] {16_000_000}) : FILE_SIZES) {
          files.add(cluster.commitPayload(TestCluster.createContent(files.size(), size)));
        }
      }
      DurableFiles.deleteRecursively(wiped.getDirectory());

      long startNanos = System.nanoTime();
      wiped.start();
      long worstCommitNanos = 0;
      for (long seed = -1; !wiped.group.isReady(); seed--) {
        byte[] summary = TestCluster.createContent(seed, SUMMARY_SIZE);
        long commitStartNanos = System.nanoTime();
        cluster.commit(TestState.formatCommand("drop", cluster.commitPayload(summary)));
        worstCommitNanos = Math.max(worstCommitNanos, System.nanoTime() - commitStartNanos);
        Thread.sleep(SUMMARY_INTERVAL);
      }

      System.out.printf(
          "rebuilt %d MB in %d ms; the slowest summary took %d ms%n",
          files.stream().mapToLong(BlobId::size).sum() / 1_000_000,
          (System.nanoTime() - startNanos) / 1_000_000,
          worstCommitNanos / 1_000_000);
      assertThat(files).allMatch(wiped.getPayloads()::contains);
    }
  }
}
