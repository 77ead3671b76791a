package org.nareva.bench.network;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;

/**
 * One direction of a connection: reads when its {@link Shaper} allows, and writes each byte at its
 * arrival time. It stops reading while it holds the shaper's capacity.
 */
final class Pipe {
  /** The stream up to {@code endOffset} may be written at {@code time}. */
  private record Arrival(long time, long endOffset) {}

  private final Connection connection;
  private final EventLoop loop;
  private final Shaper shaper;
  private final SocketChannel source;
  private final SocketChannel sink;
  // Each buffer's position is the end of its data. The first one's data starts at writeIndex.
  private final ArrayDeque<ByteBuffer> buffers = new ArrayDeque<>();
  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
  private int writeIndex;
  private long readOffset;
  private long dueOffset;
  private long writeOffset;
  private boolean readRequested;
  private boolean timerScheduled;
  private boolean sourceEnded;
  private boolean finished;

  Pipe(
      Connection connection,
      EventLoop loop,
      Shaper shaper,
      SocketChannel source,
      SocketChannel sink) {
    this.connection = connection;
    this.loop = loop;
    this.shaper = shaper;
    this.source = source;
    this.sink = sink;
  }

  boolean isFinished() {
    return finished;
  }

  int getSourceInterest() {
    return canRead() && !readRequested ? SelectionKey.OP_READ : 0;
  }

  int getSinkInterest() {
    return writeOffset < dueOffset ? SelectionKey.OP_WRITE : 0;
  }

  void requestRead() {
    if (!readRequested && canRead()) {
      readRequested = true;
      shaper.enqueue(this);
    }
  }

  /** Reads at most {@code maxBytes}. Returns true if the pipe stays in the shaper's queue. */
  boolean read(int maxBytes) {
    readRequested = false;
    try {
      if (connection.isActive()) {
        readRequested = readSource(maxBytes) && shaper.isLimited() && canRead();
      }
    } catch (IOException e) {
      connection.reset();
    }
    connection.resume();
    return readRequested;
  }

  void writeDueBytes() throws IOException {
    long now = loop.getTime();
    while (!arrivals.isEmpty() && arrivals.element().time() <= now) {
      dueOffset = arrivals.remove().endOffset();
    }
    boolean sinkFull = false;
    while (writeOffset < dueOffset && !sinkFull) {
      ByteBuffer buffer = buffers.element();
      int length = (int) Math.min(buffer.position() - writeIndex, dueOffset - writeOffset);
      int written = sink.write(buffer.slice(writeIndex, length));
      sinkFull = written < length;
      writeIndex += written;
      writeOffset += written;
      shaper.deliveredBytes.addAndGet(written);
      if (writeIndex == buffer.position()) {
        loop.releaseBuffer(buffers.remove());
        writeIndex = 0;
      }
    }
    if (!arrivals.isEmpty()) {
      scheduleWrite(arrivals.element().time());
    } else if (sourceEnded && !finished && writeOffset == readOffset) {
      finished = true;
      sink.shutdownOutput();
    }
  }

  void releaseBuffers() {
    while (!buffers.isEmpty()) {
      loop.releaseBuffer(buffers.remove());
    }
  }

  private boolean canRead() {
    return !sourceEnded && readOffset - writeOffset < shaper.getCapacity();
  }

  /** Returns true if the source may have more data. */
  private boolean readSource(int maxBytes) throws IOException {
    if (buffers.isEmpty() || !buffers.getLast().hasRemaining()) {
      buffers.add(loop.acquireBuffer());
    }
    ByteBuffer buffer = buffers.getLast();
    int length = Math.min(maxBytes, buffer.remaining());
    int result = source.read(buffer.slice(buffer.position(), length));
    int byteCount = Math.max(result, 0);
    sourceEnded = result < 0;
    buffer.position(buffer.position() + byteCount);
    readOffset += byteCount;
    if (result != 0) {
      arrivals.add(new Arrival(shaper.transmit(byteCount), readOffset));
    }
    if (buffer.position() == 0) {
      loop.releaseBuffer(buffers.removeLast());
    }
    return byteCount == length;
  }

  private void scheduleWrite(long dueTime) {
    if (!timerScheduled) {
      timerScheduled = true;
      loop.schedule(
          dueTime,
          () -> {
            timerScheduled = false;
            connection.resume();
          });
    }
  }
}
