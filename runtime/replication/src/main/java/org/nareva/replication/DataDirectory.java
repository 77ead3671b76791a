package org.nareva.replication;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.nareva.replication.consensus.StaleMarker;
import org.nareva.storage.DurableFiles;

/** The format marker of a replica's data directory, as docs/reference/storage.md describes it. */
public final class DataDirectory {
  static final String INODE_FILE_NAME = "format-inode";
  private static final int FORMAT_VERSION = 5;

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
      new StaleMarker(config.dataDirectory())
          .writeCause("had an older format, in which a copy cannot be recognized");
    }
    if (isOlder || Files.notExists(file)) {
      DurableFiles.write(file, (expected + "\n").getBytes(StandardCharsets.UTF_8));
    }
    String actual = Files.readString(file).strip();
    if (!actual.equals(expected)) {
      throw new IOException(
          file + " says \"" + actual + "\", but \"" + expected + "\" is expected");
    }
    detectCopy(config.dataDirectory());
  }

  /**
   * Returns whether the files of {@code directory} were copied since its replica's last start. A
   * copy may be old. It preserves neither their inodes nor their creation times.
   */
  private static boolean isCopy(Path directory) throws IOException {
    Path file = directory.resolve(INODE_FILE_NAME);
    return Files.exists(file)
        && Files.exists(directory.resolve("format"))
        && !Arrays.equals(Files.readAllBytes(file), describeInode(directory));
  }

  /** Returns whether {@code directory} is a copy, or has a format in which none is recognized. */
  public static boolean mayBeCopy(Path directory) throws IOException {
    Path file = directory.resolve("format");
    if (Files.notExists(file)) {
      return false;
    }
    String marker = Files.readString(file);
    return isCopy(directory)
        || IntStream.range(1, FORMAT_VERSION)
            .anyMatch(format -> marker.startsWith(formatPrefix(format)));
  }

  private static void detectCopy(Path directory) throws IOException {
    Path file = directory.resolve(INODE_FILE_NAME);
    if (isCopy(directory)) {
      new StaleMarker(directory).writeCause("is a copy of a data directory");
    } else if (Files.exists(file)) {
      return;
    }
    DurableFiles.write(file, describeInode(directory));
  }

  private static byte[] describeInode(Path directory) throws IOException {
    Path formatFile = directory.resolve("format");
    return (Files.getAttribute(formatFile, "unix:ino")
            + " "
            + Files.getAttribute(formatFile, "creationTime")
            + "\n")
        .getBytes(StandardCharsets.UTF_8);
  }

  private static boolean isOlderMarker(String marker, GroupConfig config) {
    return IntStream.range(1, FORMAT_VERSION)
        .anyMatch(format -> marker.equals(formatMarker(format, config)));
  }

  private static String formatMarker(int formatVersion, GroupConfig config) {
    return formatPrefix(formatVersion) + config.groupId() + " " + config.selfId();
  }

  private static String formatPrefix(int formatVersion) {
    return "nareva-replica " + formatVersion + " ";
  }
}
