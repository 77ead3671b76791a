package org.nareva.transport;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.ChannelPromise;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resets a client's connection that has a call in progress but receives nothing, not even from the
 * server's {@link HeartbeatSender}. Its calls fail with UNAVAILABLE, and the next one reconnects.
 */
final class StallDetector extends ConnectionTicker {
  private static final Logger LOGGER = LoggerFactory.getLogger(StallDetector.class);

  /** However the network splits such a write, the server gets a bulk read. */
  private static final int MIN_UPLOAD_WRITE_SIZE = 8192;

  private final StallPolicy policy;

  private StallDetector(StallPolicy policy, IntSupplier subscriptionCount) {
    super(subscriptionCount);
    this.policy = policy;
  }

  static Channel install(Channel socket, StallPolicy policy, IntSupplier subscriptionCount) {
    socket.pipeline().addFirst(new StallDetector(policy, subscriptionCount));
    return socket;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    policy.recordRead(getWaitTime());
    if (HeartbeatSender.isBulkRead(message)) {
      policy.recordBulkRead();
    }
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof ByteBuf bytes && bytes.isReadable(MIN_UPLOAD_WRITE_SIZE)) {
      restartWait();
    }
    var _ = context.write(message, promise);
  }

  @Override
  void restartWait() {
    super.restartWait();
    policy.restartWait();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    restartWait();
    scheduleTick(context);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    context.flush();
    if (!isTicking() && hasActiveCalls(findHttp2(context))) {
      scheduleTick(context);
    }
  }

  @Override
  boolean handleTick(ChannelHandlerContext context, @Nullable ChannelHandlerContext http2) {
    boolean hasCalls = hasActiveCalls(http2);
    policy.recordTick(http2 == null || hasCalls);
    // A handshake keeps its longer timeout, since a repeated one adds to a slow server's load.
    if (hasCalls && policy.isStalled()) {
      policy.recordReplacement();
      LOGGER.info("closing the stalled connection to {}", context.channel().remoteAddress());
      // Discards the unsent bytes, which would compete with those of the next connection.
      context.channel().config().setOption(ChannelOption.SO_LINGER, 0);
      var _ = context.close();
    }
    return http2 == null || hasCalls;
  }
}
