package org.nareva.transport;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Reports the bytes that arrive on a server's connections. On a slow link, one message of an upload
 * takes seconds, and the caller's heartbeats wait behind it.
 */
public final class ReadListeners implements ServerInterceptor {
  private static final Context.Key<ReadHandler> HANDLER = Context.key("nareva-read-handler");
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Map<SocketAddress, ReadHandler> handlers = new ConcurrentHashMap<>();

  ReadListeners() {}

  /**
   * Gives {@code listener} the number of new bytes from the current caller, at most every 100 ms
   * and until its connection closes. It must not block. A relay's connection has many callers, and
   * gets none.
   */
  public static void setListener(LongConsumer listener) {
    ReadHandler handler = HANDLER.get();
    if (handler != null) {
      handler.byteCount.set(0);
      handler.listener = listener;
    }
  }

  /** Applies to each connection that {@code server} accepts. */
  <C extends Channel> C install(C server) {
    server
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                addConnection((Channel) accepted);
                context.fireChannelRead(accepted);
              }
            });
    return server;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    ReadHandler handler = handlers.get(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    return handler == null || headers.containsKey(Forwarding.ORIGIN)
        ? next.startCall(call, headers)
        : Contexts.interceptCall(
            Context.current().withValue(HANDLER, handler), call, headers, next);
  }

  private void addConnection(Channel socket) {
    var handler = new ReadHandler();
    SocketAddress address = socket.remoteAddress();
    handlers.put(address, handler);
    socket.pipeline().addFirst(handler);
  }

  private final class ReadHandler extends ChannelInboundHandlerAdapter {
    volatile LongConsumer listener = _ -> {};
    final AtomicLong byteCount = new AtomicLong();
    private long nextReportNanos = System.nanoTime();

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      long now = System.nanoTime();
      if (message instanceof ByteBuf bytes) {
        byteCount.addAndGet(bytes.readableBytes());
      }
      if (now - nextReportNanos >= 0 && HeartbeatSender.isBulkRead(message)) {
        nextReportNanos = now + MIN_INTERVAL_NANOS;
        listener.accept(byteCount.getAndSet(0));
      }
      context.fireChannelRead(message);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      handlers.remove(context.channel().remoteAddress(), this);
      context.fireChannelInactive();
    }
  }
}
