package org.nareva.simulation;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/**
 * A simulated thread. Its futures complete in scheduler events, and never after it is cancelled.
 * Cancellation does not withdraw a message or a proposal that it has already sent.
 */
final class Task {
  private static final int CALL_TIMEOUT_MILLIS = 500;
  private static final int RETRY_DELAY_MILLIS = 100;

  private final Scheduler scheduler;
  private boolean cancelled;

  Task(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void cancel() {
    cancelled = true;
  }

  void runAfter(long delayMillis, Runnable action) {
    scheduler.scheduleEvent(
        delayMillis,
        () -> {
          if (!cancelled) {
            action.run();
          }
        });
  }

  /** Starts {@code operation} and handles its result. Any other exception ends the schedule. */
  <T> void runOperation(
      Supplier<CompletableFuture<T>> operation,
      Consumer<T> onSuccess,
      Consumer<RefusedException> onRefusal) {
    var _ =
        CompletableFuture.completedFuture(operation)
            .thenCompose(Supplier::get)
            .whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    runAfter(0, () -> onSuccess.accept(value));
                  } else if (Throwables.getRootCause(failure) instanceof RefusedException refusal) {
                    runAfter(0, () -> onRefusal.accept(refusal));
                  } else {
                    scheduler.reportException(failure);
                  }
                });
  }

  /** Makes one remote call over the faulty network. A timeout is a retryable refusal. */
  <T> CompletableFuture<T> callOnce(String label, Supplier<CompletableFuture<T>> handler) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Task server = new Task(scheduler);
    server.sendMessage(
        label,
        () ->
            server.runOperation(
                handler,
                value -> sendMessage(label + " reply", () -> result.complete(value)),
                refusal ->
                    sendMessage(label + " reply", () -> result.completeExceptionally(refusal))));
    runAfter(
        CALL_TIMEOUT_MILLIS,
        () -> {
          if (!result.isDone()) {
            result.completeExceptionally(new RefusedException(Reason.BUSY, "timeout"));
          }
        });
    return result;
  }

  /** Makes a remote call until it succeeds or is refused for a reason that is not retryable. */
  <T> CompletableFuture<T> callWithRetry(String label, Supplier<CompletableFuture<T>> handler) {
    return retryOperation(() -> callOnce(label, handler));
  }

  <T> CompletableFuture<T> retryOperation(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    attemptOperation(operation, result);
    return result;
  }

  private <T> void attemptOperation(
      Supplier<CompletableFuture<T>> operation, CompletableFuture<T> result) {
    runOperation(
        operation,
        result::complete,
        refusal -> {
          if (refusal.isRetryable()) {
            runAfter(RETRY_DELAY_MILLIS, () -> attemptOperation(operation, result));
          } else {
            result.completeExceptionally(refusal);
          }
        });
  }

  /** Delivers a message to this task zero, one or two times. Random latencies reorder messages. */
  void sendMessage(String label, Runnable delivery) {
    RandomGenerator random = scheduler.random;
    if (scheduler.injectFault(Fault.REPEAT_MESSAGE, label)) {
      runAfter(random.nextInt(12_000), delivery);
    }
    if (!scheduler.injectFault(Fault.LOSE_MESSAGE, label)) {
      boolean delayed = scheduler.injectFault(Fault.DELAY_MESSAGE, label);
      runAfter(random.nextInt(1, delayed ? 12_000 : 40), delivery);
    }
  }
}
