package org.nareva.transport;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufAllocator;
import io.grpc.netty.shaded.io.netty.buffer.CompositeByteBuf;
import io.grpc.netty.shaded.io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.WriteBufferWaterMark;
import io.grpc.netty.shaded.io.netty.handler.codec.ByteToMessageDecoder;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Settings;

/**
 * Lets the peer send HTTP/2 frames of 256 KiB instead of 16 KiB, for which gRPC has no option. It
 * sends a second SETTINGS frame once gRPC has installed its HTTP/2 handler, then removes itself.
 * The gain is in journal/performance/transport.md.
 */
final class FrameSizeHandler extends ChannelInboundHandlerAdapter {
  static final int MAX_FRAME_SIZE = 256 << 10;
  private static final int MIN_READ_SIZE = 2048;
  private static final int MAX_RECORD_COUNT = 64;

  private FrameSizeHandler() {}

  /** On a server channel, applies to each accepted connection. */
  static <C extends Channel> C install(C channel) {
    channel.pipeline().addFirst(new FrameSizeHandler());
    if (!(channel instanceof ServerChannel)) {
      // By default a read takes at most 64 KiB.
      channel
          .config()
          .setRecvByteBufAllocator(
              new AdaptiveRecvByteBufAllocator(MIN_READ_SIZE, MIN_READ_SIZE, MAX_FRAME_SIZE));
    }
    return channel;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof Channel accepted) {
      install(accepted);
    }
    context.fireChannelRead(message);
    ChannelHandlerContext http2 = context.pipeline().context(Http2ConnectionHandler.class);
    if (http2 != null && !context.isRemoved()) {
      context.pipeline().remove(this);
      // HTTP/2 fills a frame only up to the high water mark, which is 64 KiB by default.
      context
          .channel()
          .config()
          .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_FRAME_SIZE / 2, MAX_FRAME_SIZE));
      ((Http2ConnectionHandler) http2.handler()).setCumulator(FrameSizeHandler::appendRecord);
      Http2Settings settings = new Http2Settings().maxFrameSize(MAX_FRAME_SIZE);
      // A failed write closes the connection, which gRPC reports.
      var _ =
          ((Http2ConnectionHandler) http2.handler())
              .encoder()
              .writeSettings(http2, settings, http2.newPromise());
      http2.flush();
    }
  }

  /** Assembles a frame from decrypted TLS records without copying them, unless they are small. */
  private static ByteBuf appendRecord(ByteBufAllocator allocator, ByteBuf frame, ByteBuf record) {
    boolean isFragmented =
        frame instanceof CompositeByteBuf parts && parts.numComponents() >= MAX_RECORD_COUNT;
    var cumulator =
        isFragmented
            ? ByteToMessageDecoder.MERGE_CUMULATOR
            : ByteToMessageDecoder.COMPOSITE_CUMULATOR;
    return cumulator.cumulate(allocator, frame, record);
  }
}
