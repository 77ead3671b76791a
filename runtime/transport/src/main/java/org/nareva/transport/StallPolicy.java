package org.nareva.transport;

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

  private boolean isReplaced;
  private int timeoutTicks = MIN_TIMEOUT_TICKS;
  private long silentTicks;
  private long responsiveTicks;

  /** A server that answers after a long silence is slow, and gets a longer timeout. */
  synchronized void recordRead() {
    if (isUnresponsive() && !isReplaced) {
      timeoutTicks = Math.clamp(SILENCE_FACTOR * silentTicks, timeoutTicks, MAX_TIMEOUT_TICKS);
    }
    isReplaced = false;
    silentTicks = 0;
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
