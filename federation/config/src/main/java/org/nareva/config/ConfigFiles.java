package org.nareva.config;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Stream;

/** Reads configuration files within a size limit, and creates files that only the owner reads. */
final class ConfigFiles {
  private static final int MAX_FILE_SIZE = 16 << 20;

  private ConfigFiles() {}

  static byte[] read(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_FILE_SIZE + 1);
      ConfigException.require(
          content.length <= MAX_FILE_SIZE, "%s: larger than %d bytes", file, MAX_FILE_SIZE);
      return content;
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file", e);
    } catch (AccessDeniedException e) {
      throw new ConfigException(file + ": permission denied", e);
    } catch (IOException e) {
      // The cause marks a failure of the disk, which may end by itself, unlike a wrong path.
      boolean isWrongPath = Files.isDirectory(file) || Files.isRegularFile(file.resolveSibling(""));
      throw new ConfigException(
          file + ": " + e.getMessage(), isWrongPath ? e : new UncheckedIOException(e));
    }
  }

  static void requireEmpty(Path directory) throws IOException {
    if (Files.exists(directory)) {
      ConfigException.require(Files.isDirectory(directory), "%s is not a directory", directory);
      ConfigException.require(
          !hasEntries(directory), "%s is not empty; name a new directory", directory);
    }
  }

  /** Ignores the directory that a new ext4 volume has. */
  static boolean hasEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.anyMatch(entry -> !entry.endsWith("lost+found"));
    }
  }

  /** Creates {@code file} with mode 0600. Fails if it exists. */
  static void createPrivate(Path file, String content) throws IOException {
    try (var output =
        Channels.newOutputStream(
            Files.newByteChannel(
                file,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(
                    PosixFilePermissions.fromString("rw-------"))))) {
      output.write(content.getBytes(StandardCharsets.UTF_8));
    }
  }
}
