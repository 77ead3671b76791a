package org.nareva.cli.federation;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Exposes races in the federation tests and in the product, by delays such as a loaded machine
 * causes. It is off by default because it slows the suite: set the system property {@code
 * nareva.test.maxDelayMillis} to check a new test. See journal/testing/flaky-tests.md.
 */
final class RandomDelays {
  private static final long MAX_DELAY_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Long.getLong("nareva.test.maxDelayMillis", 0));

  private RandomDelays() {}

  /** Delays one in 8 of a node's calls and events. */
  static void delayNode() {
    delayThread(0.125, MAX_DELAY_NANOS);
  }

  /** Lets the nodes advance before the test's next step. */
  static void delayTest() {
    delayThread(0.25, 4 * MAX_DELAY_NANOS);
  }

  private static void delayThread(double probability, long maxNanos) {
    if (maxNanos > 0 && ThreadLocalRandom.current().nextDouble() < probability) {
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(maxNanos));
    }
  }
}
