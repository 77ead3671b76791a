package org.nareva.site.training;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a trainer's process, keeps the end of its output, and kills its tree on an interrupt. */
public final class TrainerProcess {
  public static final int MAX_LOG_SIZE = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(TrainerProcess.class);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);
  private static final int BUFFER_SIZE = 8192;

  private TrainerProcess() {}

  /**
   * Returns the exit status. Call it on a platform thread: bubblewrap ends with the thread that
   * started it.
   */
  static int run(ProcessBuilder builder, Path logFile) throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    Thread copier =
        Thread.ofPlatform()
            .daemon()
            .name("trainer-output")
            .start(() -> copyOutput(process.getInputStream(), logFile));
    try {
      process.getOutputStream().close();
      return process.waitFor();
    } finally {
      if (process.isAlive()) {
        killTree(process);
      }
      Uninterruptibles.joinUninterruptibly(copier, EXIT_TIMEOUT);
    }
  }

  private static void killTree(Process process) throws InterruptedException {
    List<ProcessHandle> descendants = process.descendants().toList();
    process.toHandle().destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
    process.waitFor(EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Starts a new file for each run and each {@link #MAX_LOG_SIZE} bytes, and keeps one before. */
  private static void copyOutput(InputStream input, Path logFile) {
    byte[] buffer = new byte[BUFFER_SIZE];
    try (input) {
      for (int count = 0; count >= 0; ) {
        try (OutputStream output = rotateLog(logFile)) {
          for (int size = 0;
              size < MAX_LOG_SIZE && (count = input.read(buffer)) >= 0;
              size += count) {
            output.write(buffer, 0, count);
          }
        }
      }
    } catch (IOException e) {
      LOGGER.warn("cannot write {}: {}", logFile, e.toString());
    }
  }

  private static OutputStream rotateLog(Path logFile) throws IOException {
    if (Files.exists(logFile)) {
      Files.move(logFile, Path.of(logFile + ".1"), StandardCopyOption.REPLACE_EXISTING);
    }
    return Files.newOutputStream(
        Files.createFile(
            logFile,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))));
  }
}
