package org.nareva.replication.consensus;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * A log entry's data: a negative type, a {@link Header}, and the command. A start entry has no
 * command, and the state machine never sees it. In formats 1 to 3, the data is a count of payload
 * ids, those ids and the command, and a start entry is empty.
 */
public final class EntryFormat {
  /**
   * What the leader knew when it created an entry.
   *
   * @param committedIndex an index that was committed, or -1
   * @param createdMillis the leader's Unix time, or 0 in formats 1 to 3
   */
  record Header(long committedIndex, long createdMillis) {
    static Header create(long committedIndex) {
      return new Header(committedIndex, System.currentTimeMillis());
    }
  }

  private static final int COMMAND_TYPE = -1;
  private static final int START_TYPE = -2;
  private static final int COMMAND_OFFSET = Integer.BYTES + 2 * Long.BYTES;
  private static final int PAYLOAD_ID_SIZE = 32 + Long.BYTES;

  private EntryFormat() {}

  public static ByteString encode(byte[] command, long committedIndex) {
    return encodeEntry(COMMAND_TYPE, Header.create(committedIndex), command);
  }

  static ByteString encodeStartEntry(Header header) {
    return encodeEntry(START_TYPE, header, new byte[0]);
  }

  private static ByteString encodeEntry(int type, Header header, byte[] command) {
    ByteBuffer buffer = ByteBuffer.allocate(COMMAND_OFFSET + command.length);
    buffer.putInt(type).putLong(header.committedIndex).putLong(header.createdMillis);
    return UnsafeByteOperations.unsafeWrap(buffer.put(command).array());
  }

  static Header readHeader(LogEntryProto entry) {
    ByteBuffer data = entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
    return data.hasRemaining() && data.getInt() < 0
        ? new Header(data.getLong(), data.getLong())
        : new Header(-1, 0);
  }

  static Optional<byte[]> readCommand(LogEntryProto entry) {
    ByteString data = entry.getStateMachineLogEntry().getLogData();
    int type = data.isEmpty() ? START_TYPE : data.asReadOnlyByteBuffer().getInt();
    if (type == START_TYPE) {
      return Optional.empty();
    }
    int offset = type == COMMAND_TYPE ? COMMAND_OFFSET : Integer.BYTES + type * PAYLOAD_ID_SIZE;
    return Optional.of(data.substring(offset).toByteArray());
  }
}
