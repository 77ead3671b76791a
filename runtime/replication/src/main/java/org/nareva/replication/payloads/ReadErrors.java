package org.nareva.replication.payloads;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Tells a file's read errors from those that the process causes. */
final class ReadErrors {
  private ReadErrors() {}

  /** Returns false if an interrupt or a lack of file descriptors may have caused {@code error}. */
  static boolean isDamage(IOException error, Path file) {
    if (Thread.currentThread().isInterrupted()
        || String.valueOf(error.getMessage()).contains("Too many open files")) {
      return false;
    }
    // That message depends on the locale.
    try (var _ = FileChannel.open(file.resolveSibling("."))) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
