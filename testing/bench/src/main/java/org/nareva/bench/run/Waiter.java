package org.nareva.bench.run;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The runner's bounded waits, all of which end at the first failure that any thread reports. */
final class Waiter {
  interface Condition {
    boolean isMet() throws InterruptedException;
  }

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final AtomicReference<@Nullable String> failure = new AtomicReference<>();

  void recordFailure(String cause) {
    failure.compareAndSet(null, cause);
  }

  /** Returns whether {@code condition} was met within {@code timeout}. */
  boolean waitUntil(Condition condition, Duration timeout)
      throws RunFailedException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      String cause = failure.get();
      if (cause != null) {
        throw new RunFailedException(cause);
      }
      if (condition.isMet()) {
        return true;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  void requireWithin(Duration timeout, String description, Condition condition)
      throws RunFailedException, InterruptedException {
    if (!waitUntil(condition, timeout)) {
      throw new RunFailedException(
          "timed out after %d s waiting for %s".formatted(timeout.toSeconds(), description));
    }
  }
}
