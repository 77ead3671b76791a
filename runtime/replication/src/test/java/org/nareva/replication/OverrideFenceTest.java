package org.nareva.replication;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.replication.TestCluster.Node;
import org.nareva.storage.DurableFiles;

class OverrideFenceTest {
  enum Damage {
    EMPTY_DISK,
    COPIED_DIRECTORY,
    DELETED_LOG,
    TORN_ENTRY,
    ZEROED_ENTRIES,
    FORMAT_3_DIRECTORY,
    EMPTY_METADATA
  }

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "EMPTY_DISK, empty log",
    "COPIED_DIRECTORY, is a copy",
    "DELETED_LOG, empty log",
    "TORN_ENTRY, torn",
    "ZEROED_ENTRIES, lost committed log entries",
    "FORMAT_3_DIRECTORY, older format",
    "EMPTY_METADATA, term and vote"
  })
  void overrideIsRefusedUntilReplicaHasCaughtUp(Damage damage, String expectedCause)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      Node survivor = cluster.commit("saved");
      Node damaged = cluster.getOthers(survivor).getFirst();
      Node absent = cluster.getOthers(survivor).getLast();
      damaged.awaitCommand("saved");
      damaged.stop();
      absent.stop();
      applyDamage(damaged, damage);

      assertThatThrownBy(() -> damaged.start(true))
          .hasMessageContainingAll("--override-fence", expectedCause);
      // This start repairs the files, but cannot pass the fence.
      damaged.start();
      damaged.stop();
      assertThatThrownBy(() -> damaged.start(true)).hasMessageContaining(expectedCause);

      damaged.start();
      absent.start();
      damaged.awaitCatchUp();
      damaged.stop();
      absent.stop();
      // A killed process leaves preallocated zeros, which are no damage.
      Files.write(TestLogs.findOpenSegment(damaged.getDirectory()), new byte[4096], APPEND);
      damaged.start(true);
      cluster.commit("later");
      damaged.awaitCommand("later");
      assertThat(damaged.state.getCommands()).containsSubsequence("saved", "later");
    }
  }

  private static void applyDamage(Node node, Damage damage) throws IOException {
    Path segment = TestLogs.findOpenSegment(node.getDirectory());
    switch (damage) {
      case EMPTY_DISK -> node.wipeDisk();
      case COPIED_DIRECTORY -> {
        Path format = node.getDirectory().resolve("format");
        DurableFiles.write(format, Files.readAllBytes(format));
      }
      case DELETED_LOG -> {
        for (Path file : TestLogs.findFiles(node.getDirectory(), "log_.*")) {
          Files.delete(file);
        }
      }
      case TORN_ENTRY -> {
        try (FileChannel channel = FileChannel.open(segment, WRITE)) {
          channel.truncate(channel.size() - 3);
        }
      }
      case ZEROED_ENTRIES -> TestLogs.zeroEntriesAfterFirst(node.getDirectory());
      case FORMAT_3_DIRECTORY -> {
        Path format = node.getDirectory().resolve("format");
        Files.writeString(format, Files.readString(format).replace(" 4 ", " 3 "));
        Files.delete(node.getDirectory().resolve(DataDirectory.INODE_FILE_NAME));
      }
      case EMPTY_METADATA -> Files.write(segment.resolveSibling("raft-meta"), new byte[0]);
    }
  }
}
