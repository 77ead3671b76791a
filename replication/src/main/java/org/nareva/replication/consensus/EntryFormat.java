package org.nareva.replication.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.nareva.storage.BlobId;

/**
 * A log entry's data: the count of payloads, their ids, and the command. Empty data is a start
 * entry, which the fence commits and the state machine never sees.
 */
public final class EntryFormat {
  public static final int BLOB_ID_SIZE = 32 + Long.BYTES;

  private EntryFormat() {}

  public static ByteString encode(byte[] command, List<BlobId> payloads) {
    ByteBuffer buffer =
        ByteBuffer.allocate(Integer.BYTES + payloads.size() * BLOB_ID_SIZE + command.length);
    buffer.putInt(payloads.size());
    payloads.forEach(id -> writeBlobId(buffer, id));
    return UnsafeByteOperations.unsafeWrap(buffer.put(command).array());
  }

  public static List<BlobId> readPayloads(LogEntryProto entry) {
    ByteBuffer buffer = entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
    List<BlobId> payloads = new ArrayList<>();
    for (int count = buffer.hasRemaining() ? buffer.getInt() : 0; count > 0; count--) {
      payloads.add(readBlobId(buffer));
    }
    return payloads;
  }

  static Optional<byte[]> readCommand(LogEntryProto entry) {
    ByteString data = entry.getStateMachineLogEntry().getLogData();
    if (data.isEmpty()) {
      return Optional.empty();
    }
    int payloadCount = data.asReadOnlyByteBuffer().getInt();
    return Optional.of(data.substring(Integer.BYTES + payloadCount * BLOB_ID_SIZE).toByteArray());
  }

  public static ByteBuffer writeBlobId(ByteBuffer buffer, BlobId id) {
    return buffer.put(id.getHashBytes()).putLong(id.size());
  }

  public static BlobId readBlobId(ByteBuffer buffer) {
    byte[] hash = new byte[32];
    buffer.get(hash);
    return BlobId.of(hash, buffer.getLong());
  }
}
