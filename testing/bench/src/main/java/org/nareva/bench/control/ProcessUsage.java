package org.nareva.bench.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** CPU time and peak resident memory, as the operating system reports them. */
public record ProcessUsage(Duration cpuTime, long peakResidentBytes) {
  public static final ProcessUsage ZERO = new ProcessUsage(Duration.ZERO, 0);

  /** Returns the usage of a process since its start, or zeros if it has exited. */
  public static ProcessUsage measure(ProcessHandle process) {
    return new ProcessUsage(
        process.info().totalCpuDuration().orElse(Duration.ZERO),
        readSizeField(Path.of("/proc/" + process.pid() + "/status"), "VmHWM"));
  }

  /** Returns the bytes in a {@code name: N kB} line of a /proc file, or 0 if there is none. */
  public static long readSizeField(Path file, String name) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith(name + ":"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }

  /** Adds the CPU times and keeps the larger peak. */
  public ProcessUsage combine(ProcessUsage other) {
    return new ProcessUsage(
        cpuTime.plus(other.cpuTime), Math.max(peakResidentBytes, other.peakResidentBytes));
  }
}
