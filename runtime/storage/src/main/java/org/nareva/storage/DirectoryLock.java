package org.nareva.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Exclusive use of a data directory. The operating system releases it when the process ends. */
public final class DirectoryLock implements AutoCloseable {
  public static final String FILE_NAME = "lock";

  // Closing any descriptor of a file drops this process's POSIX lock on it, so a second attempt
  // in the same process must be refused before it opens the file.
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final FileChannel channel;

  private DirectoryLock(Path directory, FileChannel channel) {
    this.directory = directory;
    this.channel = channel;
  }

  /**
   * Creates {@code directory} if needed, closes it to other users whatever the umask, and locks it.
   *
   * @throws IOException if another node, in any process, holds the lock
   */
  public static DirectoryLock acquire(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    Path realPath = directory.toRealPath();
    try {
      DurableFiles.restrictToOwner(realPath);
    } catch (FileSystemException _) {
      // A volume's mount point can belong to root, who then decides the access.
    }
    if (!LOCKED_DIRECTORIES.add(realPath)) {
      throw createInUseException(directory);
    }
    try {
      return new DirectoryLock(realPath, openLockedChannel(realPath));
    } catch (IOException | RuntimeException e) {
      LOCKED_DIRECTORIES.remove(realPath);
      throw e;
    }
  }

  private static FileChannel openLockedChannel(Path directory) throws IOException {
    FileChannel channel =
        FileChannel.open(
            directory.resolve(FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw createInUseException(directory);
      }
      return channel;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private static IOException createInUseException(Path directory) {
    return new IOException("data directory " + directory + " is in use by another node");
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel.isOpen()) {
      try {
        channel.close();
      } finally {
        LOCKED_DIRECTORIES.remove(directory);
      }
    }
  }
}
