package org.nareva.replication;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

public final class Monitors {
  private Monitors() {}

  /** Waits on {@code monitor}, which the caller holds. Returns false after {@code timeout}. */
  public static boolean waitUntil(Object monitor, BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      long remainingNanos = deadline - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(monitor, remainingNanos);
    }
    return true;
  }
}
