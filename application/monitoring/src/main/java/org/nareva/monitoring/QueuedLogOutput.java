package org.nareva.monitoring;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes log lines to a thread that writes them, so that a hung log disk or a collector that has
 * stopped reading blocks no other. Lines that exceed the queue are dropped and counted.
 */
public final class QueuedLogOutput extends OutputStream {
  static final int MAX_QUEUED_SIZE = 1 << 20;
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);
  private static final AtomicBoolean IS_INSTALLED = new AtomicBoolean();

  private final PrintStream sink;
  private final Queue<byte[]> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedSize = new AtomicLong();
  private final AtomicLong droppedLineCount = new AtomicLong();
  private final Thread writer;
  private volatile boolean waitsForWriter;

  /** {@code dropListener} receives the number of dropped lines once {@code sink} has caught up. */
  QueuedLogOutput(PrintStream sink, LongConsumer dropListener) {
    this.sink = sink;
    writer = Thread.ofPlatform().daemon().name("log-writer").start(() -> writeQueued(dropListener));
  }

  /** Puts a queue in front of this process's stderr. */
  public static void install() {
    if (IS_INSTALLED.getAndSet(true)) {
      return;
    }
    Logger logger = LoggerFactory.getLogger(QueuedLogOutput.class);
    var output =
        new QueuedLogOutput(
            System.err,
            count -> logger.warn("{} log lines were dropped, because stderr was blocked", count));
    System.setErr(new PrintStream(output, /* autoFlush= */ false, System.err.charset()));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> output.prepareExit(EXIT_TIMEOUT)));
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (queuedSize.get() >= MAX_QUEUED_SIZE) {
      droppedLineCount.addAndGet(
          IntStream.range(offset, offset + length).filter(index -> bytes[index] == '\n').count());
      return;
    }
    queuedSize.addAndGet(length);
    queue.add(Arrays.copyOfRange(bytes, offset, offset + length));
    LockSupport.unpark(writer);
    if (waitsForWriter) {
      prepareExit(EXIT_TIMEOUT);
    }
  }

  /** Waits until the queue is written. Unless that times out, each later write waits too. */
  void prepareExit(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    waitsForWriter = true;
    while (queuedSize.get() > 0) {
      if (System.nanoTime() - deadlineNanos > 0) {
        waitsForWriter = false;
        return;
      }
      LockSupport.parkNanos(1_000_000);
    }
  }

  private void writeQueued(LongConsumer dropListener) {
    while (true) {
      byte[] bytes = queue.poll();
      if (bytes != null) {
        sink.write(bytes, 0, bytes.length);
        sink.flush();
        queuedSize.addAndGet(-bytes.length);
      } else if (droppedLineCount.get() > 0) {
        dropListener.accept(droppedLineCount.getAndSet(0));
      } else {
        LockSupport.park();
      }
    }
  }
}
