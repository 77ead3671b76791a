package org.nareva.aggregator.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Fails if the memory or the work of a replica's state grows with the number of versions. */
class HistoryGrowthTest {
  @TempDir Path directory;

  /** The records alone have 25 MB at each tier. */
  @Test
  @Timeout(600)
  void historyIsSavedAndReloadedInASmallerHeap() throws Exception {
    Path log = directory.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                TestHistory.class.getName(),
                directory.toString(),
                "70000")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      int exitCode = process.waitFor();
      assertThat(exitCode).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Every read of a stored record allocates it, so allocation counts the work without a clock. */
  @Test
  void workForAVersionDoesNotGrow() {
    var history = new TestHistory(directory);
    history.addVersions(1000);
    long earlySize = measureAllocation(history);
    history.addVersions(5000);

    assertThat(measureAllocation(history)).isLessThan(2 * earlySize);
  }

  private static long measureAllocation(TestHistory history) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startSize = 0;
    for (int index = 0; index < 400; index++) {
      // By then, derived files are removed as fast as they are added.
      startSize = index == 200 ? threads.getCurrentThreadAllocatedBytes() : startSize;
      history.addVersions(1);
      history.rotateModelFiles();
    }
    return threads.getCurrentThreadAllocatedBytes() - startSize;
  }
}
