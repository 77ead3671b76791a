package org.nareva.tensors;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.nareva.masking.Segment;

/**
 * Processes a vector's segments on the process's one pool, which has a thread for each core.
 *
 * <p>A call throws the failure of the first segment that has one, or {@link InterruptedIOException}
 * with the interrupt status set. No task of a call runs after it has returned or thrown. Tasks are
 * never interrupted, so they may share a {@code FileChannel}. A task must not wait for another. A
 * call from a task, or with one segment, runs on the calling thread.
 */
public final class SegmentPool {
  public static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();

  /** The most tasks of one call that are queued, running, or hold an unconsumed result. */
  public static final int MAX_PENDING_COUNT = 2 * THREAD_COUNT;

  private static final ThreadLocal<Boolean> IS_POOL_THREAD = ThreadLocal.withInitial(() -> false);
  private static final Set<Thread> CALLERS = ConcurrentHashMap.newKeySet();
  private static final Executor EXECUTOR =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().daemon().name("segment-", 0).factory());

  @FunctionalInterface
  public interface Task {
    void run(Segment segment) throws IOException;
  }

  @FunctionalInterface
  public interface Producer<T> {
    T produce(Segment segment) throws IOException;
  }

  @FunctionalInterface
  public interface Consumer<T> {
    void accept(Segment segment, T result) throws IOException;
  }

  private SegmentPool() {}

  /** Returns whether the pool is working for {@code thread}. */
  public static boolean isServing(Thread thread) {
    return CALLERS.contains(thread);
  }

  public static void forEach(List<Segment> segments, Task task) throws IOException {
    runInOrder(
        segments,
        MAX_PENDING_COUNT,
        SlowStart.forTask(task),
        segment -> {
          task.run(segment);
          return segment;
        },
        (_, _) -> {});
  }

  /** Returns the results in the order of {@code segments}. */
  public static <T> List<T> map(List<Segment> segments, Producer<T> producer) throws IOException {
    List<T> results = new ArrayList<>();
    mapInOrder(segments, producer, (_, result) -> results.add(result));
    return results;
  }

  /** Runs {@code consumer} on the calling thread, in order, while later segments are produced. */
  public static <T> void mapInOrder(
      List<Segment> segments, Producer<T> producer, Consumer<T> consumer) throws IOException {
    mapInOrder(segments, MAX_PENDING_COUNT, producer, consumer);
  }

  /**
   * Holds at most {@code maxPendingCount} results, for a heap that does not grow with the cores.
   */
  public static <T> void mapInOrder(
      List<Segment> segments, int maxPendingCount, Producer<T> producer, Consumer<T> consumer)
      throws IOException {
    runInOrder(segments, maxPendingCount, SlowStart.forTask(producer), producer, consumer);
  }

  private static <T> void runInOrder(
      List<Segment> segments,
      int maxPendingCount,
      SlowStart slowStart,
      Producer<T> producer,
      Consumer<T> consumer)
      throws IOException {
    if (segments.size() == 1 || isPoolThread()) {
      for (Segment segment : segments) {
        checkInterrupt();
        consumer.accept(segment, producer.produce(segment));
      }
      return;
    }
    var hasEnded = new AtomicBoolean();
    CALLERS.add(Thread.currentThread());
    Queue<CompletableFuture<T>> pending = new ArrayDeque<>();
    Iterator<Segment> unsubmitted = segments.iterator();
    try {
      for (Segment segment : segments) {
        while (pending.size() < maxPendingCount && unsubmitted.hasNext()) {
          pending.add(submitTask(unsubmitted.next(), slowStart, producer, hasEnded));
        }
        checkInterrupt();
        T result = awaitResult(pending.element());
        var _ = pending.remove();
        consumer.accept(segment, result);
      }
    } finally {
      hasEnded.set(true);
      pending.forEach(future -> future.handle((_, _) -> true).join());
      CALLERS.remove(Thread.currentThread());
    }
  }

  /** Starts one task without waiting for it, as for a segment that has just arrived. */
  public static <T> CompletableFuture<T> submit(Segment segment, Producer<T> producer) {
    return submitTask(segment, SlowStart.forTask(producer), producer, new AtomicBoolean());
  }

  static boolean isPoolThread() {
    return IS_POOL_THREAD.get();
  }

  private static <T> CompletableFuture<T> submitTask(
      Segment segment, SlowStart slowStart, Producer<T> producer, AtomicBoolean hasEnded) {
    var future = new CompletableFuture<T>();
    EXECUTOR.execute(
        () -> {
          IS_POOL_THREAD.set(true);
          try {
            if (hasEnded.get()) {
              future.cancel(false);
            } else {
              future.complete(slowStart.runTask(producer, segment));
            }
          } catch (IOException | RuntimeException | Error failure) {
            future.completeExceptionally(failure);
          }
        });
    return future;
  }

  private static <T> T awaitResult(CompletableFuture<T> future) throws IOException {
    try {
      return future.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw createInterruptException();
    } catch (ExecutionException wrapper) {
      switch (wrapper.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case Error failure -> throw failure;
        case null, default -> throw new IllegalStateException(wrapper);
      }
    }
  }

  private static void checkInterrupt() throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw createInterruptException();
    }
  }

  private static InterruptedIOException createInterruptException() {
    return new InterruptedIOException("a pass over a vector's segments was interrupted");
  }
}
