package org.nareva.bench.network;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One direction of a link: a transmitter that serves its pipes in round-robin order at a fixed
 * rate, followed by a fixed delay. An idle transmitter earns no credit.
 */
final class Shaper {
  private static final double QUANTUM_SECONDS = 0.01;
  // Each turn costs both ends a wake-up, so a slow link's turn is longer, up to this size.
  private static final double MAX_QUANTUM_SECONDS = 0.05;
  private static final int SLOW_LINK_QUANTUM = 64 * 1024;
  private static final int MIN_QUANTUM = 512;
  // Busy pipes share one cycle of this length, down to one TCP segment each, as on a real link.
  private static final double CYCLE_SECONDS = 0.1;
  private static final int SEGMENT_SIZE = 1448;
  // A busy transmitter may make up for this much scheduling delay of the event loop.
  private static final long MAX_LAG_NANOS = 30_000_000;
  private static final long MAX_BURST_SIZE = 384 * 1024;
  // Sizes the buffer of a link that has a delay but no bandwidth limit.
  private static final double UNLIMITED_BYTES_PER_SECOND = 1e9;
  private static final long MAX_CAPACITY = 64 << 20;

  final AtomicLong deliveredBytes = new AtomicLong();
  private final EventLoop loop;
  private volatile double bytesPerSecond;
  private final long delayNanos;
  private int quantum;
  private long capacity;
  private final Queue<Pipe> waitingPipes = new ArrayDeque<>();
  private long busyUntil;
  private boolean timerScheduled;

  Shaper(EventLoop loop, double bytesPerSecond, long delayNanos) {
    this.loop = loop;
    this.delayNanos = delayNanos;
    setRate(bytesPerSecond);
  }

  double getRate() {
    return bytesPerSecond;
  }

  void setRate(double bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
    double rate = bytesPerSecond > 0 ? bytesPerSecond : UNLIMITED_BYTES_PER_SECOND;
    double turnSize =
        Math.clamp(SLOW_LINK_QUANTUM, rate * QUANTUM_SECONDS, rate * MAX_QUANTUM_SECONDS);
    quantum = Math.clamp((long) turnSize, MIN_QUANTUM, EventLoop.BUFFER_SIZE);
    // A pipe also holds the burst that makes up for lag, or the rate would drop under load.
    long burstSize = Math.min((long) (rate * MAX_LAG_NANOS / 1e9), MAX_BURST_SIZE);
    capacity = Math.min((long) (rate * delayNanos / 1e9) + burstSize + 2L * quantum, MAX_CAPACITY);
  }

  boolean isLimited() {
    return bytesPerSecond > 0;
  }

  /** Returns the most bytes that one pipe may hold. */
  long getCapacity() {
    return isLimited() || delayNanos > 0 ? capacity : quantum;
  }

  void enqueue(Pipe pipe) {
    waitingPipes.add(pipe);
    if (!timerScheduled) {
      busyUntil = Math.max(busyUntil, loop.getTime());
      servePipes();
    }
  }

  /** Occupies the transmitter for {@code byteCount} bytes, and returns their arrival time. */
  long transmit(int byteCount) {
    long now = loop.getTime();
    if (isLimited()) {
      long durationNanos = (long) (byteCount * 1e9 / bytesPerSecond);
      busyUntil = Math.max(busyUntil, now - MAX_LAG_NANOS) + durationNanos;
    }
    return Math.max(now, busyUntil) + delayNanos;
  }

  private int computeTurnSize() {
    double shareSize = bytesPerSecond * CYCLE_SECONDS / waitingPipes.size();
    return isLimited() ? (int) Math.min(quantum, Math.max(SEGMENT_SIZE, shareSize)) : quantum;
  }

  private void servePipes() {
    timerScheduled = false;
    long now = loop.getTime();
    while (!waitingPipes.isEmpty() && busyUntil <= now) {
      int turnSize = computeTurnSize();
      Pipe pipe = waitingPipes.remove();
      if (pipe.read(turnSize)) {
        waitingPipes.add(pipe);
      }
    }
    if (!waitingPipes.isEmpty()) {
      timerScheduled = true;
      loop.schedule(busyUntil, this::servePipes);
    }
  }
}
