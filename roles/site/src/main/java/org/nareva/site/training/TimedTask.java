package org.nareva.site.training;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.nareva.tensors.SegmentPool;

/** Runs training on a platform thread of its own, under a timeout. */
public final class TimedTask {
  @FunctionalInterface
  public interface Body {
    /** {@code elapsed} gives the time that has counted toward the timeout. */
    void run(Supplier<Duration> elapsed) throws Exception;
  }

  private TimedTask() {}

  /**
   * Returns the time that {@code task} took. The timeout or an interrupt interrupts the task, and
   * does not wait for its end.
   *
   * @param excludesCoreWaits measures CPU time. A task that is runnable at the timeout then
   *     continues until it has used that much of it.
   * @throws ExecutionException with the task's failure, or with a {@link TimeoutException}
   */
  public static Duration run(Body task, Duration timeout, boolean excludesCoreWaits)
      throws ExecutionException, InterruptedException {
    LongSupplier clock =
        excludesCoreWaits ? () -> getCpuNanos(Thread.currentThread()) : System::nanoTime;
    var result =
        new FutureTask<>(
            () -> {
              long startNanos = clock.getAsLong();
              Supplier<Duration> elapsed = () -> Duration.ofNanos(clock.getAsLong() - startNanos);
              task.run(elapsed);
              return elapsed.get();
            });
    Thread thread = Thread.ofPlatform().daemon().name("site-trainer").start(result);
    try {
      long remainingNanos = timeout.toNanos();
      while (remainingNanos > 0 || result.isDone()) {
        try {
          return result.get(remainingNanos, TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          remainingNanos =
              excludesCoreWaits && isRunnable(thread) ? timeout.toNanos() - getCpuNanos(thread) : 0;
        }
      }
      throw new ExecutionException(
          new TimeoutException("training exceeded its timeout of " + timeout.toMillis() + " ms"));
    } finally {
      result.cancel(true);
    }
  }

  /**
   * The owner of a monitor, such as a class's loader, or a segment's task may itself be waiting for
   * a core.
   */
  private static boolean isRunnable(Thread thread) {
    Thread.State state = thread.getState();
    return state == Thread.State.RUNNABLE
        || state == Thread.State.BLOCKED
        || SegmentPool.isServing(thread);
  }

  private static long getCpuNanos(Thread thread) {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
  }
}
