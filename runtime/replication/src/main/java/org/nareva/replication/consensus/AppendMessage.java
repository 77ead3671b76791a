package org.nareva.replication.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * A leader's append or heartbeat.
 *
 * @param isIdle whether the next one may take {@link RaftSettings#IDLE_HEARTBEAT_INTERVAL}
 * @param attachment from {@link org.nareva.replication.ReplicatedState#createHeartbeatAttachment}
 */
record AppendMessage(AppendEntriesRequestProto request, boolean isIdle, ByteString attachment) {
  private static final int HEARTBEAT_FLAG = 1;
  private static final int IDLE_FLAG = 2;

  byte[] encode() {
    int flags = (request.getEntriesCount() == 0 ? HEARTBEAT_FLAG : 0) | (isIdle ? IDLE_FLAG : 0);
    return ByteBuffer.allocate(1 + Integer.BYTES + attachment.size() + request.getSerializedSize())
        .put((byte) flags)
        .putInt(attachment.size())
        .put(attachment.asReadOnlyByteBuffer())
        .put(request.toByteArray())
        .array();
  }

  static boolean isHeartbeat(ByteBuffer message) {
    return (message.get(message.position()) & HEARTBEAT_FLAG) != 0;
  }

  static AppendMessage decode(ByteBuffer message) throws IOException {
    boolean isIdle = (message.get() & IDLE_FLAG) != 0;
    ByteString attachment = ByteString.copyFrom(message, message.getInt());
    return new AppendMessage(AppendEntriesRequestProto.parseFrom(message), isIdle, attachment);
  }
}
