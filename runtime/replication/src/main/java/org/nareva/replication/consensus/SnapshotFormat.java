package org.nareva.replication.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** A snapshot file: a marker, the history and the state. Formats 1 to 3 have only the state. */
final class SnapshotFormat {
  /** No Protocol Buffers message starts with a zero byte. */
  private static final int MARKER = 4;

  private SnapshotFormat() {}

  static byte[] encode(LogHistory history, byte[] state) {
    byte[] terms = history.encode();
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + terms.length + state.length);
    return buffer.putInt(MARKER).put(terms).put(state).array();
  }

  static MD5Hash computeChecksum(byte[] content) {
    return MD5Hash.newInstance(MD5FileUtil.newMD5().digest(content));
  }

  static byte[] readFile(Path file, @Nullable MD5Hash checksum) throws IOException {
    byte[] content = Files.readAllBytes(file);
    if (!computeChecksum(content).equals(checksum)) {
      throw new IOException("snapshot " + file + " does not match its checksum");
    }
    return content;
  }

  /** Returns the history up to {@code lastEntry}, which is the snapshot's position. */
  static LogHistory readHistory(byte[] content, TermIndex lastEntry) {
    LogHistory history = readPrefix(ByteBuffer.wrap(content));
    history.addPosition(lastEntry);
    history.markCommitted(lastEntry.getIndex());
    return history;
  }

  static byte[] readState(byte[] content) {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    var _ = readPrefix(buffer);
    return Arrays.copyOfRange(content, buffer.position(), content.length);
  }

  private static LogHistory readPrefix(ByteBuffer content) {
    return content.remaining() >= Integer.BYTES && content.getInt(0) == MARKER
        ? LogHistory.readFrom(content.position(Integer.BYTES))
        : new LogHistory();
  }
}
