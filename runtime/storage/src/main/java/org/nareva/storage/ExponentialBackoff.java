package org.nareva.storage;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** The delays between retries of a task, which double up to a limit. Not thread-safe. */
public final class ExponentialBackoff {
  private final Duration firstDelay;
  private final Duration maxDelay;
  private Duration delay;

  public ExponentialBackoff(Duration firstDelay, Duration maxDelay) {
    this.firstDelay = firstDelay;
    this.maxDelay = maxDelay;
    delay = firstDelay;
  }

  /** Returns how long the next {@link #sleep} takes. */
  public Duration getDelay() {
    return delay;
  }

  public void sleep() throws InterruptedException {
    Thread.sleep(delay);
    delay = Collections.min(List.of(delay.multipliedBy(2), maxDelay));
  }

  public void reset() {
    delay = firstDelay;
  }
}
