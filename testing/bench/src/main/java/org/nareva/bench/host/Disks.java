package org.nareva.bench.host;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nareva.storage.DurableFiles;

/** Damage to the data directories of stopped processes. */
final class Disks {
  /** A replica's complete payload or model, or a site's payload or model. */
  private static final Pattern STORED_FILE =
      Pattern.compile("(payloads|models)/\\p{XDigit}{64}(-\\d+)?|outbox/\\d+\\.payload");

  private static final int FLIPPED_BYTE_COUNT = 16;

  private Disks() {}

  static void takeSnapshot(Path directory, Path snapshot) throws IOException {
    if (!Files.exists(snapshot)) {
      // A host that dies meanwhile must not leave a partial snapshot.
      Path partial = snapshot.resolveSibling(snapshot.getFileName() + ".part");
      DurableFiles.deleteRecursively(partial);
      copyDirectory(directory, partial);
      Files.move(partial, snapshot);
    }
  }

  static void restoreSnapshot(Path snapshot, Path directory) throws IOException {
    wipeDirectory(directory);
    copyDirectory(snapshot, directory);
    DurableFiles.syncRecursively(directory);
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    for (Path file : listFiles(source)) {
      Path copy = target.resolve(source.relativize(file));
      if (Files.isDirectory(file)) {
        Files.createDirectories(copy);
      } else {
        Files.copy(file, copy);
      }
    }
  }

  static void wipeDirectory(Path directory) throws IOException {
    DurableFiles.deleteRecursively(directory);
    Files.createDirectories(directory);
  }

  /** Flips bytes in the middle of the newest stored file that is not excluded; returns its name. */
  static Optional<String> corruptNewestFile(Path directory, Set<String> excludedNames)
      throws IOException {
    Optional<Path> newest =
        listFiles(directory).stream()
            .filter(file -> STORED_FILE.matcher(directory.relativize(file).toString()).matches())
            .filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
            .filter(file -> !excludedNames.contains(file.toFile().getName()))
            .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
    if (newest.isPresent()) {
      flipBytes(newest.get());
    }
    return newest.map(file -> file.toFile().getName());
  }

  /** Keeps the size and the modification time, as a failing disk does. */
  private static void flipBytes(Path path) throws IOException {
    FileTime modified = Files.getLastModifiedTime(path);
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long start = file.length() / 2;
      long end = Math.min(file.length(), start + FLIPPED_BYTE_COUNT);
      for (long offset = start; offset < end; offset++) {
        file.seek(offset);
        int value = file.read();
        file.seek(offset);
        file.write(~value);
      }
    }
    Files.setLastModifiedTime(path, modified);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(directory)) {
      return files.toList();
    }
  }
}
