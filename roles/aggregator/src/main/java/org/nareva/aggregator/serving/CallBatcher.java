package org.nareva.aggregator.serving;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.storage.TaskFailures;

/**
 * Lets concurrent callers with the same key share one call. Thread-safe.
 *
 * <p>A caller joins only a call that has not started, so a linearizable read stays linearizable.
 * Calls run on a few platform threads: on virtual ones they would occupy the carrier threads of a
 * round's handlers.
 */
public final class CallBatcher<K, V> implements AutoCloseable {
  static final int MAX_QUEUED_KEYS = 1024;

  private final String name;
  private final Duration timeout;
  private final ThreadPoolExecutor executor;
  private final Map<K, FutureTask<V>> queuedCalls = new HashMap<>();
  private final Set<K> runningKeys = new HashSet<>();

  /** {@code timeout} limits a caller's wait, and does not end the call. */
  public CallBatcher(String name, int threadCount, Duration timeout) {
    this.name = name;
    this.timeout = timeout;
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
  }

  /**
   * Returns the result of {@code call}, or of another caller's call for {@code key}.
   *
   * @throws RefusedException BUSY if the queue is full or the timeout passes
   */
  public V call(K key, Callable<V> call) throws IOException, InterruptedException {
    try {
      return enqueueCall(key, call).get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | CancellationException _) {
      throw new RefusedException(Reason.BUSY, "the " + name + " did not finish in time");
    } catch (ExecutionException e) {
      throw TaskFailures.unwrapCause(e);
    }
  }

  /** Interrupts the running calls and waits for them, so that none writes a file afterwards. */
  @Override
  public void close() {
    synchronized (this) {
      executor.shutdownNow();
      queuedCalls.values().forEach(call -> call.cancel(false));
    }
    executor.close();
  }

  private synchronized Future<V> enqueueCall(K key, Callable<V> call) {
    FutureTask<V> task = queuedCalls.get(key);
    if (task == null) {
      if (queuedCalls.size() >= MAX_QUEUED_KEYS || executor.isShutdown()) {
        throw new RefusedException(Reason.BUSY, "no further " + name + " can be queued");
      }
      task = new FutureTask<>(call);
      queuedCalls.put(key, task);
      scheduleCall(key);
    }
    return task;
  }

  private synchronized void scheduleCall(K key) {
    if (queuedCalls.containsKey(key) && !runningKeys.contains(key) && !executor.isShutdown()) {
      executor.execute(() -> runCall(key));
    }
  }

  private void runCall(K key) {
    FutureTask<V> task;
    synchronized (this) {
      task = Objects.requireNonNull(queuedCalls.remove(key));
      runningKeys.add(key);
    }
    task.run();
    synchronized (this) {
      runningKeys.remove(key);
      scheduleCall(key);
    }
  }
}
