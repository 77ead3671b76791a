package org.nareva.transport;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelPromise;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Flags;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a server write at the intervals of {@link StallPolicy} on a connection that is in use, for
 * the client's {@link StallDetector}. A client's ping cannot replace this: on a slow link it waits
 * for seconds behind an upload.
 *
 * <p>While bulk bytes arrive, some heartbeats are padded to a bulk read. An uploading client
 * thereby sees progress within a flow-control window.
 */
final class HeartbeatSender extends ConnectionTicker {
  /** Unassigned, so a receiver discards the frame (RFC 9113, section 5.5). */
  private static final byte FRAME_TYPE = (byte) 0xf0;

  /** Exceeds a subscription's messages. */
  private static final int MIN_BULK_READ_SIZE = 512;

  private static final int PADDING_INTERVAL_TICKS = 2_000 / TICK_MILLIS;
  private static final byte[] PADDING = new byte[2 * MIN_BULK_READ_SIZE];

  private boolean readSinceTick;
  private boolean readSincePadding;
  private int ticksSincePadding;
  private int ticksUntilWrite;

  private HeartbeatSender(IntSupplier subscriptionCount) {
    super(subscriptionCount);
  }

  /** Applies to each connection that {@code listener} accepts. */
  static <C extends Channel> C install(
      C listener, SubscriptionCounters.ServerCounter subscriptions) {
    listener
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                var socket = (Channel) accepted;
                socket
                    .pipeline()
                    .addFirst(
                        new HeartbeatSender(() -> subscriptions.getCount(socket.remoteAddress())));
                context.fireChannelRead(accepted);
              }
            });
    return listener;
  }

  static boolean isBulkRead(Object message) {
    return message instanceof ByteBuf bytes && bytes.isReadable(MIN_BULK_READ_SIZE);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    // A new call may be waiting behind the rest of a cancelled upload.
    if (isBulkRead(message)) {
      readSinceTick = true;
      readSincePadding = true;
      restartWait();
    }
    context.fireChannelRead(message);
    if (!isTicking() && (readSinceTick || hasActiveCalls(findHttp2(context)))) {
      scheduleTick(context);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    // TLS writes an empty buffer for each flush.
    if (message instanceof ByteBuf bytes && bytes.isReadable()) {
      ticksUntilWrite = StallPolicy.computeWriteIntervalTicks(getWaitTime());
    }
    var _ = context.write(message, promise);
  }

  @Override
  void restartWait() {
    super.restartWait();
    ticksUntilWrite = Math.min(ticksUntilWrite, StallPolicy.MIN_WRITE_INTERVAL_TICKS);
  }

  @Override
  boolean handleTick(ChannelHandlerContext context, @Nullable ChannelHandlerContext http2) {
    boolean isInUse = readSinceTick || hasActiveCalls(http2);
    readSinceTick = false;
    ticksUntilWrite = Math.max(0, ticksUntilWrite - 1);
    readSincePadding &= isInUse;
    ticksSincePadding = readSincePadding ? ticksSincePadding + 1 : 0;
    boolean isPadded = ticksSincePadding >= PADDING_INTERVAL_TICKS;
    if (isPadded) {
      readSincePadding = false;
      ticksSincePadding = 0;
    }
    if (http2 != null && isInUse && (ticksUntilWrite == 0 || isPadded)) {
      // A failed write closes the connection, which gRPC reports.
      var _ =
          ((Http2ConnectionHandler) http2.handler())
              .encoder()
              .writeFrame(
                  http2,
                  FRAME_TYPE,
                  0,
                  new Http2Flags(),
                  isPadded ? Unpooled.wrappedBuffer(PADDING) : Unpooled.EMPTY_BUFFER,
                  http2.newPromise());
      http2.flush();
    }
    return isInUse;
  }
}
