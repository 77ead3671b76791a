package org.nareva.experiments.datapath;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.nareva.cli.common.HelpOption;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Times the uploads of one region on a {@link DataPath}. Exits with 1 if a sum is wrong. */
@Command(name = "data-path", showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // Picocli assigns the fields.
public final class DataPathMain implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin HelpOption help;

  @Parameters(paramLabel = "PATH", description = "${COMPLETION-CANDIDATES}.")
  DataPath path;

  @Option(names = "--sites", description = "Each has 100 Mbit/s, and every 20th has 10.")
  int siteCount = 120;

  @Option(names = "--rounds")
  int roundCount = 3;

  @Option(names = "--dimension")
  int dimension = 4_000_000;

  @Option(names = "--server-mbit-s", description = "Each replica's link; 0 is unlimited.")
  double serverMegabitsPerSecond = 1000;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DataPathMain()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Path directory = Files.createTempDirectory("nareva-data-path");
    try (var run = new DataPathRun(dimension, serverMegabitsPerSecond, directory)) {
      run.startNodes(path, siteCount);
      List<Duration> startTimes = run.measureCpuTimes();
      List<Long> roundMillis = new ArrayList<>();
      for (int round = 1; round <= roundCount; round++) {
        roundMillis.add(run.runRound(round).toMillis());
      }
      List<Duration> endTimes = run.measureCpuTimes();
      List<Long> cpuMillis =
          IntStream.range(0, endTimes.size())
              .mapToObj(index -> endTimes.get(index).minus(startTimes.get(index)).toMillis())
              .map(millis -> Math.round((double) millis / siteCount / roundCount))
              .toList();
      spec.commandLine()
          .getOut()
          .printf(
              "%s: last receipt after %s ms; each replica's CPU for a contribution: %s ms%n",
              path, roundMillis, cpuMillis);
      return 0;
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }
}
