package org.nareva.cli;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * The limits of a node's heap and direct buffers, in MiB, so that the process fits in the memory of
 * its container or machine. The kernel would otherwise kill it while the heap is mostly garbage.
 *
 * @param directMib the limit of each of the two counters of direct memory: the JDK's, and the one
 *     with which gRPC's Netty bypasses it
 */
record MemoryLimits(long heapMib, long directMib) {
  static final long MIN_MEMORY_MIB = 512;

  /** Class metadata, compiled code, stacks, the collector's tables and native libraries. */
  static final long JVM_OVERHEAD_MIB = 192;

  /** While the heap is reduced, each counter of direct memory gets this part of what is usable. */
  private static final int DIRECT_SHARE_DIVISOR = 8;

  private static final long MIN_DIRECT_MIB = 64;

  /** Returns the limit of this process's control group, or else the machine's memory. */
  static long readMemoryMib() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }

  /** Reduces the direct limits first, because they are far above a node's usual use. */
  MemoryLimits fitInto(long memoryMib) {
    if (memoryMib < MIN_MEMORY_MIB) {
      throw new IllegalStateException(
          "the memory limit is %d MiB, but a node needs at least %d MiB"
              .formatted(memoryMib, MIN_MEMORY_MIB));
    }
    long usableMib = memoryMib - JVM_OVERHEAD_MIB;
    long reservedMib = Math.max(MIN_DIRECT_MIB, usableMib / DIRECT_SHARE_DIVISOR);
    long fittedDirectMib = Math.min(directMib, Math.max(reservedMib, (usableMib - heapMib) / 2));
    return new MemoryLimits(Math.min(heapMib, usableMib - 2 * fittedDirectMib), fittedDirectMib);
  }

  List<String> createOptions(long initialHeapMib) {
    return List.of(
        "-Xms" + Math.min(initialHeapMib, heapMib) + "m",
        "-Xmx" + heapMib + "m",
        "-XX:MaxDirectMemorySize=" + directMib + "m");
  }
}
