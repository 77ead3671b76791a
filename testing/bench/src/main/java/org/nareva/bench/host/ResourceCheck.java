package org.nareva.bench.host;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.nareva.bench.cluster.FederationPlanner;
import org.nareva.bench.control.ProcessPlan;
import org.nareva.bench.control.ProcessUsage;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.Workload;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.SizeClasses;

/** Refuses the part of a workload that this machine cannot hold, before any process starts. */
final class ResourceCheck {
  private static final double JVM_BYTES = 200 << 20;

  /** A site's dense model, and its successor while a delta is applied. */
  private static final double DENSE_SITE_BYTES_PER_VALUE = 8;

  /** Version 0, and the cached files of the newest versions. */
  private static final double MODEL_BYTES_PER_VALUE = 20;

  private ResourceCheck() {}

  static void requireResources(Workload workload, List<ProcessPlan> plans, Path directory)
      throws IOException {
    double memoryBytes =
        plans.stream().mapToDouble(plan -> JVM_BYTES + estimateVectorBytes(plan, workload)).sum();
    // The MXBean knows a container's limit, and /proc/meminfo what other processes leave.
    long availableMemoryBytes =
        Math.min(
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
            ProcessUsage.readSizeField(Path.of("/proc/meminfo"), "MemAvailable"));
    requireBytes("memory", memoryBytes, availableMemoryBytes);

    double diskBytes = estimateDiskBytes(workload, plans);
    requireBytes("disk in " + directory, diskBytes, Files.getFileStore(directory).getUsableSpace());
  }

  static double estimateDiskBytes(Workload workload, List<ProcessPlan> plans) {
    int siteCount = Math.max(workload.getSiteCount(), Calibration.MIN_FLOOR);
    int floor = Calibration.computeFloor(workload.minSites(), workload.floorFraction(), siteCount);
    Calibration calibration;
    try {
      calibration =
          FederationPlanner.createSettings(workload)
              .computeCalibration(
                  workload.dimension(),
                  SizeClasses.createUndeclared(siteCount),
                  Math.min(floor, siteCount));
    } catch (IllegalArgumentException e) {
      throw new InvalidWorkloadException(String.valueOf(e.getMessage()), e);
    }
    return workload.dimension()
        * plans.stream()
            .mapToDouble(plan -> estimateDiskBytesPerValue(plan, workload, calibration))
            .sum();
  }

  /** Returns the bytes of live vectors at the process's peak. */
  private static long estimateVectorBytes(ProcessPlan plan, Workload workload) {
    int computingCount =
        Math.min(plan.nodeIds().size(), Runtime.getRuntime().availableProcessors());
    long vectorCount =
        switch (plan.role()) {
          case SITE -> workload.hasStreamingTrainer() ? 0 : 3L * computingCount;
          case NATIONAL -> workload.hasStreamingTrainer() ? 0 : 10;
          case REGION, KEY_HOLDER, OPERATOR -> 0;
        };
    return vectorCount * Integer.BYTES * workload.dimension();
  }

  private static double estimateDiskBytesPerValue(
      ProcessPlan plan, Workload workload, Calibration calibration) {
    double payloadBytesPerValue = calibration.uploadBits() / 8.0;
    double summaryBytesPerValue = Math.log(calibration.modulus()) / Math.log(256);
    return switch (plan.role()) {
      case SITE ->
          plan.nodeIds().size()
              * (workload.hasStreamingTrainer()
                  ? DENSE_SITE_BYTES_PER_VALUE
                  : payloadBytesPerValue);
      case REGION ->
          payloadBytesPerValue
              * IntStream.range(0, workload.regions().size())
                  .filter(region -> SiteIndex.formatRegionId(region).equals(plan.groupId()))
                  .map(workload.regions()::get)
                  .sum();
      // A packed aggregate is smaller than a summary.
      case NATIONAL ->
          MODEL_BYTES_PER_VALUE
              + (workload.rounds() + workload.regions().size()) * summaryBytesPerValue;
      case KEY_HOLDER, OPERATOR -> 0;
    };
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
