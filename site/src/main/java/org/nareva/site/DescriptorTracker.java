package org.nareva.site;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.nareva.protocol.config.FileStamp;

/**
 * Identifies modifications without a file descriptor: a truncation by path, or a new mtime. inotify
 * reports them as writes, and no close follows. A write has a descriptor if the file was open, or
 * if it grew, since its open may precede the watch.
 *
 * <p>Readers can overflow a queue with open events, so it has an inotify instance of its own. After
 * an overflow it identifies none in a file until a writer closes it. Not thread-safe.
 */
final class DescriptorTracker {
  private static final int EVENT_MASK =
      OpenWriters.EVENT_MASK | Inotify.OPEN | Inotify.CLOSE_NOWRITE;

  private record FileKey(int watchId, String name) {}

  private static final class FileState {
    int openCount;
    long size = -1;
    boolean isModified;
    boolean hasDescriptorWrite;
  }

  private final Inotify inotify;
  private final Map<Path, Integer> watchIds = new HashMap<>();
  private final Map<Integer, Path> pathsByWatchId = new HashMap<>();
  private final Map<FileKey, FileState> states = new HashMap<>();
  private boolean hasOverflowed;

  DescriptorTracker() throws IOException {
    inotify = new Inotify();
  }

  void watchPath(Path realPath) throws IOException {
    applyEvents();
    int watchId = inotify.addWatch(realPath, EVENT_MASK);
    watchIds.put(realPath, watchId);
    if (pathsByWatchId.put(watchId, realPath) == null) {
      String[] names = realPath.toFile().list();
      for (String name : names == null ? new String[] {""} : names) {
        updateSize(new FileKey(watchId, name));
      }
    }
  }

  /**
   * Returns whether a file has been modified since a writer last closed it, and only by path.
   *
   * @param name an entry of {@code watchedPath}, or empty for that file itself
   */
  boolean isModifiedOnlyByPath(Path watchedPath, String name) {
    applyEvents();
    FileState state = states.get(new FileKey(watchIds.getOrDefault(watchedPath, -1), name));
    return state != null && state.isModified && !state.hasDescriptorWrite;
  }

  private void applyEvents() {
    Set<FileKey> changedKeys = new HashSet<>();
    Map<Integer, FileState> statesByCookie = new HashMap<>();
    for (Inotify.Event event : inotify.readEvents()) {
      var key = new FileKey(event.watchId(), event.name());
      FileState state = getState(key);
      changedKeys.add(key);
      switch (event.mask()) {
        case Inotify.OPEN -> state.openCount++;
        case Inotify.CLOSE_NOWRITE -> state.openCount = Math.max(0, state.openCount - 1);
        case Inotify.MODIFY -> {
          state.isModified = true;
          state.hasDescriptorWrite |= state.openCount > 0;
        }
        case Inotify.CLOSE_WRITE -> {
          var closedState = new FileState();
          closedState.openCount = Math.max(0, state.openCount - 1);
          closedState.size = Long.MAX_VALUE; // The closed writer caused the growth.
          states.put(key, closedState);
        }
        case Inotify.MOVED_FROM -> statesByCookie.put(event.cookie(), states.remove(key));
        case Inotify.MOVED_TO ->
            states.put(key, statesByCookie.getOrDefault(event.cookie(), new FileState()));
        case Inotify.DELETE -> states.remove(key);
        case Inotify.QUEUE_OVERFLOW -> {
          // A writer's open may have been dropped, so only a close makes a file's state known.
          states.values().forEach(each -> each.hasDescriptorWrite = true);
          hasOverflowed = true;
        }
        default -> {}
      }
    }
    changedKeys.forEach(this::updateSize);
  }

  private FileState getState(FileKey key) {
    return states.computeIfAbsent(
        key,
        _ -> {
          var state = new FileState();
          state.hasDescriptorWrite = hasOverflowed;
          return state;
        });
  }

  private void updateSize(FileKey key) {
    long size = readSize(key);
    if (size < 0) {
      states.remove(key);
      return;
    }
    FileState state = getState(key);
    state.hasDescriptorWrite |= state.isModified && size > state.size;
    state.size = size;
  }

  /** Returns -1 if the file is unreadable. */
  private long readSize(FileKey key) {
    Path path = pathsByWatchId.get(key.watchId());
    try {
      return path == null ? -1 : FileStamp.read(path.resolve(key.name())).size();
    } catch (InvalidPathException _) {
      return -1; // The locale cannot encode the name.
    }
  }
}
