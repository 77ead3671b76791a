package org.nareva.storage;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Passes the failure of an I/O task to the thread that waits for it. */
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
