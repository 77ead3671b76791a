package org.nareva.transport;

import io.grpc.netty.shaded.io.netty.channel.ChannelDuplexHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Connection;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A handler between a socket and TLS, with a timer on the connection's event loop. The loop reads
 * its sockets between two ticks, so a pause of this process counts as one tick. An idle connection
 * has no timer.
 */
abstract class ConnectionTicker extends ChannelDuplexHandler {
  static final int TICK_MILLIS = 200;

  private final IntSupplier subscriptionCount;
  private boolean isTicking;
  private int lastStreamId;
  private long waitStartNanos = System.nanoTime();

  ConnectionTicker(IntSupplier subscriptionCount) {
    this.subscriptionCount = subscriptionCount;
  }

  /**
   * Returns whether another tick must follow. {@code http2} is the context of gRPC's handler, or
   * null until the TLS handshake completes.
   */
  abstract boolean handleTick(ChannelHandlerContext context, @Nullable ChannelHandlerContext http2);

  static @Nullable ChannelHandlerContext findHttp2(ChannelHandlerContext context) {
    return context.pipeline().context(Http2ConnectionHandler.class);
  }

  /** Subscription calls do not count. */
  final boolean hasActiveCalls(@Nullable ChannelHandlerContext http2) {
    return http2 != null
        && ((Http2ConnectionHandler) http2.handler()).connection().numActiveStreams()
            > subscriptionCount.getAsInt();
  }

  /** Is called after the client has started a call, or has uploaded bytes. */
  void restartWait() {
    waitStartNanos = System.nanoTime();
  }

  /**
   * Returns the time since {@link #restartWait}. A server's is at most a tick above its client's.
   */
  final Duration getWaitTime() {
    return Duration.ofNanos(System.nanoTime() - waitStartNanos);
  }

  private boolean runTick(ChannelHandlerContext context) {
    ChannelHandlerContext http2 = findHttp2(context);
    if (http2 != null) {
      Http2Connection connection = ((Http2ConnectionHandler) http2.handler()).connection();
      int streamId =
          (connection.isServer() ? connection.remote() : connection.local()).lastStreamCreated();
      if (streamId != lastStreamId) {
        lastStreamId = streamId;
        restartWait();
      }
    }
    return handleTick(context, http2);
  }

  final boolean isTicking() {
    return isTicking;
  }

  final void scheduleTick(ChannelHandlerContext context) {
    isTicking = true;
    Runnable tick =
        () -> {
          if (context.channel().isOpen() && runTick(context)) {
            scheduleTick(context);
          } else {
            isTicking = false;
          }
        };
    var _ = context.executor().schedule(tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }
}
