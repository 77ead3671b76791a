package org.nareva.aggregator.group;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** Wakes threads that wait for a change. Subscribe first, then read the state, then wait. */
public final class Signal {
  /** Covers every {@link Signal#raise} after its creation. */
  @FunctionalInterface
  public interface Subscription {
    /** Returns whether the signal was raised within {@code timeout}. */
    boolean await(Duration timeout) throws InterruptedException;
  }

  private final AtomicReference<CountDownLatch> latch =
      new AtomicReference<>(new CountDownLatch(1));

  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /** {@code listener} runs on the thread that raises the signal, and must not block. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public Subscription subscribe() {
    CountDownLatch current = latch.get();
    return timeout -> current.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns whether {@code condition} holds now, or after a signal within {@code timeout}. */
  public boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Subscription change = subscribe();
      if (condition.getAsBoolean()) {
        return true;
      }
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      change.await(Duration.ofNanos(remainingNanos));
    }
  }

  public void raise() {
    latch.getAndSet(new CountDownLatch(1)).countDown();
    listeners.forEach(Runnable::run);
  }
}
