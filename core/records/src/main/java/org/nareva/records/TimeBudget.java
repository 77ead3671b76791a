package org.nareva.records;

import java.time.Duration;

/** The time until a trainer should return what it has. Query it on the trainer's thread. */
@FunctionalInterface
public interface TimeBudget {
  Duration getRemaining();

  default boolean isExhausted() {
    return !getRemaining().isPositive();
  }

  static TimeBudget createUnlimited() {
    return () -> Duration.ofNanos(Long.MAX_VALUE);
  }
}
