package org.nareva.site.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.nareva.storage.TaskFailures;

/**
 * Runs work that computes or blocks in native code on a platform thread. Virtual threads are not
 * preempted: on their carriers, such work would delay every heartbeat in the process.
 */
public final class PlatformTask {
  public static final ExecutorService EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("site-task-", 0).factory());

  @FunctionalInterface
  public interface IoRunnable {
    void run() throws IOException;
  }

  private PlatformTask() {}

  /** Like {@link #call}, for a task without a result. */
  public static void run(IoRunnable task) throws IOException {
    call(
        () -> {
          task.run();
          return true;
        });
  }

  /**
   * Runs a short task to its end. An interrupt neither cancels it nor hides its outcome, and is
   * still pending afterwards.
   */
  public static <T> T call(Callable<T> task) throws IOException {
    try {
      return Uninterruptibles.getUninterruptibly(EXECUTOR.submit(task));
    } catch (ExecutionException failure) {
      throw TaskFailures.unwrapCause(failure);
    }
  }
}
