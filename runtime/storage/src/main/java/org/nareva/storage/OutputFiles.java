package org.nareva.storage;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Atomically replaces a user's output file, and keeps its mode, group and owner. A node's own files
 * use {@link DurableFiles#write}, which always makes them private.
 */
public final class OutputFiles {
  private static final Map<PosixFilePermission, PosixFilePermission> OTHERS_BY_GROUP_PERMISSION =
      Map.of(
          PosixFilePermission.GROUP_READ, PosixFilePermission.OTHERS_READ,
          PosixFilePermission.GROUP_WRITE, PosixFilePermission.OTHERS_WRITE,
          PosixFilePermission.GROUP_EXECUTE, PosixFilePermission.OTHERS_EXECUTE);

  private OutputFiles() {}

  /** Only its owner can read the file, if {@code path} did not exist. */
  public static void write(Path path, DurableFiles.Writer writer) throws IOException {
    Path target = DurableFiles.resolveTarget(path).toAbsolutePath();
    Path temporary = DurableFiles.writeTemporary(target.resolveSibling(""), writer);
    try {
      replace(temporary, target);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Fsyncs {@code source} and renames it to {@code target}, which need not exist. */
  public static void replace(Path source, Path target) throws IOException {
    var view =
        Files.getFileAttributeView(source, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
    if (view != null && Files.exists(target)) {
      copyAttributes(target, view);
    }
    DurableFiles.syncRecursively(source);
    DurableFiles.move(source, target);
  }

  private static void copyAttributes(Path target, PosixFileAttributeView view) throws IOException {
    PosixFileAttributes expected = Files.readAttributes(target, PosixFileAttributes.class);
    try {
      view.setGroup(expected.group());
      view.setOwner(expected.owner());
    } catch (FileSystemException _) {
      // Only root can assign another owner, or a group of which the process is no member.
    }
    PosixFileAttributes actual = view.readAttributes();
    Set<PosixFilePermission> permissions = new HashSet<>(expected.permissions());
    if (!actual.group().equals(expected.group())) {
      OTHERS_BY_GROUP_PERMISSION.forEach(
          (group, others) -> {
            if (!permissions.contains(others)) {
              permissions.remove(group);
            }
          });
    }
    // A file system with one fixed mode may refuse every chmod.
    if (!permissions.equals(actual.permissions())) {
      view.setPermissions(permissions);
    }
  }
}
