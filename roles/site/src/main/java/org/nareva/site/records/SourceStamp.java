package org.nareva.site.records;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import org.nareva.config.FileStamp;

/**
 * The state of the file or directory that {@code records.csv} names.
 *
 * @param realPath empty if nothing is there
 * @param fingerprint of the inode, size and change time of each file
 */
record SourceStamp(String realPath, long inode, long fingerprint) {
  static final SourceStamp ABSENT = new SourceStamp("", 0, 0);

  /** Covers the other renames of the same export, until the site's next poll. */
  private static final Duration RENAME_WINDOW = Duration.ofSeconds(2);

  /**
   * Follows links, and omits {@code dataDirectory} and the import's marker below {@code source}.
   */
  static SourceStamp read(Path source, Path dataDirectory) {
    long[] fingerprint = {0};
    var visitor =
        new SimpleFileVisitor<Path>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
              throws IOException {
            return isDataDirectory(directory, dataDirectory)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            return !file.equals(source) && file.endsWith(Generations.MARKER_NAME)
                ? FileVisitResult.CONTINUE
                : addFile(file);
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return addFile(file);
          }

          // A sum does not depend on the order of the entries.
          private FileVisitResult addFile(Path file) {
            FileStamp stamp = FileStamp.read(file);
            String state =
                "%s\0%d %d %s"
                    .formatted(
                        source.relativize(file), stamp.inode(), stamp.size(), stamp.changeTime());
            fingerprint[0] +=
                Hashing.farmHashFingerprint64().hashString(state, StandardCharsets.UTF_8).asLong();
            return FileVisitResult.CONTINUE;
          }
        };
    try {
      String realPath = source.toRealPath().toString();
      long inode = FileStamp.read(source).inode();
      Files.walkFileTree(source, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, visitor);
      return new SourceStamp(realPath, inode, fingerprint[0]);
    } catch (IOException _) {
      return ABSENT;
    }
  }

  static boolean isDataDirectory(Path directory, Path dataDirectory) throws IOException {
    return Files.exists(dataDirectory) && Files.isSameFile(directory, dataDirectory);
  }

  boolean isSameFile(SourceStamp other) {
    return realPath.equals(other.realPath) && inode == other.inode;
  }

  /**
   * Returns whether a complete export has replaced {@code previous}: a link names another path, or
   * the new file's last change was its rename and not a write.
   */
  boolean replacesAtomically(SourceStamp previous) {
    if (equals(ABSENT) || isSameFile(previous)) {
      return false;
    }
    if (!previous.equals(ABSENT) && !realPath.equals(previous.realPath)) {
      return true;
    }
    try {
      Path path = Path.of(realPath);
      Instant changeTime = FileStamp.read(path).changeTime();
      if (!changeTime.equals(Files.getLastModifiedTime(path).toInstant())) {
        return true;
      }
      // A rename in the clock tick of the last write shows only in the directory's time, which a
      // new file's creation sets before its writes.
      Duration delay =
          Duration.between(
              changeTime, Files.getLastModifiedTime(path.resolveSibling("")).toInstant());
      return Files.isRegularFile(path)
          && Files.size(path) > 0
          && !delay.isNegative()
          && delay.compareTo(RENAME_WINDOW) < 0
          && !WriteMonitor.wasWrittenInPlace(path);
    } catch (IOException _) {
      return false; // It has been deleted again.
    }
  }
}
