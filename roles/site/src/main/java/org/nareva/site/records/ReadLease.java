package org.nareva.site.records;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.nareva.site.records.CLibrary.callFunction;
import static org.nareva.site.records.CLibrary.findFunction;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Linux grants a read lease only to a file's owner, and only while the file has no writer. */
final class ReadLease {
  private static final int O_RDONLY = 0;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int SIGURG = 23;

  private ReadLease() {}

  /** Returns true only if no local process has {@code file} open for writing. Keeps no lease. */
  static boolean isAvailable(Path file) {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      Linker.Option variadic = Linker.Option.firstVariadicArg(2);
      MethodHandle open =
          findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), variadic);
      MethodHandle fcntl =
          findFunction(
              "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), variadic);
      MethodHandle close = findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
      int flags = O_RDONLY | CLibrary.O_NONBLOCK | CLibrary.O_CLOEXEC;
      int descriptor = (int) callFunction(open, arena.allocateFrom(file.toString()), flags);
      if (descriptor < 0) {
        return false;
      }
      try {
        // A writer's open signals the holder. SIGURG is ignored, but the default SIGIO is fatal.
        return callFunction(fcntl, descriptor, F_SETSIG, SIGURG) == 0
            && callFunction(fcntl, descriptor, F_SETLEASE, F_RDLCK) == 0;
      } finally {
        callFunction(close, descriptor);
      }
    } catch (IOException _) {
      return false; // The C library lacks a function.
    }
  }
}
