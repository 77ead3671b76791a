package org.nareva.replication.consensus;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * A log entry's data: a count of payload ids, those ids, and the command. Only formats 1 and 2 have
 * ids. Empty data is a start entry, which the fence commits and the state machine never sees.
 */
public final class EntryFormat {
  private static final int PAYLOAD_ID_SIZE = 32 + Long.BYTES;

  private EntryFormat() {}

  public static ByteString encode(byte[] command) {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + command.length);
    return UnsafeByteOperations.unsafeWrap(buffer.putInt(0).put(command).array());
  }

  static Optional<byte[]> readCommand(LogEntryProto entry) {
    ByteString data = entry.getStateMachineLogEntry().getLogData();
    if (data.isEmpty()) {
      return Optional.empty();
    }
    int idCount = data.asReadOnlyByteBuffer().getInt();
    return Optional.of(data.substring(Integer.BYTES + idCount * PAYLOAD_ID_SIZE).toByteArray());
  }
}
