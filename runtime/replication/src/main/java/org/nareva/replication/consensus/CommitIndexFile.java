package org.nareva.replication.consensus;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An index that is committed, and fsynced in this replica's log. One thread writes it.
 *
 * <p>Without peers, it is a durable bound on the applied entries: damage after it is a torn append,
 * which nobody has seen. With peers, the fence covers any rollback, so a write may be lost.
 */
final class CommitIndexFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitIndexFile.class);

  final boolean hasPeers;
  private final Path file;
  private long writtenIndex = -1;

  CommitIndexFile(Path dataDirectory, boolean hasPeers) {
    file = dataDirectory.resolve("commit-index");
    this.hasPeers = hasPeers;
  }

  /** Returns nothing if the file is missing or damaged or, with peers, unreadable. */
  OptionalLong readIndex() throws IOException {
    byte[] content;
    try {
      content = Files.notExists(file) ? new byte[0] : Files.readAllBytes(file);
    } catch (IOException e) {
      if (!hasPeers) {
        throw new IOException("cannot read " + file + ": " + e.getMessage(), e);
      }
      LOGGER.warn("ignoring unreadable {}: {}", file, e.toString());
      return OptionalLong.empty();
    }
    long index = ByteBuffer.wrap(Arrays.copyOf(content, Long.BYTES)).getLong();
    return Arrays.equals(content, encodeIndex(index))
        ? OptionalLong.of(index)
        : OptionalLong.empty();
  }

  void writeIndex(long index) throws IOException {
    if (index == writtenIndex) {
      return;
    }
    if (!hasPeers && Files.notExists(file)) {
      DurableFiles.write(file, encodeIndex(index));
    } else {
      // One sector, overwritten in place.
      try (var output = new RandomAccessFile(file.toFile(), "rw")) {
        output.write(encodeIndex(index));
        if (!hasPeers) {
          output.getFD().sync();
        }
      } catch (IOException e) {
        if (!hasPeers) {
          throw e;
        }
        LOGGER.debug("cannot write index {} to {}", index, file, e);
      }
    }
    writtenIndex = index;
  }

  void deleteFile() throws IOException {
    Files.delete(file);
    DurableFiles.syncDirectory(file.resolveSibling("."));
  }

  private static byte[] encodeIndex(long index) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(index).putLong(~index).array();
  }
}
