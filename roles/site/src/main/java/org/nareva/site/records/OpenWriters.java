package org.nareva.site.records;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.config.FileStamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a stalled export from a complete one without reading a row: its writer has not closed it.
 * inotify shows every local writer once a path is watched, and {@code /proc} shows earlier ones of
 * this user. A user has few inotify instances, so a process's sites share one. Thread-safe.
 */
final class OpenWriters {
  static final OpenWriters INSTANCE = new OpenWriters(ReadLease::isAvailable);

  private static final Logger LOGGER = LoggerFactory.getLogger(OpenWriters.class);
  private static final int REMOVAL_MASK = Inotify.DELETE | Inotify.MOVED_FROM;
  private static final int ENTRY_MASK = REMOVAL_MASK | Inotify.CREATE | Inotify.MOVED_TO;
  private static final int EVENT_MASK = ENTRY_MASK | Inotify.MODIFY | Inotify.CLOSE_WRITE;

  private final Predicate<Path> isClosed;
  private final Map<Path, Integer> watchIds = new HashMap<>();
  private final SetMultimap<Integer, String> unclosedNames = HashMultimap.create();
  private final Map<Integer, Long> removalCounts = new HashMap<>();
  private final Map<Integer, Long> readerEventCounts = new HashMap<>();
  private @Nullable Inotify inotify;
  private boolean hasLoggedFailure;
  private long overflowCount;

  /**
   * {@code isClosed} may prove that a file has no writer. inotify reports a truncation by path, or
   * a new mtime, as a write that no close follows.
   */
  OpenWriters(Predicate<Path> isClosed) {
    this.isClosed = isClosed;
  }

  /** Tracks the writes to the file that {@code path} names now, or to that directory's entries. */
  synchronized void watchPath(Path path) {
    try {
      if (inotify == null) {
        inotify = new Inotify();
      }
      applyEvents();
      Path realPath = path.toRealPath();
      watchIds.put(realPath, inotify.addWatch(realPath, EVENT_MASK));
    } catch (IOException failure) {
      if (!hasLoggedFailure && Files.isReadable(path)) {
        hasLoggedFailure = true;
        LOGGER.warn("cannot detect another user's unfinished export: {}", failure.getMessage());
      }
    }
  }

  /** Returns whether a writer holds one of {@code paths}, or records below it, open. */
  boolean hasWriter(Path... paths) {
    return hasWriter(List.of(paths), /* isExcluded= */ _ -> false);
  }

  /** Ignores the open files in a subdirectory of {@code paths} that {@code isExcluded}. */
  boolean hasWriter(List<Path> paths, Predicate<Path> isExcluded) {
    Set<Path> realPaths = new HashSet<>();
    for (Path path : paths) {
      try {
        realPaths.add(path.toRealPath());
      } catch (IOException _) {
        // Whoever reads the path gets the cause.
      }
    }
    // /proc is first, because closing a lease's descriptor releases this process's record locks.
    return containsEntry(
            Path.of("/proc"),
            process ->
                containsEntry(
                    process.resolve("fd"),
                    descriptor -> writesTo(descriptor, realPaths, isExcluded)))
        || hasUnclosedWrite(realPaths);
  }

  /** Returns a count that increases if {@code directory} loses an entry that could hold records. */
  synchronized long getRemovalCount(Path directory) {
    return getEventCount(removalCounts, directory) + overflowCount;
  }

  /** Returns how often a lock or an SQLite file was created in {@code directory}, or removed. */
  synchronized long getReaderEventCount(Path directory) {
    return getEventCount(readerEventCounts, directory);
  }

  private long getEventCount(Map<Integer, Long> counts, Path directory) {
    applyEvents();
    try {
      return counts.getOrDefault(watchIds.getOrDefault(directory.toRealPath(), -1), 0L);
    } catch (IOException _) {
      return -1; // The directory has been removed.
    }
  }

  private synchronized boolean hasUnclosedWrite(Set<Path> realPaths) {
    applyEvents();
    return realPaths.stream()
            .anyMatch(
                path ->
                    unclosedNames.containsEntry(
                            watchIds.get(path.getParent()), String.valueOf(path.getFileName()))
                        && !isClosed.test(path))
        || watchIds.entrySet().stream()
            .anyMatch(
                watch ->
                    unclosedNames.containsKey(watch.getValue())
                        && isWithin(watch.getKey(), realPaths)
                        && unclosedNames.get(watch.getValue()).stream()
                            .anyMatch(name -> mayHaveWriter(watch.getKey(), name)));
  }

  private static boolean isWithin(Path path, Set<Path> ancestors) {
    return Stream.iterate(path, Objects::nonNull, Path::getParent).anyMatch(ancestors::contains);
  }

  /** An empty {@code name} stands for {@code path} itself. */
  private boolean mayHaveWriter(Path path, String name) {
    try {
      Path file = path.resolve(name);
      return !isReaderFile(file) && !isClosed.test(file);
    } catch (InvalidPathException _) {
      return true; // The locale cannot encode the name.
    }
  }

  private static boolean isReaderFile(Path file) {
    return RecordsPath.isReaderFile(file.toString(), FileStamp.read(file).size());
  }

  private void applyEvents() {
    if (inotify == null) {
      return;
    }
    for (Inotify.Event event : inotify.readEvents()) {
      if (event.mask() == Inotify.QUEUE_OVERFLOW) {
        overflowCount++;
      } else if (RecordsPath.isReaderFile(event.name(), /* size= */ 0)) {
        if ((event.mask() & ENTRY_MASK) != 0) {
          readerEventCounts.merge(event.watchId(), 1L, Long::sum);
        }
      } else if ((event.mask() & REMOVAL_MASK) != 0) {
        removalCounts.merge(event.watchId(), 1L, Long::sum);
      }
      switch (event.mask()) {
        case Inotify.MODIFY -> unclosedNames.put(event.watchId(), event.name());
        case Inotify.QUEUE_OVERFLOW -> unclosedNames.clear(); // Any close may have been dropped.
        default -> unclosedNames.remove(event.watchId(), event.name());
      }
    }
  }

  /** The link's own permissions are the descriptor's access mode. */
  private static boolean writesTo(
      Path descriptor, Set<Path> realPaths, Predicate<Path> isExcluded) {
    try {
      Path file = Files.readSymbolicLink(descriptor);
      return isWithin(file, realPaths)
          && Stream.iterate(file, path -> !realPaths.contains(path), Path::getParent)
              .noneMatch(isExcluded)
          && !isReaderFile(file)
          && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
              .contains(PosixFilePermission.OWNER_WRITE);
    } catch (IOException _) {
      return false; // It has been closed.
    }
  }

  private static boolean containsEntry(Path directory, DirectoryStream.Filter<Path> filter) {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, filter)) {
      return entries.iterator().hasNext();
    } catch (IOException | DirectoryIteratorException _) {
      return false; // The process has ended, or is another user's.
    }
  }
}
