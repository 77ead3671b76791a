package org.nareva.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitIndexFileTest {
  @Test
  void readErrorStopsOnlyAReplicaWithoutPeers(@TempDir Path directory) throws IOException {
    Files.createDirectory(directory.resolve("commit-index")); // Every read of it fails.

    assertThat(new CommitIndexFile(directory, /* hasPeers= */ true).readIndex()).isEmpty();
    assertThatIOException()
        .isThrownBy(() -> new CommitIndexFile(directory, /* hasPeers= */ false).readIndex())
        .withMessageContaining("commit-index");
  }
}
