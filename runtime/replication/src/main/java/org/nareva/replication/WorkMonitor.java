package org.nareva.replication;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * Tells whether this replica's own work blocks or keeps failing. A probe of the disk misses a fault
 * of one file, of one system call or of one thread. Thread-safe, and takes no lock.
 */
public final class WorkMonitor {
  /** An operation in progress. */
  public interface Operation extends AutoCloseable {
    @Override
    void close();
  }

  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long TIMEOUT_NANOS_PER_BYTE = 250;

  /** A failure that every replica has as the leader moves the leadership only this often. */
  private static final long FAILURE_VALIDITY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * Operations that complete slowly show an overload, under which the next may take this many times
   * as long. See journal/performance/slow-is-not-dead.md.
   */
  private static final int OVERLOAD_FACTOR = 10;

  private static final long MAX_OVERLOAD_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long SAMPLE_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A completed operation, whose duration omits the allowance for its size. */
  private record Sample(long durationNanos, long endNanos) {
    long getDurationNanos(long nowNanos) {
      return nowNanos - endNanos < SAMPLE_VALIDITY_NANOS ? durationNanos : 0;
    }
  }

  private final LongSupplier clock;
  private final AtomicReference<Sample> slowestSample = new AtomicReference<>(new Sample(0, 0));
  private final Queue<Long> deadlines = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> failureTimes = new ConcurrentSkipListMap<>();

  /** {@code clock} returns monotonic nanoseconds. */
  public WorkMonitor(LongSupplier clock) {
    this.clock = clock;
  }

  /** Starts timing an operation on {@code byteCount} bytes that waits for no other machine. */
  public Operation startOperation(long byteCount) {
    Long deadline = clock.getAsLong() + MIN_TIMEOUT_NANOS + byteCount * TIMEOUT_NANOS_PER_BYTE;
    deadlines.add(deadline);
    return () -> {
      recordCompletion(deadline);
      deadlines.remove(deadline);
    };
  }

  /** An operation that was overdue may have hung, and must not delay the next detection. */
  private void recordCompletion(long deadline) {
    long now = clock.getAsLong();
    long durationNanos = now - deadline + MIN_TIMEOUT_NANOS;
    if (durationNanos * OVERLOAD_FACTOR > MIN_TIMEOUT_NANOS
        && now - deadline < computeMarginNanos(now)) {
      slowestSample.updateAndGet(
          last ->
              durationNanos >= last.getDurationNanos(now) ? new Sample(durationNanos, now) : last);
    }
  }

  private long computeMarginNanos(long now) {
    return Math.clamp(
        OVERLOAD_FACTOR * slowestSample.get().getDurationNanos(now) - MIN_TIMEOUT_NANOS,
        0,
        MAX_OVERLOAD_MARGIN_NANOS);
  }

  /** Records that {@code taskName} has failed several times in a row. */
  public void recordFailure(String taskName) {
    failureTimes.put(taskName, clock.getAsLong());
  }

  public void clearFailure(String taskName) {
    failureTimes.remove(taskName);
  }

  public boolean hasOverdueOperation() {
    long now = clock.getAsLong();
    long marginNanos = computeMarginNanos(now);
    return deadlines.stream().anyMatch(deadline -> now - deadline >= marginNanos);
  }

  /** Returns whether no operation is overdue, and no task has failed within the last minute. */
  public boolean isHealthy() {
    long now = clock.getAsLong();
    return !hasOverdueOperation()
        && failureTimes.values().stream().allMatch(time -> now - time >= FAILURE_VALIDITY_NANOS);
  }
}
