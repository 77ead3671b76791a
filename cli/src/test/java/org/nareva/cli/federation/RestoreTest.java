package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.site.Ledger;
import org.nareva.storage.DurableFiles;

class RestoreTest {
  private static final String NATIONAL_ID = "national-0";
  private static final String SITE_ID = "region-0-site-0";

  @TempDir Path directory;

  @Test
  void restoredNationalGroupContinuesAboveUsedRounds() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 3)) {
      Path data = federation.directory.loadNode(NATIONAL_ID).getDataDirectory();
      Path backup = directory.resolve("backup");
      federation.startNodes(SITE_ID);
      try (var site = new ScriptedSite(federation, SITE_ID)) {
        federation.resumeTraining();
        // Round 1 waits for this site, so the backup has a round in progress.
        site.awaitPhase(1, Phase.PHASE_OPEN);
        federation.stopNode(NATIONAL_ID);
        copyDirectory(data, backup);
        federation.startNode(NATIONAL_ID);
        site.deliver(site.joinRound(1));
        site.awaitPhase(2, Phase.PHASE_OPEN);
      }
      federation.control(ControlRequest.newBuilder().setSetPaused(true));
      federation.startNode(SITE_ID);
      assertThat(federation.awaitResult(2).getVersion()).isEqualTo(2);

      federation.stopNode(NATIONAL_ID);
      DurableFiles.deleteRecursively(data);
      copyDirectory(backup, data);
      federation.startNode(NATIONAL_ID);
      federation.resumeTraining();
      CommandResult skip = CommandResult.runCommand("skip-rounds", federation.directory.path());

      assertThat(skip.out()).contains("The next round is 3.");
      RoundResult result = federation.awaitResult(2);
      assertThat(result.getRound()).isEqualTo(3);
      assertThat(result.getVersion()).isEqualTo(1);
      assertThat(
              Ledger.readEntries(
                  federation.directory.loadNode("region-0-site-1").getDataDirectory()))
          .extracting(entry -> entry.getHeader().getRound())
          .containsExactly(1L, 2L, 3L);
    }
  }

  /** Operators replace the next disk once this one is ready, so it must be a whole copy. */
  @Test
  void replicaWithoutEveryVersionFileIsNotReady() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.startNodes();
      federation.resumeTraining();
      assertThat(federation.awaitRoundEnd(1).getReady()).isTrue();

      Path data = federation.directory.loadNode(NATIONAL_ID).getDataDirectory();
      DurableFiles.deleteRecursively(data.resolve("payloads"));

      assertThat(federation.awaitRoundEnd(1).getReady()).isFalse();
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
