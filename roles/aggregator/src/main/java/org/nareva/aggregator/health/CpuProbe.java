package org.nareva.aggregator.health;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Measures the CPU that this process can get now, whether a quota, other processes, a hypervisor or
 * the number of cores limits it. The process's other threads count as capacity, so the result does
 * not depend on a leader's own load. One instance makes one measurement.
 */
final class CpuProbe {
  /** The default period of a cgroup's quota. */
  private static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A leader spends about 15 ns on a payload's byte, and an iteration takes about 2 ns. */
  private static final int ITERATIONS_PER_BYTE = 8;

  private static final int BLOCK_ITERATION_COUNT = 20_000;
  private static final double MAX_CONTENDED_SHARE = 0.6;

  /**
   * @param capacity the payload bytes a second that this much CPU can process
   * @param isContended whether the threads waited for cores that the process is allowed to use
   */
  record Result(double capacity, boolean isContended) {}

  private final LongAdder iterationCount = new LongAdder();
  private final LongAdder threadCpuNanos = new LongAdder();

  /** Keeps the compiler from removing the loop. */
  private final LongAdder checksum = new LongAdder();

  private CpuProbe() {}

  /** Keeps up to {@code maxThreadCount} cores busy for 100 ms. */
  static Result measureCapacity(int maxThreadCount) throws InterruptedException {
    int threadCount = Math.clamp(maxThreadCount, 1, Runtime.getRuntime().availableProcessors());
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    var probe = new CpuProbe();
    var _ = getThreadCpuNanos(); // Loads its classes outside the measured interval.
    long startCpuNanos = system.getProcessCpuTime();
    long startNanos = System.nanoTime();
    Thread.Builder builder = Thread.ofPlatform().name("cpu-probe").daemon();
    List<Thread> threads =
        Stream.generate(() -> builder.start(() -> probe.runUntil(startNanos + DURATION_NANOS)))
            .limit(threadCount)
            .toList();
    for (Thread thread : threads) {
      thread.join();
    }
    return computeResult(
        threadCount,
        System.nanoTime() - startNanos,
        probe.iterationCount.sum(),
        probe.threadCpuNanos.sum(),
        system.getProcessCpuTime() - startCpuNanos);
  }

  /** Stolen time lowers either the CPU times or {@code iterationCount}, depending on the kernel. */
  static Result computeResult(
      int threadCount,
      long elapsedNanos,
      long iterationCount,
      long threadCpuNanos,
      long processCpuNanos) {
    long probeNanos = Math.max(1, threadCpuNanos);
    double coreCount =
        Math.min(threadCount, (double) Math.max(probeNanos, processCpuNanos) / elapsedNanos);
    double coreCapacity = 1e9 * iterationCount / ITERATIONS_PER_BYTE / probeNanos;
    return new Result(coreCount * coreCapacity, coreCount < MAX_CONTENDED_SHARE * threadCount);
  }

  private void runUntil(long endNanos) {
    long startCpuNanos = getThreadCpuNanos();
    long value = endNanos;
    do {
      value = runBlock(value);
      iterationCount.add(BLOCK_ITERATION_COUNT);
    } while (System.nanoTime() - endNanos < 0);
    threadCpuNanos.add(getThreadCpuNanos() - startCpuNanos);
    checksum.add(value);
  }

  /**
   * Each instruction depends on the previous one, so both JIT compilers give the same speed. A hash
   * or a cipher would measure which replica has compiled it.
   */
  private static long runBlock(long seed) {
    long value = seed;
    for (int index = 0; index < BLOCK_ITERATION_COUNT; index++) {
      value = (value ^ (value >>> 29)) * 0x9E3779B97F4A7C15L + 1;
    }
    return value;
  }

  private static long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
