package org.nareva.site;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.config.FileStamp;

/** Detects changes to a records file, or to an own trainer's records directory. Thread-safe. */
final class RecordsPath {
  private static final Set<String> EMPTY_FILE_SUFFIXES = Set.of("-wal", "-journal", ".lock");

  private final Path path;

  /** The result of the last walk, or null if the path was no directory. */
  private volatile @Nullable FileStamp directoryStamp;

  RecordsPath(Path path) {
    this.path = path;
  }

  /** Returns the present stamp, and has {@link OpenWriters} track all later writes. */
  synchronized FileStamp readStamp() {
    if (!Files.isDirectory(path)) {
      directoryStamp = null;
      // The directory shows a new file's first writes, and the file those through a link or mount.
      OpenWriters.INSTANCE.watchPath(path.toAbsolutePath().resolveSibling(""));
      OpenWriters.INSTANCE.watchPath(path);
      return FileStamp.read(path);
    }
    var visitor = new StampVisitor();
    try {
      Files.walkFileTree(path, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, visitor);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    var stamp = new FileStamp(visitor.hash, visitor.entryCount, Instant.EPOCH);
    directoryStamp = stamp;
    return stamp;
  }

  /** Like {@link #readStamp}, but walks no directory, which takes a time that reveals its size. */
  FileStamp getRecentStamp() {
    FileStamp stamp = directoryStamp;
    return stamp == null ? FileStamp.read(path) : stamp;
  }

  /** Returns whether {@code name} is a lock, or an SQLite file that holds no records. */
  static boolean isReaderFile(String name, long size) {
    return name.endsWith("-shm")
        || (size == 0 && EMPTY_FILE_SUFFIXES.stream().anyMatch(name::endsWith));
  }

  private static final class StampVisitor extends SimpleFileVisitor<Path> {
    long hash;
    long entryCount;

    @Override
    public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
      OpenWriters.INSTANCE.watchPath(directory);
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException failure) {
      // The trainer may have read a file that is gone. SQLite's files change the directory's ctime.
      long removalCount = OpenWriters.INSTANCE.getRemovalCount(directory);
      return addEntry(directory, failure == null ? "directory " + removalCount : "unreadable");
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
      return isReaderFile(file.toString(), attributes.size())
          ? FileVisitResult.CONTINUE
          : addEntry(file, FileStamp.read(file).toString());
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) {
      return failure instanceof NoSuchFileException
          ? FileVisitResult.CONTINUE
          : addEntry(file, FileStamp.read(file).toString());
    }

    /** A sum does not depend on the order of the entries. */
    private FileVisitResult addEntry(Path entry, String state) {
      hash +=
          Hashing.farmHashFingerprint64()
              .hashString(entry + "\0" + state, StandardCharsets.UTF_8)
              .asLong();
      entryCount++;
      return FileVisitResult.CONTINUE;
    }
  }
}
