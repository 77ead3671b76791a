package org.nareva.site.records;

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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.config.FileStamp;

/** Detects changes to a records file, or to an own trainer's records directory. Thread-safe. */
public final class RecordsPath {
  private static final Set<String> EMPTY_FILE_SUFFIXES = Set.of("-wal", "-journal", ".lock");

  private final Path path;
  private final Predicate<Path> isLocal;
  private final @Nullable Path dataDirectory;

  /** The result of the last walk, or null if the path was no directory. */
  private volatile @Nullable FileStamp directoryStamp;

  private volatile List<Path> symbolicLinks = List.of();
  private Map<Path, DirectoryState> directoryStates = Map.of();

  /**
   * One walk's view of a directory's own attributes, which locks and SQLite's files change too.
   *
   * @param readerEventCount was read before {@code stamp}
   * @param unexplainedStamp is the last one that no such file explains
   */
  private record DirectoryState(
      long readerEventCount, FileStamp stamp, FileStamp unexplainedStamp) {}

  RecordsPath(Path path) {
    this(path, FileSystemType::isLocal);
  }

  /** {@code isLocal} is false for a directory that another machine may change. */
  RecordsPath(Path path, Predicate<Path> isLocal) {
    this(path, isLocal, /* dataDirectory= */ null);
  }

  /** Ignores the site's own writes if {@code dataDirectory} is below {@code path}. */
  public RecordsPath(Path path, Path dataDirectory) {
    this(path, FileSystemType::isLocal, dataDirectory);
  }

  private RecordsPath(Path path, Predicate<Path> isLocal, @Nullable Path dataDirectory) {
    this.path = path;
    this.isLocal = isLocal;
    this.dataDirectory = dataDirectory;
  }

  /** Returns the present stamp, and has {@link OpenWriters} track all later writes. */
  public synchronized FileStamp readStamp() {
    if (!Files.isDirectory(path)) {
      directoryStamp = null;
      symbolicLinks = List.of();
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
    directoryStates = visitor.states;
    symbolicLinks = visitor.links;
    return stamp;
  }

  /** Like {@link #readStamp}, but walks no directory, which takes a time that reveals its size. */
  FileStamp getRecentStamp() {
    FileStamp stamp = directoryStamp;
    return stamp == null ? FileStamp.read(path) : stamp;
  }

  /** Follows the symbolic links that the last {@link #readStamp} found. */
  boolean hasWriter() {
    return OpenWriters.INSTANCE.hasWriter(
        Stream.concat(Stream.of(path), symbolicLinks.stream()).toList(), this::isDataDirectory);
  }

  private boolean isDataDirectory(Path candidate) {
    try {
      return dataDirectory != null && candidate.toRealPath().equals(dataDirectory.toRealPath());
    } catch (IOException _) {
      return false; // One of them does not exist.
    }
  }

  /** Returns whether {@code name} is a lock, or an SQLite file that holds no records. */
  static boolean isReaderFile(String name, long size) {
    return name.endsWith("-shm")
        || (size == 0 && EMPTY_FILE_SUFFIXES.stream().anyMatch(name::endsWith));
  }

  private final class StampVisitor extends SimpleFileVisitor<Path> {
    final Map<Path, DirectoryState> states = new HashMap<>();
    final List<Path> links = new ArrayList<>();
    long hash;
    long entryCount;

    @Override
    public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
      if (!directory.equals(path) && isDataDirectory(directory)) {
        return FileVisitResult.SKIP_SUBTREE;
      }
      OpenWriters.INSTANCE.watchPath(directory);
      if (Files.isSymbolicLink(directory)) {
        links.add(directory);
      }
      long readerEventCount = OpenWriters.INSTANCE.getReaderEventCount(directory);
      FileStamp stamp = FileStamp.read(directory);
      states.put(directory, new DirectoryState(readerEventCount, stamp, stamp));
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException failure) {
      // The trainer may have read a file that is gone. For another machine's, only the ctime shows
      // it.
      long removalCount = OpenWriters.INSTANCE.getRemovalCount(directory);
      return addEntry(
          directory,
          failure == null ? removalCount + " " + updateUnexplainedStamp(directory) : "unreadable");
    }

    /**
     * Listing the directory has waited for its lock, so each local change in its stamp has an
     * event. On a shared file system, such an event may coincide with another machine's change.
     */
    private FileStamp updateUnexplainedStamp(Path directory) {
      DirectoryState state = Objects.requireNonNull(states.get(directory));
      DirectoryState previous = directoryStates.get(directory);
      if (previous != null
          && (previous.stamp().equals(state.stamp())
              || (previous.readerEventCount() != OpenWriters.INSTANCE.getReaderEventCount(directory)
                  && isLocal.test(directory)))) {
        state =
            new DirectoryState(
                state.readerEventCount(), state.stamp(), previous.unexplainedStamp());
        states.put(directory, state);
      }
      return state.unexplainedStamp();
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
      if (isReaderFile(file.toString(), attributes.size())) {
        return FileVisitResult.CONTINUE;
      }
      // The directory's watch misses the writes under another name.
      if (Files.isSymbolicLink(file)) {
        links.add(file);
        OpenWriters.INSTANCE.watchPath(file);
      } else if (hasHardLink(file)) {
        OpenWriters.INSTANCE.watchPath(file);
      }
      return addEntry(file, FileStamp.read(file).toString());
    }

    private static boolean hasHardLink(Path file) {
      try {
        return (Integer) Files.getAttribute(file, "unix:nlink") > 1;
      } catch (IOException _) {
        return false; // Its stamp shows that it is unreadable.
      }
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
