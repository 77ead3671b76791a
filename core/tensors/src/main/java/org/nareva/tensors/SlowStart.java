package org.nareva.tensors;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.nareva.masking.Segment;

/**
 * Runs the first segments of each kind of task one at a time, while the JIT compiles its loops.
 * Until then they are over 100 times slower, and further threads only contend for their profiling
 * counters and for the compiler's core: journal/performance/site-segments.md. Thread-safe.
 */
final class SlowStart {
  private static final int SERIAL_SEGMENT_COUNT = 4;

  /** A task that blocks, as on a hung disk, delays the others by no more than this. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private static final ClassValue<SlowStart> INSTANCES =
      new ClassValue<>() {
        @Override
        protected SlowStart computeValue(Class<?> taskClass) {
          return new SlowStart();
        }
      };

  private final ReentrantLock lock = new ReentrantLock();
  private final AtomicInteger remainingCount = new AtomicInteger(SERIAL_SEGMENT_COUNT);

  private SlowStart() {}

  /** All instances of one lambda expression have one class. */
  static SlowStart forTask(Object task) {
    return INSTANCES.get(task.getClass());
  }

  <T> T runTask(SegmentPool.Producer<T> producer, Segment segment) throws IOException {
    if (remainingCount.get() > 0 && acquireLock()) {
      try {
        if (remainingCount.get() > 0) {
          return producer.produce(segment);
        }
      } finally {
        remainingCount.decrementAndGet();
        lock.unlock();
      }
    }
    return producer.produce(segment);
  }

  private boolean acquireLock() {
    try {
      if (lock.tryLock(MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS)) {
        return true;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    remainingCount.set(0);
    return false;
  }
}
