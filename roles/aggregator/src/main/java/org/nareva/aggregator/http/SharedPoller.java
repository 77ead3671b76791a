package org.nareva.aggregator.http;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.storage.TaskFailures;

/**
 * Polls one value for any number of readers, and only while there are readers. Only the first poll
 * delays them, so a slow source makes the value older and the readers no slower.
 */
final class SharedPoller<T> implements AutoCloseable {
  /** Holds the connections of one period of polling. */
  interface Source<T> extends AutoCloseable {
    T pollValue() throws IOException, InterruptedException;

    @Override
    void close();
  }

  private final Supplier<Source<T>> sourceFactory;
  private final Duration interval;
  private final Duration idleTimeout;
  private CompletableFuture<T> latest = new CompletableFuture<>();
  private @Nullable Thread thread;
  private long readAtNanos;

  SharedPoller(Supplier<Source<T>> sourceFactory, Duration interval, Duration idleTimeout) {
    this.sourceFactory = sourceFactory;
    this.interval = interval;
    this.idleTimeout = idleTimeout;
  }

  T getValue() throws IOException, InterruptedException {
    return TaskFailures.awaitResult(recordRead());
  }

  @Override
  public synchronized void close() {
    if (thread != null) {
      thread.interrupt();
    }
  }

  private synchronized CompletableFuture<T> recordRead() {
    readAtNanos = System.nanoTime();
    if (thread == null) {
      latest = new CompletableFuture<>();
      thread = Thread.ofVirtual().name("dashboard").start(this::pollUntilIdle);
    }
    return latest;
  }

  private void pollUntilIdle() {
    try (Source<T> source = sourceFactory.get()) {
      while (publishValue(source.pollValue())) {
        Thread.sleep(interval);
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      synchronized (this) {
        latest.completeExceptionally(e);
        thread = null;
      }
    }
  }

  /** Returns whether to continue polling. */
  private synchronized boolean publishValue(T value) {
    latest.complete(value);
    latest = CompletableFuture.completedFuture(value);
    if (System.nanoTime() - readAtNanos > idleTimeout.toNanos()) {
      thread = null;
    }
    return thread != null;
  }
}
