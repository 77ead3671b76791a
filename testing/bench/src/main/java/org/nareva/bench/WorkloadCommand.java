package org.nareva.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.report.Report;
import org.nareva.bench.run.Runner;
import org.nareva.bench.workload.InvalidWorkloadException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and exit statuses that {@code bench} and {@code demo} share. */
abstract class WorkloadCommand implements Callable<Integer> {
  private static final int EXIT_FAILED = 1;
  private static final int EXIT_INVALID = 2;

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  private @Nullable Path reportFile;

  @Option(names = "--history", paramLabel = "FILE", description = "Keep the history as JSON Lines.")
  private @Nullable Path historyFile;

  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description = "Keep data and logs here. Default: a temporary directory.")
  private @Nullable Path workDirectory;

  @Option(names = "--site-processes", description = "Give each site its own process.")
  private boolean siteProcesses;

  @Option(
      names = "--external-faults",
      description = "Continue when hosts or processes fail by themselves.")
  private boolean externalFaults;

  @Mixin private final HostOptions hostOptions = new HostOptions();

  abstract byte[] readWorkload() throws IOException;

  @Override
  public Integer call() throws InterruptedException {
    try {
      byte[] workload = readWorkload();
      prepareOutputFile(reportFile);
      prepareOutputFile(historyFile);
      var options =
          new Runner.Options(
              workDirectory,
              historyFile,
              siteProcesses,
              hostOptions.resolveHosts(spec),
              externalFaults);
      Report report = new Runner(options, spec.commandLine().getOut()).runWorkload(workload);
      if (reportFile != null) {
        report.write(reportFile);
      }
      return report.passed() ? 0 : EXIT_FAILED;
    } catch (InvalidWorkloadException e) {
      spec.commandLine().getErr().println("cannot run the workload: " + e.getMessage());
      return EXIT_INVALID;
    } catch (IOException e) {
      spec.commandLine().getErr().println("I/O error: " + e);
      return EXIT_FAILED;
    }
  }

  /** Fails before the run, so that its result is not lost. */
  private static void prepareOutputFile(@Nullable Path file) throws IOException {
    if (file != null) {
      Path directory = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
      if (Files.isDirectory(file) || !Files.isWritable(Files.exists(file) ? file : directory)) {
        throw new InvalidWorkloadException(file + " is not a writable file");
      }
    }
  }
}
