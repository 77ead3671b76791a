package org.nareva.site;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a stalled export from a complete one without reading a row: its writer has not closed it.
 * inotify shows every local writer once a path is watched, and {@code /proc} shows earlier ones of
 * this user. A user has few inotify instances, so a process's sites share one. Thread-safe.
 */
final class OpenWriters {
  static final OpenWriters INSTANCE = new OpenWriters();

  private static final Logger LOGGER = LoggerFactory.getLogger(OpenWriters.class);
  private static final int EVENT_MASK =
      Inotify.MODIFY | Inotify.CLOSE_WRITE | Inotify.MOVED_FROM | Inotify.MOVED_TO | Inotify.DELETE;

  private final Map<Path, Integer> watchIds = new HashMap<>();
  private final SetMultimap<Integer, String> unclosedNames = HashMultimap.create();
  private final Map<Integer, Long> removalCounts = new HashMap<>();
  private @Nullable Inotify inotify;
  private boolean hasLoggedFailure;
  private long overflowCount;

  private OpenWriters() {}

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

  /** Returns whether a writer holds {@code path}, or any file below it, open. */
  boolean hasWriter(Path path) {
    try {
      Path realPath = path.toRealPath();
      return hasUnclosedWrite(realPath)
          || containsEntry(
              Path.of("/proc"),
              process ->
                  containsEntry(
                      process.resolve("fd"), descriptor -> writesTo(descriptor, realPath)));
    } catch (IOException _) {
      return false; // Whoever reads the path gets the cause.
    }
  }

  /** Returns a count that increases if {@code directory} loses an entry that could hold records. */
  synchronized long getRemovalCount(Path directory) {
    applyEvents();
    try {
      int watchId = watchIds.getOrDefault(directory.toRealPath(), -1);
      return overflowCount + removalCounts.getOrDefault(watchId, 0L);
    } catch (IOException _) {
      return -1; // The directory has been removed.
    }
  }

  private synchronized boolean hasUnclosedWrite(Path realPath) {
    applyEvents();
    return unclosedNames.containsEntry(
            watchIds.get(realPath.getParent()), String.valueOf(realPath.getFileName()))
        || watchIds.entrySet().stream()
            .anyMatch(
                watch ->
                    watch.getKey().startsWith(realPath)
                        && unclosedNames.containsKey(watch.getValue()));
  }

  private void applyEvents() {
    if (inotify == null) {
      return;
    }
    for (Inotify.Event event : inotify.readEvents()) {
      if (event.mask() == Inotify.QUEUE_OVERFLOW) {
        overflowCount++;
      } else if ((event.mask() & (Inotify.DELETE | Inotify.MOVED_FROM)) != 0
          && !RecordsPath.isReaderFile(event.name(), /* size= */ 0)) {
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
  private static boolean writesTo(Path descriptor, Path realPath) {
    try {
      return Files.readSymbolicLink(descriptor).startsWith(realPath)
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
