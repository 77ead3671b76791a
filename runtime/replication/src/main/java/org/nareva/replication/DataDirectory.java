package org.nareva.replication;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.nareva.storage.DurableFiles;

/** The format marker of a replica's data directory, as docs/reference/storage.md describes it. */
public final class DataDirectory {
  private static final int FORMAT_VERSION = 6;

  private DataDirectory() {}

  /**
   * Marks a new directory as {@code config}'s, and refuses one that is marked otherwise. A
   * directory of an older format is readable as it is; its new marker keeps the older release out.
   */
  static void checkFormat(GroupConfig config) throws IOException {
    Path file = config.dataDirectory().resolve("format");
    String expected = formatMarker(FORMAT_VERSION, config);
    boolean isOlder = Files.exists(file) && isOlderMarker(Files.readString(file).strip(), config);
    if (isOlder) {
      Files.deleteIfExists(config.dataDirectory().resolve("format-inode"));
      Files.deleteIfExists(config.dataDirectory().resolve("restart-token"));
    }
    if (isOlder || Files.notExists(file)) {
      DurableFiles.write(file, (expected + "\n").getBytes(StandardCharsets.UTF_8));
    }
    String actual = Files.readString(file).strip();
    if (!actual.equals(expected)) {
      throw new IOException(
          file + " says \"" + actual + "\", but \"" + expected + "\" is expected");
    }
  }

  private static boolean isOlderMarker(String marker, GroupConfig config) {
    return IntStream.range(1, FORMAT_VERSION)
        .anyMatch(format -> marker.equals(formatMarker(format, config)));
  }

  private static String formatMarker(int formatVersion, GroupConfig config) {
    return "nareva-replica %d %s %s".formatted(formatVersion, config.groupId(), config.selfId());
  }
}
