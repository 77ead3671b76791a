package org.nareva.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * The class-data sharing archive of all node processes: their classes, parsed and verified once. It
 * is stored beside the jars, and named after them and the JDK. journal/performance/regional-cost.md
 * has the gain.
 */
public final class ClassArchive {
  /** With fewer processes, the archive costs more than it saves in one start. */
  private static final int MIN_PROCESS_COUNT = 50;

  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
  private static final String FILE_FORMAT = "classes-%s.jsa";

  private ClassArchive() {}

  /** Creates the archive for a package, whose installed directory no node can write. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    createArchive(findPath(System.getProperty("java.class.path")).orElseThrow());
  }

  /** Returns the JVM options that map the archive, or none if it does not exist. */
  static List<String> findOptions() {
    return findPath(System.getProperty("java.class.path"))
        .filter(Files::exists)
        .map(
            archive ->
                List.of(
                    "-XX:SharedArchiveFile=" + archive,
                    // A relocated archive would be copied into the memory of each process.
                    "-XX:ArchiveRelocationMode=0"))
        .orElse(List.of());
  }

  /**
   * Creates the archive before this machine starts {@code processCount} nodes, if that is faster
   * and its directory is writable. A failure is only logged.
   */
  public static void prepareForProcesses(int processCount) {
    Optional<Path> archive =
        findPath(System.getProperty("java.class.path"))
            .filter(path -> Files.notExists(path) && Files.isWritable(path.resolveSibling(".")));
    if (processCount >= MIN_PROCESS_COUNT && archive.isPresent()) {
      try {
        createArchive(archive.get());
      } catch (IOException e) {
        LoggerFactory.getLogger(ClassArchive.class)
            .warn("nodes start without a class archive: {}", e.toString());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Returns nothing if {@code classPath} has a directory, which the JVM cannot archive. */
  static Optional<Path> findPath(String classPath) {
    List<String> entries = Splitter.on(File.pathSeparatorChar).splitToList(classPath);
    // The key has no directory, because the JVM accepts an archive that has moved with its jars.
    long runtimeSize = new File(System.getProperty("java.home"), "lib/modules").length();
    var key = new StringBuilder(Runtime.version() + " " + runtimeSize);
    for (String entry : entries) {
      var jar = new File(entry);
      if (!jar.isFile()) {
        return Optional.empty();
      }
      key.append(List.of(jar.getName(), jar.length(), jar.lastModified()));
    }
    String hash = Hashing.sha256().hashString(key, UTF_8).toString().substring(0, 16);
    return Optional.of(
        Path.of(entries.getFirst()).toAbsolutePath().resolveSibling(FILE_FORMAT.formatted(hash)));
  }

  private static void createArchive(Path archive) throws IOException, InterruptedException {
    Path workDirectory = Files.createTempDirectory(archive.getParent(), "classes-");
    try {
      Path classList = workDirectory.resolve("classes.txt");
      Path dump = workDirectory.resolve("classes.jsa");
      runJvm(workDirectory, createTrainingOptions(classList));
      runJvm(
          workDirectory,
          List.of(
              "-Xshare:dump",
              "-XX:SharedClassListFile=" + classList,
              "-XX:SharedArchiveFile=" + dump));
      deleteArchives(archive.resolveSibling("."));
      Files.move(dump, archive, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      MoreFiles.deleteRecursively(workDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  static List<String> createTrainingOptions(Path classList) {
    return List.of(
        "-XX:DumpLoadedClassList=" + classList, "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
  }

  private static void runJvm(Path workDirectory, List<String> extraOptions)
      throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(JvmCommand.MODULE_OPTIONS);
    options.addAll(extraOptions);
    List<String> arguments = List.of(workDirectory.resolve("federation").toString());
    var builder =
        new ProcessBuilder(JvmCommand.createCommand(options, SampleRound.class, arguments));
    builder.environment().remove("JAVA_TOOL_OPTIONS"); // An agent would prevent the dump.
    Process process =
        builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    try {
      if (!process.waitFor(STEP_TIMEOUT) || process.exitValue() != 0) {
        throw new IOException("the JVM with " + extraOptions.getFirst() + " failed or timed out");
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** A process that has mapped a deleted archive keeps it. */
  private static void deleteArchives(Path directory) throws IOException {
    try (DirectoryStream<Path> archives =
        Files.newDirectoryStream(directory, FILE_FORMAT.formatted("*"))) {
      for (Path archive : archives) {
        Files.deleteIfExists(archive);
      }
    }
  }
}
