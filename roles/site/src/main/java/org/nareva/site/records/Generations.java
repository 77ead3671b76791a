package org.nareva.site.records;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Striped;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nareva.config.NodeConfig;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory {@code records} of a site. Each import writes a generation: the first task's
 * snapshot in {@code NAME}, and the stored exports in {@code NAME.exports}. One atomic replacement
 * of the link {@code current} invalidates every earlier snapshot, of every task.
 */
final class Generations {
  static final String DIRECTORY_NAME = "records";
  static final String LINK_NAME = "current";
  static final String PREFIX = "snapshot-";

  private static final Logger LOGGER = LoggerFactory.getLogger(Generations.class);
  private static final String EXPORTS_SUFFIX = ".exports";

  /** Beside {@code node.toml}, so that it outlives a lost or rolled-back data directory. */
  static final String MARKER_NAME = "last-import";

  private static final long NO_GENERATION = -1;

  /** Format 5 numbered no generation, so its own counts as 0. */
  private static final Pattern NUMBERED_NAME = Pattern.compile(PREFIX + "(\\d{1,18})-.*");

  /** A file lock excludes only other processes. */
  private static final Striped<Lock> THREAD_LOCKS = Striped.lazyWeakLock(1 << 16);

  private final NodeConfig config;
  private final Path root;

  Generations(NodeConfig config) {
    this.config = config;
    root = config.getDataDirectory().toAbsolutePath().resolve(DIRECTORY_NAME);
  }

  Path getLink() {
    return root.resolve(LINK_NAME);
  }

  Path getSnapshotDirectory(String generation) {
    return root.resolve(generation);
  }

  static Path getExportsDirectory(Path snapshotDirectory) {
    return snapshotDirectory.resolveSibling(snapshotDirectory.getFileName() + EXPORTS_SUFFIX);
  }

  /** Returns the newest generation's name. An unreadable link is an error, not an absent one. */
  Optional<String> findCurrent() throws IOException {
    try {
      return Optional.of(String.valueOf(Files.readSymbolicLink(getLink()).getFileName()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** As {@link #findCurrent}, unless the data directory has lost a later import. */
  Optional<String> findUsable() throws IOException {
    long confirmedNumber = readMarker();
    Optional<String> current = findCurrent();
    if (parseNumber(current) < confirmedNumber) {
      throw new ImportRequiredException(
          "the data directory lacks the last import, which may have withdrawn patients");
    }
    return current;
  }

  /** Waits for any other import or derivation. Closing the result releases the lock. */
  Closeable acquireLock() throws IOException {
    DurableFiles.createDirectories(root);
    Lock threadLock = THREAD_LOCKS.get(root.toRealPath());
    try {
      threadLock.lockInterruptibly();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for an import");
    }
    try {
      FileChannel channel = lockFile(root.resolve("lock"));
      return () -> {
        try {
          channel.close();
        } finally {
          threadLock.unlock();
        }
      };
    } catch (IOException | RuntimeException e) {
      threadLock.unlock();
      throw e;
    }
  }

  /** Returns the next generation's snapshot directory, which only its owner can read. */
  Path createNext() throws IOException {
    long number = Longs.max(0, readMarker(), parseNumber(findCurrent())) + 1;
    return Files.createTempDirectory(root, PREFIX + number + "-");
  }

  /** Makes the complete generation in {@code directory} the newest. */
  void publishGeneration(Path directory) throws IOException {
    DurableFiles.syncCreated(directory);
    DurableFiles.syncCreated(getExportsDirectory(directory));
    replaceLink(directory);
  }

  /** Points the link beside {@code directory} to it. */
  static void replaceLink(Path directory) throws IOException {
    Path link = directory.resolveSibling(PREFIX + "link");
    DurableFiles.move(
        Files.createSymbolicLink(link, Objects.requireNonNull(directory.getFileName())),
        directory.resolveSibling(LINK_NAME));
  }

  /** Records that the newest generation may have withdrawn patients. */
  void writeMarker() throws IOException {
    DurableFiles.write(
        getMarker(), (parseNumber(findCurrent()) + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** As {@link #writeMarker}, for a running site, whose node directory can be read-only. */
  void advanceMarker() {
    try {
      if (readMarker() < parseNumber(findCurrent())) {
        writeMarker();
      }
    } catch (IOException failure) {
      LOGGER.warn(
          "cannot write {} ({}), so run 'nareva records import' before you start the site on an empty or earlier data directory",
          getMarker(),
          failure.toString());
    }
  }

  /** Deletes every copy of another generation than the newest. Requires the lock. */
  void deleteOthers() throws IOException {
    String current = findCurrent().orElse("");
    for (String name : DurableFiles.listNames(root)) {
      if (name.startsWith(PREFIX)
          && !name.equals(current)
          && !name.equals(current + EXPORTS_SUFFIX)) {
        DurableFiles.deleteRecursively(root.resolve(name));
      }
    }
    TaskDirectories.deleteSnapshotsExcept(config, current);
  }

  private static FileChannel lockFile(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      var _ = channel.lock();
      return channel;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private Path getMarker() {
    return config.getFile().resolveSibling(MARKER_NAME);
  }

  private long readMarker() throws IOException {
    try {
      Long number =
          Longs.tryParse(Files.readString(getMarker(), StandardCharsets.ISO_8859_1).strip());
      if (number == null) {
        throw new ImportRequiredException(getMarker() + " is damaged, so delete it");
      }
      return number;
    } catch (NoSuchFileException _) {
      return NO_GENERATION;
    }
  }

  private static long parseNumber(Optional<String> generation) {
    if (generation.isEmpty()) {
      return NO_GENERATION;
    }
    Matcher matcher = NUMBERED_NAME.matcher(generation.get());
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
