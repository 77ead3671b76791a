package org.nareva.transport;

import io.grpc.netty.shaded.io.netty.channel.ChannelDuplexHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A handler between a socket and TLS, with a timer on the connection's event loop. The loop reads
 * its sockets between two ticks, so a pause of this process counts as one tick.
 */
abstract class ConnectionTicker extends ChannelDuplexHandler {
  static final int TICK_MILLIS = 200;

  private @Nullable Future<?> timer;

  /** {@code http2} is the context of gRPC's handler, or null until the TLS handshake completes. */
  abstract void handleTick(ChannelHandlerContext context, @Nullable ChannelHandlerContext http2);

  static boolean hasActiveCalls(ChannelHandlerContext http2) {
    return ((Http2ConnectionHandler) http2.handler()).connection().numActiveStreams() > 0;
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    Runnable tick =
        () -> handleTick(context, context.pipeline().context(Http2ConnectionHandler.class));
    timer =
        context
            .executor()
            .scheduleWithFixedDelay(tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
