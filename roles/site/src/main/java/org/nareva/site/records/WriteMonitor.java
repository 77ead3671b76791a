package org.nareva.site.records;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a file that was created and written under its final name from one that was renamed there.
 * Their times can be equal, but the kernel's events differ. A user may have only few watch
 * services, so the process shares one. Thread-safe.
 */
final class WriteMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteMonitor.class);

  /** The JDK passes the events on from another thread. */
  private static final Duration EVENT_DELAY = Duration.ofSeconds(1);

  /** By real path: whether the last event was a write. */
  private static final Map<Path, Boolean> WRITE_FLAGS = new HashMap<>();

  private static @Nullable WatchService service;

  private WriteMonitor() {}

  static synchronized void watchFile(Path file) {
    try {
      Path path = file.toRealPath();
      if (service == null) {
        service = FileSystems.getDefault().newWatchService();
      }
      var _ =
          Objects.requireNonNullElse(path.getParent(), path)
              .register(
                  service,
                  StandardWatchEventKinds.ENTRY_CREATE,
                  StandardWatchEventKinds.ENTRY_MODIFY);
      WRITE_FLAGS.putIfAbsent(path, false);
    } catch (IOException failure) {
      LOGGER.debug("only the times of {} show its renames: {}", file, failure.toString());
    }
  }

  /** Returns false without evidence, as for a write from another machine or before the start. */
  static boolean wasWrittenInPlace(Path realPath) {
    if (readFlag(realPath) == null) {
      return false;
    }
    Uninterruptibles.sleepUninterruptibly(EVENT_DELAY);
    return Boolean.TRUE.equals(readFlag(realPath));
  }

  /** The JDK drops a directory's events once 512 are unread. */
  static synchronized void readEvents() {
    for (WatchKey key = pollKey(); key != null; key = pollKey()) {
      for (WatchEvent<?> event : key.pollEvents()) {
        if (event.context() instanceof Path name) {
          WRITE_FLAGS.replace(
              ((Path) key.watchable()).resolve(name),
              event.kind().equals(StandardWatchEventKinds.ENTRY_MODIFY));
        }
      }
      key.reset();
    }
  }

  private static synchronized @Nullable Boolean readFlag(Path realPath) {
    readEvents();
    return WRITE_FLAGS.get(realPath);
  }

  private static @Nullable WatchKey pollKey() {
    return service == null ? null : service.poll();
  }
}
