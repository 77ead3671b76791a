package org.nareva.replication;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import org.apache.ratis.util.function.CheckedFunction;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/** Bounded waits that report every failure as an {@link IOException}. */
public final class Futures {
  private Futures() {}

  public static <T> T await(Future<T> future, Duration timeout) throws IOException {
    try {
      return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw unwrapFailure(e);
    } catch (TimeoutException e) {
      throw new IOException("no result within " + timeout.toMillis() + " ms", e);
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    }
  }

  /**
   * Waits for a future that has its own timeout. A virtual thread's timed wait would wake the JDK's
   * timer thread.
   */
  public static <T> T await(Future<T> future) throws IOException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw unwrapFailure(e);
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    }
  }

  private static IOException unwrapFailure(ExecutionException failure) {
    return failure.getCause() instanceof IOException cause
        ? cause
        : new IOException(failure.getCause());
  }

  /** Returns whether {@code future} has succeeded or failed within {@code timeout}. */
  public static boolean awaitCompletion(Future<?> future, Duration timeout) throws IOException {
    try {
      future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | TimeoutException _) {
      return future.isDone();
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    }
  }

  public static <T> T runLocked(Lock lock, Duration timeout, CheckedSupplier<T, IOException> task)
      throws IOException {
    try {
      if (!lock.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new IOException("an earlier call is still in progress after " + timeout);
      }
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    }
    try {
      return task.get();
    } finally {
      lock.unlock();
    }
  }

  /** Sets the thread's interrupt status again, and returns the exception to throw. */
  public static InterruptedIOException restoreInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    InterruptedIOException exception = new InterruptedIOException("interrupted");
    exception.initCause(cause);
    return exception;
  }

  /**
   * Calls all {@code targets} at once, and returns whether {@code requiredCount} calls succeed. A
   * call fails if it throws or returns false.
   */
  public static <T> boolean awaitSuccesses(
      Collection<T> targets, int requiredCount, CheckedFunction<T, ?, Exception> call)
      throws InterruptedException {
    BlockingQueue<Boolean> results = new LinkedBlockingQueue<>();
    for (T target : targets) {
      var _ =
          startTask(Thread.ofPlatform().daemon(), () -> call.apply(target))
              .handle((result, failure) -> results.add(failure == null && !result.equals(false)));
    }
    int missingCount = requiredCount;
    for (int count = targets.size(); missingCount > 0 && count >= missingCount; count--) {
      missingCount -= results.take() ? 1 : 0;
    }
    return missingCount == 0;
  }

  /** Runs {@code task} on a virtual thread, which also runs the future's callbacks. */
  public static <T extends @Nullable Object> CompletableFuture<T> startTask(Callable<T> task) {
    return startTask(Thread.ofVirtual(), task);
  }

  public static <T extends @Nullable Object> CompletableFuture<T> startTask(
      Thread.Builder thread, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    thread.start(
        () -> {
          try {
            result.complete(task.call());
          } catch (Throwable e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }
}
