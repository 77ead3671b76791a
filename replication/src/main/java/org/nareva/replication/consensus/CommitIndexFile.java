package org.nareva.replication.consensus;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import org.nareva.storage.DurableFiles;

/**
 * A durable bound on the entries that a group of one replica has applied. Damage after that index
 * is a torn append, which nobody has seen. One thread writes it.
 */
final class CommitIndexFile {
  private final Path file;
  private long writtenIndex = -1;

  CommitIndexFile(Path dataDirectory) {
    file = dataDirectory.resolve("commit-index");
  }

  /** Returns nothing if the file is missing or damaged. */
  OptionalLong readIndex() throws IOException {
    byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    long index = ByteBuffer.wrap(Arrays.copyOf(content, Long.BYTES)).getLong();
    return Arrays.equals(content, encodeIndex(index))
        ? OptionalLong.of(index)
        : OptionalLong.empty();
  }

  void writeIndex(long index) throws IOException {
    if (index == writtenIndex) {
      return;
    }
    if (Files.notExists(file)) {
      DurableFiles.write(file, encodeIndex(index));
    } else {
      // One sector, overwritten synchronously.
      try (var output = new RandomAccessFile(file.toFile(), "rw")) {
        output.write(encodeIndex(index));
        output.getFD().sync();
      }
    }
    writtenIndex = index;
  }

  private static byte[] encodeIndex(long index) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(index).putLong(~index).array();
  }
}
