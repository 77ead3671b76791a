package org.nareva.transport;

import java.time.Duration;

/**
 * Classifies a server's silence, in ticks, over the successive connections of one channel. Each
 * replacement doubles the timeout, which bounds the handshakes at a server that is only overloaded.
 * Thread-safe; reads no clock.
 */
final class StallPolicy {
  static final int UNRESPONSIVE_TICKS = 1_000 / ConnectionTicker.TICK_MILLIS;
  static final int MIN_TIMEOUT_TICKS = 3_000 / ConnectionTicker.TICK_MILLIS;
  static final int MAX_TIMEOUT_TICKS = 4 * MIN_TIMEOUT_TICKS;

  /** The timeout returns to its minimum after this many responsive ticks in a row. */
  static final int RESET_TICKS = 30_000 / ConnectionTicker.TICK_MILLIS;

  private static final int SILENCE_FACTOR = 4;

  static final int MIN_WRITE_INTERVAL_TICKS = 2;
  private static final int MAX_WRITE_INTERVAL_TICKS = 3_000 / ConnectionTicker.TICK_MILLIS;
  private static final int WAIT_DIVISOR = 3;

  private boolean isReplaced;
  private int timeoutTicks = MIN_TIMEOUT_TICKS;

  /** Negative during the part of the server's write interval that exceeds the minimum. */
  private long silentTicks;

  private long responsiveTicks;
  private long bulkReadCount;

  /**
   * Returns the ticks until a server's next write, {@code waitTime} after the last start of a call
   * or upload of bytes. Otherwise the cost of a call would grow with its wait in a server's queues.
   */
  static int computeWriteIntervalTicks(Duration waitTime) {
    return Math.clamp(
        waitTime.toMillis() / WAIT_DIVISOR / ConnectionTicker.TICK_MILLIS,
        MIN_WRITE_INTERVAL_TICKS,
        MAX_WRITE_INTERVAL_TICKS);
  }

  /**
   * Records bytes that arrived after {@code waitTime}. A server that answers after a long silence
   * is slow, and gets a longer timeout.
   */
  synchronized void recordRead(Duration waitTime) {
    if (isUnresponsive() && !isReplaced) {
      timeoutTicks = Math.clamp(SILENCE_FACTOR * silentTicks, timeoutTicks, MAX_TIMEOUT_TICKS);
    }
    isReplaced = false;
    silentTicks = (long) MIN_WRITE_INTERVAL_TICKS - computeWriteIntervalTicks(waitTime);
  }

  synchronized void recordBulkRead() {
    bulkReadCount++;
  }

  synchronized long getBulkReadCount() {
    return bulkReadCount;
  }

  /**
   * Records a new call or uploaded bytes, after which the server writes at its minimum interval.
   */
  synchronized void restartWait() {
    silentTicks = Math.max(0, silentTicks);
  }

  /** Records a tick. {@code expectsData} holds during a connection attempt or a call. */
  synchronized void recordTick(boolean expectsData) {
    if (expectsData) {
      silentTicks++;
    }
    responsiveTicks = isUnresponsive() ? 0 : responsiveTicks + 1;
    if (responsiveTicks >= RESET_TICKS) {
      timeoutTicks = MIN_TIMEOUT_TICKS;
    }
  }

  synchronized void recordReplacement() {
    isReplaced = true;
    timeoutTicks = Math.min(2 * timeoutTicks, MAX_TIMEOUT_TICKS);
  }

  synchronized boolean isUnresponsive() {
    return silentTicks >= UNRESPONSIVE_TICKS;
  }

  synchronized boolean isStalled() {
    return silentTicks >= timeoutTicks;
  }
}
