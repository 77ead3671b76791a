package org.nareva.site.records;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.nareva.site.records.CLibrary.callFunction;
import static org.nareva.site.records.CLibrary.findFunction;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A Linux inotify instance, which lasts as long as the process. WatchService reports no close. */
final class Inotify {
  static final int MODIFY = 0x2;
  static final int CLOSE_WRITE = 0x8;
  static final int MOVED_FROM = 0x40;
  static final int MOVED_TO = 0x80;
  static final int CREATE = 0x100;
  static final int DELETE = 0x200;
  static final int QUEUE_OVERFLOW = 0x4000;

  private static final int EVENT_HEADER_SIZE = 4 * Integer.BYTES;
  private static final int BUFFER_SIZE = 16 * 1024;

  /** {@code name} is that of a watched directory's entry, or empty for the watched file itself. */
  record Event(int watchId, int mask, String name) {}

  private final MethodHandle addWatchFunction =
      findFunction(
          "inotify_add_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
  private final MethodHandle readFunction =
      findFunction("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
  private final int descriptor;

  Inotify() throws IOException {
    descriptor =
        (int)
            callFunction(
                findFunction("inotify_init1", FunctionDescriptor.of(JAVA_INT, JAVA_INT)),
                CLibrary.O_NONBLOCK | CLibrary.O_CLOEXEC);
    if (descriptor < 0) {
      throw new IOException("inotify_init1 failed; raise fs.inotify.max_user_instances");
    }
  }

  /** Returns the id of the watch, which is the same for each call with one inode. */
  int addWatch(Path path, int mask) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int watchId =
          (int)
              callFunction(addWatchFunction, descriptor, arena.allocateFrom(path.toString()), mask);
      if (watchId < 0) {
        throw new IOException(
            "inotify_add_watch failed; check the permission to read, and fs.inotify.max_user_watches");
      }
      return watchId;
    }
  }

  /** Returns the queued events, without blocking. */
  List<Event> readEvents() {
    List<Event> events = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(BUFFER_SIZE, Long.BYTES);
      long length;
      while ((length = callFunction(readFunction, descriptor, buffer, buffer.byteSize())) > 0) {
        for (long offset = 0; offset < length; ) {
          // struct inotify_event { int wd; uint32_t mask, cookie, len; char name[]; }
          MemorySegment event = buffer.asSlice(offset);
          int nameSize = event.getAtIndex(JAVA_INT, 3);
          String name = nameSize == 0 ? "" : event.getString(EVENT_HEADER_SIZE);
          events.add(new Event(event.getAtIndex(JAVA_INT, 0), event.getAtIndex(JAVA_INT, 1), name));
          offset += EVENT_HEADER_SIZE + nameSize;
        }
      }
    }
    return events;
  }
}
