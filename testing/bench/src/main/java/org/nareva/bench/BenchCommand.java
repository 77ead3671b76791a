package org.nareva.bench;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.campaign.CampaignCommand;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.bench.workload.WorkloadParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    description = "Run a workload on a new federation and check every promise.",
    subcommands = {CampaignCommand.class, HostCommand.class})
final class BenchCommand extends WorkloadCommand {
  // picocli would demand a required parameter before a subcommand too.
  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD",
      description = "A workload file; see docs/benchmark.md.")
  private @Nullable Path workloadFile;

  @Override
  byte[] readWorkload() {
    if (workloadFile == null) {
      throw new InvalidWorkloadException("the parameter WORKLOAD is missing");
    }
    return WorkloadParser.readFile(workloadFile);
  }
}
