package org.nareva.cli;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.nareva.config.Role;

/**
 * The limits of a node's heap and direct buffers, in MiB, so that the process fits in the memory of
 * its container or machine. The kernel would otherwise kill it while the heap is mostly garbage.
 */
record MemoryLimits(long heapMib, long directMib) {
  static final long MIN_MEMORY_MIB = 512;

  /** Class metadata, compiled code, stacks, the collector's tables and native libraries. */
  static final long JVM_OVERHEAD_MIB = 192;

  private static final long MIN_HEAP_MIB = 128;

  /** Returns the limit of this process's control group, or else the machine's memory. */
  static long readMemoryMib() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }

  /** Reduces the direct limit first, because it is far above a node's usual use. */
  MemoryLimits fitInto(long memoryMib, Role role, int eventLoopCount) {
    // Beside the messages in flight, a replica's two allocators keep 8 MiB for each event loop.
    long minDirectMib = role.isAggregator() ? 96 + 16L * eventLoopCount : 64;
    long requiredMib = Math.max(MIN_MEMORY_MIB, JVM_OVERHEAD_MIB + minDirectMib + MIN_HEAP_MIB);
    if (memoryMib < requiredMib) {
      throw new IllegalStateException(
          "the memory limit is %d MiB, but this node needs at least %d MiB"
              .formatted(memoryMib, requiredMib));
    }
    long usableMib = memoryMib - JVM_OVERHEAD_MIB;
    // A national replica's uploads in flight grow with the number of regions.
    long reservedMib =
        Math.min(directMib, Math.max(minDirectMib, role == Role.NATIONAL ? usableMib / 3 : 0));
    long fittedHeapMib = Math.min(heapMib, usableMib - reservedMib);
    return new MemoryLimits(fittedHeapMib, Math.min(directMib, usableMib - fittedHeapMib));
  }

  List<String> createOptions(long initialHeapMib) {
    return List.of(
        "-Xms" + Math.min(initialHeapMib, heapMib) + "m",
        "-Xmx" + heapMib + "m",
        "-XX:MaxDirectMemorySize=" + directMib + "m");
  }
}
