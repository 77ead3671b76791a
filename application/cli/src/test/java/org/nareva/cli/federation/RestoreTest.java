package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.storage.DurableFiles;

class RestoreTest {
  private static final String NATIONAL_ID = "national-0";

  @TempDir Path directory;

  /** Operators replace the next disk once this one is ready, so it must be a whole copy. */
  @Test
  void replicaWithoutEveryVersionFileIsNotReady() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.startNodes();
      federation.resumeTraining();
      assertThat(federation.awaitRoundEnd(1).getReady()).isTrue();

      Path data = federation.directory.loadNode(NATIONAL_ID).getDataDirectory();
      federation.isMethodBlocked = "Download"::equals; // Prevents a repair from the region.
      DurableFiles.deleteRecursively(data.resolve("payloads"));

      assertThat(federation.awaitRoundEnd(1).getReady()).isFalse();
    }
  }
}
