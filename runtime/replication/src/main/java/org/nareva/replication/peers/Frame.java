package org.nareva.replication.peers;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.buffer.PooledByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.nareva.replication.consensus.RaftSettings;

/**
 * One message between replicas. On the wire it is the body's size (4 bytes), the call's id (8
 * bytes), the code and the body, in network byte order. Whoever holds a frame releases its body.
 *
 * @param code a {@link PeerMethod}'s code in a request; otherwise one of the constants here
 */
public record Frame(long callId, byte code, ByteBuf body) {
  static final byte KEEPALIVE = 0;
  static final byte REPLY = -1;

  /** The body is a description in UTF-8. */
  static final byte FAILURE = -2;

  static final int HEADER_SIZE = Integer.BYTES + Long.BYTES + 1;
  static final int MAX_BODY_SIZE = 2 * RaftSettings.MAX_ENTRY_SIZE;

  private static final int COUNTER_BITS = 40;

  // One arena of 16 MiB chunks, which hold a leader's pushes in flight. A smaller chunk would be
  // freed and zeroed again many times a second.
  public static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 1, 8192, 11, 64, 16, false);

  /**
   * Returns the lowest id of a call to {@code recipientId}. The top 3 bytes of an id are a hash of
   * {@code recipientId}, so that a wrong dial address cannot count one replica's answer or copy as
   * another's.
   */
  static long computeFirstCallId(String recipientId) {
    return UUID.nameUUIDFromBytes(recipientId.getBytes(StandardCharsets.UTF_8))
            .getLeastSignificantBits()
        << COUNTER_BITS;
  }

  boolean hasRecipientOf(long firstCallId) {
    return (callId ^ firstCallId) >>> COUNTER_BITS == 0;
  }

  int getSize() {
    return HEADER_SIZE + body.readableBytes();
  }
}
