package org.nareva.bench.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.bench.workload.Workload;

/** Refuses a workload that this machine cannot hold, before any process starts. */
public final class ResourceCheck {
  private static final double JVM_BYTES = 200 << 20;
  private static final double PAYLOAD_BYTES_PER_VALUE = 3.2;
  private static final double VERSION_BYTES_PER_VALUE = 12;

  private ResourceCheck() {}

  public static void requireResources(Workload workload, List<ProcessPlan> plans, Path directory)
      throws IOException {
    double memoryBytes =
        plans.stream()
            .mapToDouble(plan -> JVM_BYTES + plan.estimateVectorBytes(workload.dimension()))
            .sum();
    // The MXBean knows a container's limit, and /proc/meminfo what other processes leave.
    long availableMemoryBytes =
        Math.min(
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
            ProcessUsage.readSizeField(Path.of("/proc/meminfo"), "MemAvailable"));
    requireBytes("memory", memoryBytes, availableMemoryBytes);

    double payloadCount = workload.getSiteCount() * (workload.regionalReplicas() + 1.0);
    double versionCount = (workload.rounds() + 1.0) * workload.nationalReplicas();
    double diskBytes =
        workload.dimension()
            * (payloadCount * PAYLOAD_BYTES_PER_VALUE + versionCount * VERSION_BYTES_PER_VALUE);
    requireBytes("disk in " + directory, diskBytes, Files.getFileStore(directory).getUsableSpace());
  }

  private static void requireBytes(String resource, double requiredBytes, long availableBytes) {
    if (requiredBytes > availableBytes) {
      throw new InvalidWorkloadException(
          String.format(
              Locale.ROOT,
              "the workload needs about %.1f GiB of %s, and %.1f GiB are available",
              requiredBytes / 0x1p30,
              resource,
              availableBytes / 0x1p30));
    }
  }
}
