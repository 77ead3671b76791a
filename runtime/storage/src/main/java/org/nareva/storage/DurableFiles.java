package org.nareva.storage;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * File operations that survive a power loss once they return. After a crash in the middle of a
 * write, the target has its previous content or the new content, and a {@link #TEMPORARY_SUFFIX}
 * file may remain beside it.
 */
public final class DurableFiles {
  public static final String TEMPORARY_SUFFIX = ".tmp";
  private static final int BUFFER_SIZE = 64 * 1024;
  private static final int MAX_LINK_COUNT = 40;
  private static final Set<PosixFilePermission> OWNER_PERMISSIONS =
      Set.copyOf(PosixFilePermissions.fromString("rwx------"));

  /** Produces a file's content. It may close the stream, but does not have to. */
  @FunctionalInterface
  public interface Writer {
    void writeTo(OutputStream output) throws IOException;
  }

  private DurableFiles() {}

  public static void write(Path target, byte[] content) throws IOException {
    write(target, output -> output.write(content));
  }

  /** Atomically replaces the file at {@code path} with one that only its owner can read. */
  public static void write(Path path, Writer writer) throws IOException {
    Path target = resolveTarget(path);
    Path temporary = writeTemporary(getParent(target), writer);
    try {
      move(temporary, target);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /**
   * Follows the symbolic links at {@code path}, since a rename would replace the link itself. The
   * result need not exist.
   *
   * @throws FileSystemException if it is a directory, a device or a pipe
   */
  public static Path resolveTarget(Path path) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new FileSystemException(path.toString(), null, "not a regular file");
    }
    Path target = path;
    for (int linkCount = 0; Files.isSymbolicLink(target); linkCount++) {
      if (linkCount == MAX_LINK_COUNT) {
        throw new FileSystemException(path.toString(), null, "too many levels of symbolic links");
      }
      target = target.resolveSibling(Files.readSymbolicLink(target));
    }
    return target;
  }

  /** Writes and fsyncs a new file in {@code directory}, which the caller moves or deletes. */
  public static Path writeTemporary(Path directory, Writer writer) throws IOException {
    Path temporary = Files.createTempFile(directory, ".", TEMPORARY_SUFFIX);
    boolean written = false;
    try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
      OutputStream output =
          new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_SIZE) {
            @Override
            public void close() throws IOException {
              flush(); // The channel stays open for the fsync.
            }
          };
      writer.writeTo(output);
      output.flush();
      channel.force(true);
      written = true;
      return temporary;
    } finally {
      if (!written) {
        Files.deleteIfExists(temporary);
      }
    }
  }

  /** Atomically renames an already fsynced file, and fsyncs the target's directory. */
  public static void move(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(getParent(target));
  }

  /**
   * Creates {@code directory} and its missing ancestors for their owner only, and fsyncs each new
   * entry.
   */
  public static void createDirectories(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return;
    }
    Path parent = getParent(directory);
    createDirectories(parent);
    try {
      Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(OWNER_PERMISSIONS));
    } catch (FileAlreadyExistsException e) {
      if (!Files.isDirectory(directory)) {
        throw e;
      }
    }
    syncDirectory(parent);
  }

  /** Removes the access of the group and of others, and leaves the owner's unchanged. */
  static void restrictToOwner(Path path) throws IOException {
    Set<PosixFilePermission> permissions = new HashSet<>(Files.getPosixFilePermissions(path));
    if (permissions.retainAll(OWNER_PERMISSIONS)) {
      Files.setPosixFilePermissions(path, permissions);
    }
  }

  /** Deletes a file or directory tree, if it exists. Symbolic links are not followed. */
  public static void deleteRecursively(Path root) throws IOException {
    if (Files.notExists(root, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    syncDirectory(getParent(root));
  }

  /** Fsyncs every file and directory under {@code root}, for files that a library has written. */
  public static void syncRecursively(Path root) throws IOException {
    if (Files.isDirectory(root, LinkOption.NOFOLLOW_LINKS)) {
      for (String name : listNames(root)) {
        syncRecursively(root.resolve(name));
      }
    }
    if (!Files.isSymbolicLink(root)) {
      syncDirectory(root);
    }
  }

  /** Returns the sorted names of the entries, except for {@link #isLostAndFound}. */
  public static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(entry -> !isLostAndFound(entry))
          .map(entry -> entry.getFileName().toString())
          .sorted()
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Every ext4 volume has this directory, and only root can read it. */
  public static boolean isLostAndFound(Path path) {
    return path.endsWith("lost+found");
  }

  /** Fsyncs a newly created file or directory tree, and its entry in the parent directory. */
  public static void syncCreated(Path root) throws IOException {
    syncRecursively(root);
    syncDirectory(getParent(root.toAbsolutePath().normalize()));
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent(), "path is a file system root");
  }
}
