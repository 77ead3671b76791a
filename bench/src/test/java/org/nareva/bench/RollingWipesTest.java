package org.nareva.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.bench.history.History;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent.VersionAudited;

/** A class of its own, so that its 160 rounds run beside the other workloads. */
class RollingWipesTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void everyVersionSurvivesSuccessiveWipesAfterSnapshots() throws IOException {
    Path historyFile = WorkloadRunner.runWorkload("rolling-wipes.json", directory);

    assertThat(
            History.read(historyFile).stream()
                .map(HistoryEntry::event)
                .filter(VersionAudited.class::isInstance)
                .map(event -> ((VersionAudited) event).round()))
        .containsAll(LongStream.rangeClosed(1, 160).boxed().toList());
  }
}
