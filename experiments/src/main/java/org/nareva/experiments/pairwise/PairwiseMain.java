package org.nareva.experiments.pairwise;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.nareva.bench.workload.Dropout;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.bench.workload.Workload;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.cli.common.HelpOption;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Runs a benchmark workload with pairwise masking. Exits with 1 if a sum is wrong. */
@Command(name = "pairwise")
@SuppressWarnings("NullAway.Init") // Picocli assigns the fields.
public final class PairwiseMain implements Callable<Integer> {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  @Spec CommandSpec spec;
  @Mixin HelpOption help;

  @Parameters(paramLabel = "WORKLOAD", description = "A benchmark workload with one region.")
  Path workloadFile;

  @Option(
      names = "--neighbors",
      paramLabel = "COUNT",
      description = "An even degree for a sparse graph. The default is the complete graph.")
  int neighborCount = MaskGraph.COMPLETE;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PairwiseMain()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = readWorkload();
    Path directory = Files.createTempDirectory("nareva-pairwise");
    try (var run = new PairwiseRun(workload)) {
      var report = run.runWorkload(workloadFile, directory.resolve("federation"), neighborCount);
      spec.commandLine().getOut().println(MAPPER.writeValueAsString(report));
      return report.passed() ? 0 : 1;
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private Workload readWorkload() {
    require(neighborCount >= 2 && neighborCount % 2 == 0, "--neighbors must be even and positive");
    Workload workload;
    try {
      workload = WorkloadParser.parse(WorkloadParser.readFile(workloadFile));
    } catch (InvalidWorkloadException e) {
      throw new ParameterException(spec.commandLine(), workloadFile + ": " + e.getMessage(), e);
    }
    require(workload.regions().size() == 1, "regions must have one element");
    require(workload.faults().isEmpty(), "faults must be empty: there is no failover");
    require(workload.period().isZero(), "period_s must be 0");
    require(workload.trainer() == Workload.TrainerKind.RANDOM, "trainer must be random");
    require(
        workload.dropouts().stream().noneMatch(dropout -> dropout.phase() == Dropout.Phase.LATE),
        "the dropout phase late is not supported");
    return workload;
  }

  private void require(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }
}
