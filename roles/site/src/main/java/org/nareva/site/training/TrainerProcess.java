package org.nareva.site.training;

import com.google.common.primitives.Longs;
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
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a trainer's command under a shell in its sandbox, and kills the process tree on an
 * interrupt.
 *
 * <p>Only the shell writes to standard output. It sends an empty line before it starts the command,
 * so a failure before that line cannot depend on a record. After a success it sends a line with the
 * size of {@code NAREVA_OUTPUT}, and then that file, which therefore needs no space on a disk.
 */
public final class TrainerProcess {
  public static final int MAX_LOG_SIZE = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(TrainerProcess.class);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);
  private static final int BUFFER_SIZE = 8192;
  private static final int MAX_SIZE_LINE_LENGTH = 32;

  private static final String START_SCRIPT =
      """
      case $1 in */*) [ -f "$1" ] && [ -x "$1" ] ;; *) command -v "$1" >/dev/null ;; esac ||
        { echo "$1 is missing or not executable" >&2; exit 127; }
      echo
      """;

  private static final String RUN_SCRIPT =
      START_SCRIPT
          + """
          (exec "$@" >&2) || exit
          if [ -f "$NAREVA_OUTPUT" ] && [ ! -h "$NAREVA_OUTPUT" ]; then
            command -p wc -c <"$NAREVA_OUTPUT" && command -p cat <"$NAREVA_OUTPUT"
          fi
          """;

  /** Parses the {@code size} bytes of {@code NAREVA_OUTPUT}. */
  interface OutputParser<T> {
    T parseOutput(InputStream input, long size) throws IOException;
  }

  private TrainerProcess() {}

  /** Returns the command line that runs {@code command} for {@link #run}. */
  static List<String> wrapCommand(List<String> command) {
    return wrapInShell(RUN_SCRIPT, command);
  }

  /** As {@link #wrapCommand}, but the shell exits instead of starting {@code command}. */
  static List<String> wrapProbe(List<String> command) {
    return wrapInShell(START_SCRIPT, command);
  }

  /**
   * Returns the parsed output, or empty if the command succeeded without writing a regular file.
   * Call it on a platform thread: bubblewrap ends with the thread that started it.
   *
   * @throws TrainerSetupException if the command was not started
   */
  static <T> Optional<T> run(ProcessBuilder builder, Path logFile, OutputParser<T> parser)
      throws IOException, InterruptedException {
    Process process;
    try {
      process = builder.start();
    } catch (IOException failure) {
      throw new TrainerSetupException(failure);
    }
    Thread copier = startThread("trainer-log", () -> copyLog(process.getErrorStream(), logFile));
    // A read from a pipe ignores interrupts.
    var output = new FutureTask<>(() -> readOutput(process.getInputStream(), logFile, parser));
    var _ = startThread("trainer-output", output);
    try {
      process.getOutputStream().close();
      Optional<T> result = output.get();
      int status = process.waitFor();
      if (status != 0) {
        throw new IOException("the command exited with status " + status);
      }
      return result;
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw new IllegalStateException("cannot parse NAREVA_OUTPUT", failure);
    } finally {
      if (process.isAlive()) {
        killTree(process);
      }
      Uninterruptibles.joinUninterruptibly(copier, EXIT_TIMEOUT);
    }
  }

  private static List<String> wrapInShell(String script, List<String> command) {
    return Stream.concat(Stream.of("/bin/sh", "-c", script, "trainer"), command.stream()).toList();
  }

  private static Thread startThread(String name, Runnable task) {
    return Thread.ofPlatform().daemon().name(name).start(task);
  }

  private static <T> Optional<T> readOutput(InputStream input, Path logFile, OutputParser<T> parser)
      throws IOException {
    try (input) {
      if (input.read() < 0) {
        throw new TrainerSetupException(
            new IOException("its sandbox or its program is unusable; see " + logFile));
      }
      Long size = Longs.tryParse(readSizeLine(input));
      if (size == null) {
        return Optional.empty();
      }
      T result = parser.parseOutput(input, size);
      input.transferTo(OutputStream.nullOutputStream());
      return Optional.of(result);
    }
  }

  private static String readSizeLine(InputStream input) throws IOException {
    var line = new StringBuilder();
    for (int next; line.length() < MAX_SIZE_LINE_LENGTH && (next = input.read()) >= 0; ) {
      if (next == '\n') {
        break;
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  private static void killTree(Process process) throws InterruptedException {
    List<ProcessHandle> descendants = process.descendants().toList();
    process.toHandle().destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
    process.waitFor(EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Reads to the end also if the log cannot be written, since a closed pipe fails the command. */
  private static void copyLog(InputStream input, Path logFile) {
    try (input) {
      try {
        writeLog(input, logFile);
      } catch (IOException e) {
        LOGGER.warn("cannot write {}: {}", logFile, e.toString());
        input.transferTo(OutputStream.nullOutputStream());
      }
    } catch (IOException e) {
      LOGGER.warn("cannot read the trainer's log: {}", e.toString());
    }
  }

  /** Starts a new file for each run and each {@link #MAX_LOG_SIZE} bytes, and keeps one before. */
  private static void writeLog(InputStream input, Path logFile) throws IOException {
    byte[] buffer = new byte[BUFFER_SIZE];
    for (int count = 0; count >= 0; ) {
      try (OutputStream output = rotateLog(logFile)) {
        for (int size = 0;
            size < MAX_LOG_SIZE && (count = input.read(buffer)) >= 0;
            size += count) {
          output.write(buffer, 0, count);
        }
      }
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
