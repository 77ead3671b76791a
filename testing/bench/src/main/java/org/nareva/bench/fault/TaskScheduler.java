package org.nareva.bench.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Runs fault tasks in the background. A task that throws fails the run. */
final class TaskScheduler implements AutoCloseable {
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final Consumer<String> failureHandler;
  private final ExecutorService timers = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, ExecutorService> queues = new ConcurrentHashMap<>();
  private final AtomicInteger queuedCount = new AtomicInteger();
  private boolean closed;

  TaskScheduler(Consumer<String> failureHandler) {
    this.failureHandler = failureHandler;
  }

  /** Runs {@code task} after the earlier tasks of the same group. */
  synchronized void enqueue(String groupId, Task task) {
    if (closed) {
      return;
    }
    queuedCount.incrementAndGet();
    queues
        .computeIfAbsent(
            groupId, _ -> Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory()))
        .execute(
            () -> {
              runTask(Duration.ZERO, task);
              queuedCount.decrementAndGet();
            });
  }

  synchronized void schedule(Duration delay, Task task) {
    if (!closed) {
      timers.execute(() -> runTask(delay, task));
    }
  }

  boolean hasQueuedTasks() {
    return queuedCount.get() > 0;
  }

  /** Cancels every task, and returns once none runs. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    timers.shutdownNow();
    queues.values().forEach(ExecutorService::shutdownNow);
    timers.close();
    queues.values().forEach(ExecutorService::close);
  }

  private void runTask(Duration delay, Task task) {
    try {
      Thread.sleep(delay);
      task.run();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      failureHandler.accept("fault injection failed: " + e);
    }
  }
}
