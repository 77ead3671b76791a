package org.nareva.storage;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Passes the failure of a task to the thread that waits for it, or to the process. */
public final class TaskFailures {
  private TaskFailures() {}

  /** Returns the result of {@code task}, or throws its failure as {@link #unwrapCause} does. */
  public static <T> T awaitResult(Future<T> task) throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw unwrapCause(e);
    }
  }

  /**
   * Returns {@code task} for a scheduled executor, which would store its exception in a future that
   * nobody reads and stop repeating it. The exception counts as uncaught instead.
   */
  public static Runnable reportFailures(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      }
    };
  }

  /** Throws an unchecked cause of {@code failure}, and returns any other as an IOException. */
  public static IOException unwrapCause(ExecutionException failure) {
    return switch (failure.getCause()) {
      case IOException cause -> cause;
      case RuntimeException cause -> throw cause;
      case Error cause -> throw cause;
      case null, default -> new IOException(failure.getCause());
    };
  }
}
