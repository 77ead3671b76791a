package org.nareva.site.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SiteStorageTest {
  private static final int REMOVAL_COUNT = 200;

  @Test
  void dataDirectoryThatIsRemovedConcurrentlyIsNotCreatedAgain(@TempDir Path directory)
      throws Exception {
    Path dataDirectory = directory.resolve("data");
    Path outbox = Files.createDirectories(dataDirectory.resolve("outbox"));
    Path movedDirectory = directory.resolve("moved");
    try (var executor = Executors.newSingleThreadExecutor()) {
      for (int count = 0; count < REMOVAL_COUNT; count++) {
        var completedCalls = new Semaphore(0);
        var isStopped = new AtomicBoolean();
        Future<?> calls =
            executor.submit(
                () -> {
                  while (!isStopped.get()) {
                    SiteStorage.restoreSubdirectory(outbox);
                    completedCalls.release();
                  }
                  return null;
                });
        try {
          completedCalls.acquire();
          Files.move(dataDirectory, movedDirectory);
        } finally {
          isStopped.set(true);
        }
        calls.get();

        assertThat(dataDirectory).as("removal %d", count).doesNotExist();
        Files.move(movedDirectory, dataDirectory);
      }
    }
  }
}
