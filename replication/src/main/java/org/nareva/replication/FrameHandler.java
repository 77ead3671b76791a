package org.nareva.replication;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.SimpleChannelInboundHandler;
import io.grpc.netty.shaded.io.netty.handler.timeout.IdleState;
import io.grpc.netty.shaded.io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Either end of a connection between replicas. Cuts the decrypted stream into frames, copying each
 * byte once, sends keepalives, and closes the connection after any error or silence.
 */
final class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private final BiConsumer<Channel, Frame> receiver;
  private final ByteBuf header = Unpooled.buffer(Frame.HEADER_SIZE, Frame.HEADER_SIZE);
  private @Nullable Frame incompleteFrame;
  private @Nullable Throwable closeCause;

  /** {@code receiver} runs on the event loop, and takes over the frame's body. */
  FrameHandler(BiConsumer<Channel, Frame> receiver) {
    this.receiver = receiver;
  }

  /** Returns the error for which this handler closed the connection, if it did. */
  @Nullable Throwable getCloseCause() {
    return closeCause;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) throws IOException {
    while (input.isReadable() && closeCause == null) {
      if (incompleteFrame == null) {
        if (!fillBuffer(header, input)) {
          return;
        }
        incompleteFrame = allocateFrame();
      }
      Frame frame = incompleteFrame;
      if (fillBuffer(frame.body(), input)) {
        incompleteFrame = null;
        if (frame.code() == Frame.KEEPALIVE) {
          frame.body().release();
        } else {
          receiver.accept(context.channel(), frame);
        }
      }
    }
  }

  /** Returns whether {@code target} is full. */
  private static boolean fillBuffer(ByteBuf target, ByteBuf input) {
    target.writeBytes(input, Math.min(target.writableBytes(), input.readableBytes()));
    return !target.isWritable();
  }

  private Frame allocateFrame() throws IOException {
    int size = header.readInt();
    if (size < 0 || size > Frame.MAX_BODY_SIZE) {
      throw new IOException("frame size " + size + " is outside [0, " + Frame.MAX_BODY_SIZE + "]");
    }
    Frame frame =
        new Frame(header.readLong(), header.readByte(), Frame.ALLOCATOR.directBuffer(size, size));
    header.clear();
    return frame;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.WRITER_IDLE) {
        new Frame(0, Frame.KEEPALIVE, Unpooled.EMPTY_BUFFER).writeTo(context.channel());
      } else {
        exceptionCaught(context, new IOException("the peer sent no keepalive"));
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (closeCause == null) {
      closeCause = cause;
      var _ = context.close();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (incompleteFrame != null) {
      incompleteFrame.body().release();
      incompleteFrame = null;
    }
  }
}
