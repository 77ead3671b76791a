package org.nareva.replication;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nareva.storage.DurableFiles;

/** The format marker of a replica's data directory, as docs/storage.md describes it. */
final class DataDirectory {
  private static final int FORMAT_VERSION = 2;

  private DataDirectory() {}

  /**
   * Marks a new directory as {@code config}'s, and refuses one that is marked otherwise. A
   * directory of format 1 is readable as it is; its new marker keeps the older release out.
   */
  static void checkFormat(GroupConfig config) throws IOException {
    Path file = config.dataDirectory().resolve("format");
    String expected = formatMarker(FORMAT_VERSION, config);
    if (Files.notExists(file) || Files.readString(file).strip().equals(formatMarker(1, config))) {
      DurableFiles.write(file, (expected + "\n").getBytes(StandardCharsets.UTF_8));
    }
    String actual = Files.readString(file).strip();
    if (!actual.equals(expected)) {
      throw new IOException(
          file + " says \"" + actual + "\", but \"" + expected + "\" is expected");
    }
  }

  private static String formatMarker(int formatVersion, GroupConfig config) {
    return "nareva-replica " + formatVersion + " " + config.groupId() + " " + config.selfId();
  }
}
