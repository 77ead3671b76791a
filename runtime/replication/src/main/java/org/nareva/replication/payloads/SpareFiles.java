package org.nareva.replication.payloads;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.nareva.storage.DurableFiles;

/**
 * The files of deleted uploads, which later uploads overwrite. That needs no new page or extent:
 * journal/performance/data-path.md has the gain. Thread-safe.
 *
 * <p>The size of such a file does not show its prefix's length. So until it is complete, that
 * length follows the payload's last byte, as a trailer.
 */
final class SpareFiles {
  private final Path directory;
  private final Queue<Path> files = new ConcurrentLinkedQueue<>();

  SpareFiles(Path directory) {
    this.directory = directory;
  }

  /** Moves {@code file} away, if it exists. The next start deletes it. */
  void addFile(Path file) {
    Path spare = directory.resolve("." + UUID.randomUUID() + DurableFiles.TEMPORARY_SUFFIX);
    if (file.toFile().renameTo(spare.toFile())) {
      files.add(spare);
    }
  }

  /** Returns whether {@code target} is now a spare file that holds an empty prefix. */
  boolean moveFileTo(Path target, long payloadSize) throws IOException {
    Path spare = files.poll();
    if (spare == null || Files.notExists(spare)) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(spare, WRITE)) {
      writeLength(channel.truncate(payloadSize), payloadSize, 0);
    }
    Files.move(spare, target, StandardCopyOption.ATOMIC_MOVE);
    return true;
  }

  static void writeLength(FileChannel file, long payloadSize, long prefixLength)
      throws IOException {
    ByteBuffer trailer = ByteBuffer.allocate(Long.BYTES).putLong(0, prefixLength);
    while (trailer.hasRemaining()) {
      file.write(trailer, payloadSize + trailer.position());
    }
  }

  /**
   * Returns the length of the prefix in {@code file}, with or without a trailer; 0 if unreadable.
   */
  static long readLength(Path file, long payloadSize) {
    long fileSize = file.toFile().length();
    if (fileSize <= payloadSize) {
      return fileSize;
    }
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(payloadSize);
      return input.readLong();
    } catch (IOException _) {
      return 0;
    }
  }
}
