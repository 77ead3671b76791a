package org.nareva.bench;

import java.nio.file.Path;
import org.nareva.bench.workload.WorkloadParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    description = "Run a workload on a local federation and check every promise.")
final class BenchCommand extends WorkloadCommand {
  @Parameters(paramLabel = "WORKLOAD", description = "A workload file; see docs/benchmark.md.")
  @SuppressWarnings("NullAway.Init")
  private Path workloadFile;

  @Override
  byte[] readWorkload() {
    return WorkloadParser.readFile(workloadFile);
  }
}
