package org.nareva.replication.consensus;

import com.google.common.primitives.Ints;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.ReplicatedState;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/**
 * A snapshot file: a marker, the history and the state. Formats 1 to 3 have only the state. A file
 * can be larger than the heap.
 */
final class SnapshotFormat {
  /** No Protocol Buffers message starts with a zero byte. */
  private static final byte[] MARKER = Ints.toByteArray(4);

  private static final int BUFFER_SIZE = 64 << 10;

  private SnapshotFormat() {}

  /** Writes {@code file} durably, and returns its checksum. */
  static MD5Hash writeFile(Path file, LogHistory history, ReplicatedState state)
      throws IOException {
    MessageDigest digest = MD5FileUtil.newMD5();
    Path temporary =
        DurableFiles.writeTemporary(
            file.resolveSibling(""),
            target -> {
              OutputStream output = new DigestOutputStream(target, digest);
              output.write(MARKER);
              output.write(history.encode());
              state.writeSnapshot(output);
            });
    try {
      MD5Hash checksum = MD5Hash.newInstance(digest.digest());
      // The checksum is written first, so that no snapshot exists without one.
      MD5FileUtil.saveMD5File(file.toFile(), checksum);
      DurableFiles.move(temporary, file);
      return checksum;
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  static void verifyFile(Path file, @Nullable MD5Hash checksum) throws IOException {
    MessageDigest digest = MD5FileUtil.newMD5();
    var _ = BlobId.updateDigest(digest, file);
    if (!MD5Hash.newInstance(digest.digest()).equals(checksum)) {
      throw new IOException("snapshot " + file + " does not match its checksum");
    }
  }

  /** Gives {@code state} the content of {@code file} if it is intact, and returns its history. */
  static LogHistory restoreFile(Path file, @Nullable MD5Hash checksum, ReplicatedState state)
      throws IOException {
    verifyFile(file, checksum);
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file), BUFFER_SIZE)) {
      input.mark(MARKER.length);
      LogHistory history = new LogHistory();
      if (Arrays.equals(input.readNBytes(MARKER.length), MARKER)) {
        history = LogHistory.readFrom(input);
      } else {
        input.reset();
      }
      state.restoreSnapshot(input);
      return history;
    }
  }
}
