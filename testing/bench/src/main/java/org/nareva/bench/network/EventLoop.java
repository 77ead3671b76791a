package org.nareva.bench.network;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread with a selector, timers and a pool of direct buffers. Only {@link #runAndWait} and
 * {@link #close} may be called from other threads.
 */
final class EventLoop {
  static final int BUFFER_SIZE = 128 * 1024;
  private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);

  interface Handler {
    void handleReady(SelectionKey key);

    /** Does whatever work is possible now, and updates the selection keys' interest sets. */
    void resume();
  }

  private record Timer(long dueTime, Runnable action) {}

  private final Selector selector;
  private final long originNanos = System.nanoTime();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueTime));
  private final ArrayDeque<ByteBuffer> freeBuffers = new ArrayDeque<>();
  // Unlike ByteBuffer.allocateDirect, an arena is not limited by the size of the heap.
  private final Arena arena = Arena.ofShared();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile boolean closing;

  private EventLoop(Selector selector) {
    this.selector = selector;
  }

  static EventLoop start(String threadName) {
    try {
      var loop = new EventLoop(Selector.open());
      Thread.ofPlatform().daemon().name(threadName).start(loop::run);
      return loop;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open a selector", e);
    }
  }

  /** Returns the nanoseconds since the loop started. */
  long getTime() {
    return System.nanoTime() - originNanos;
  }

  void schedule(long dueTime, Runnable action) {
    timers.add(new Timer(dueTime, action));
  }

  /** Runs {@code task} on the loop's thread. Does nothing if the loop is closed. */
  void runAndWait(Runnable task) {
    var completion = CompletableFuture.runAsync(task, tasks::add);
    selector.wakeup();
    CompletableFuture.anyOf(completion, termination).join();
  }

  SelectionKey register(SelectableChannel channel, Handler handler) throws ClosedChannelException {
    return channel.register(selector, 0, handler);
  }

  ByteBuffer acquireBuffer() {
    ByteBuffer buffer = freeBuffers.pollLast();
    return buffer == null ? arena.allocate(BUFFER_SIZE).asByteBuffer() : buffer.clear();
  }

  void releaseBuffer(ByteBuffer buffer) {
    freeBuffers.addLast(buffer);
  }

  void close() {
    closing = true;
    selector.wakeup();
    termination.join();
  }

  static void closeChannel(Closeable channel) {
    try {
      channel.close();
    } catch (IOException e) {
      LOG.debug("cannot close {}", channel, e);
    }
  }

  private void run() {
    try {
      while (!closing) {
        selectKeys();
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
          task.run();
        }
        long now = getTime();
        while (!timers.isEmpty() && timers.element().dueTime() <= now) {
          timers.remove().action().run();
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.error("the proxy's event loop failed", e);
    } finally {
      List.copyOf(selector.keys()).forEach(key -> closeChannel(key.channel()));
      closeChannel(selector);
      arena.close();
      termination.complete(null);
    }
  }

  private void selectKeys() throws IOException {
    Timer next = timers.peek();
    long timeoutMillis = next == null ? 0 : Math.ceilDiv(next.dueTime() - getTime(), 1_000_000);
    if (next != null && timeoutMillis <= 0) {
      selector.selectNow(EventLoop::dispatchKey);
    } else {
      selector.select(EventLoop::dispatchKey, timeoutMillis);
    }
  }

  private static void dispatchKey(SelectionKey key) {
    if (key.isValid()) {
      ((Handler) key.attachment()).handleReady(key);
    }
  }
}
