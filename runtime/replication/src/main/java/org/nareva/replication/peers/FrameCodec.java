package org.nareva.replication.peers;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Converts between frames and a non-blocking byte stream, in both directions. Not thread-safe. */
final class FrameCodec {
  /** A read or a write. Returns false if it would block before {@code buffer} is exhausted. */
  @FunctionalInterface
  interface Transfer {
    boolean apply(ByteBuffer buffer) throws IOException;
  }

  /** A frame, and the part of its body that is still to be transferred. */
  private record PartialFrame(Frame frame, ByteBuffer remainder) {}

  private final ByteBuffer inboundHeader = ByteBuffer.allocate(Frame.HEADER_SIZE);

  /** The header and the start of the body, so that a small frame needs one TLS record. */
  private final ByteBuffer outboundPrefix = ByteBuffer.allocateDirect(TlsSocket.MAX_PLAINTEXT_SIZE);

  private @Nullable PartialFrame inbound;
  private @Nullable PartialFrame outbound;

  /** Returns the next frame, or null if it has not arrived completely. */
  @Nullable Frame readFrame(Transfer input) throws IOException {
    if (inbound == null) {
      if (!input.apply(inboundHeader)) {
        return null;
      }
      inbound = allocateFrame(inboundHeader.flip());
      inboundHeader.clear();
    }
    if (!input.apply(inbound.remainder())) {
      return null;
    }
    Frame frame = inbound.frame();
    inbound = null;
    return frame;
  }

  private static PartialFrame allocateFrame(ByteBuffer header) throws IOException {
    int size = header.getInt();
    if (size < 0 || size > Frame.MAX_BODY_SIZE) {
      throw new IOException("frame size " + size + " is outside [0, " + Frame.MAX_BODY_SIZE + "]");
    }
    ByteBuf body =
        size <= TlsSocket.MAX_PLAINTEXT_SIZE
            ? Unpooled.wrappedBuffer(new byte[size])
            : Frame.ALLOCATOR.directBuffer(size, size).writerIndex(size);
    return new PartialFrame(new Frame(header.getLong(), header.get(), body), body.nioBuffer());
  }

  /** Writes the rest of the previous frame, and then {@code frames} until that returns null. */
  void writeFrames(Supplier<@Nullable Frame> frames, Transfer output) throws IOException {
    while (true) {
      if (outbound == null) {
        Frame frame = frames.get();
        if (frame == null) {
          return;
        }
        outbound = encodePrefix(frame);
      }
      if (!output.apply(outboundPrefix) || !output.apply(outbound.remainder())) {
        return;
      }
      outbound.frame().body().release();
      outbound = null;
    }
  }

  /** Returns whether a frame is partly written. */
  boolean isWriting() {
    return outbound != null;
  }

  private PartialFrame encodePrefix(Frame frame) {
    ByteBuffer body = frame.body().nioBuffer().slice();
    outboundPrefix.clear().putInt(body.remaining()).putLong(frame.callId()).put(frame.code());
    int count = Math.min(body.remaining(), outboundPrefix.remaining());
    outboundPrefix.put(body.slice(0, count)).flip();
    return new PartialFrame(frame, body.position(count));
  }

  /** Frees the partly transferred frames. No method may be called afterwards. */
  void release() {
    if (inbound != null) {
      inbound.frame().body().release();
    }
    if (outbound != null) {
      outbound.frame().body().release();
    }
  }
}
