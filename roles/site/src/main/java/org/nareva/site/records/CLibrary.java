package org.nareva.site.records;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Calls the C library of Linux. */
final class CLibrary {
  static final int O_NONBLOCK = 0x800;
  static final int O_CLOEXEC = 0x80000;

  private CLibrary() {}

  @SuppressWarnings("restricted") // The launcher enables native access.
  static MethodHandle findFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) throws IOException {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker
            .defaultLookup()
            .find(name)
            .orElseThrow(() -> new IOException("the C library has no " + name)),
        signature,
        options);
  }

  static long callFunction(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable failure) {
      throw new IllegalStateException("the native call " + function + " failed", failure);
    }
  }
}
