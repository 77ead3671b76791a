package org.nareva.replication;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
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

  private final LongSupplier clock;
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
    return () -> deadlines.remove(deadline);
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
    return deadlines.stream().anyMatch(deadline -> deadline - now <= 0);
  }

  /** Returns whether no operation is overdue, and no task has failed within the last minute. */
  public boolean isHealthy() {
    long now = clock.getAsLong();
    return !hasOverdueOperation()
        && failureTimes.values().stream().allMatch(time -> now - time >= FAILURE_VALIDITY_NANOS);
  }
}
