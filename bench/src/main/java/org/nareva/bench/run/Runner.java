package org.nareva.bench.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.cluster.Cluster;
import org.nareva.bench.cluster.ProcessPlan;
import org.nareva.bench.cluster.ResourceCheck;
import org.nareva.bench.control.WorkDirectory;
import org.nareva.bench.history.History;
import org.nareva.bench.history.Recorder;
import org.nareva.bench.report.Report;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.bench.workload.Workload;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.storage.DurableFiles;

/** Runs one workload in a work directory, and leaves no process behind. */
public final class Runner {
  /**
   * Where a run keeps its files.
   *
   * @param workDirectory null for a temporary directory, which only a failed run keeps
   * @param historyFile null to discard the history
   * @param siteProcesses whether every site gets its own process
   */
  public record Options(
      @Nullable Path workDirectory, @Nullable Path historyFile, boolean siteProcesses) {}

  private final Options options;
  private final PrintWriter output;
  private final long startNanos = System.nanoTime();

  public Runner(Options options, PrintWriter output) {
    this.options = options;
    this.output = output;
  }

  /**
   * Runs a workload, prints progress and the verdict, and returns the report.
   *
   * @throws InvalidWorkloadException before any process starts
   */
  public Report runWorkload(byte[] workloadJson) throws IOException, InterruptedException {
    Workload workload = WorkloadParser.parse(workloadJson);
    var directory = new WorkDirectory(createWorkDirectory());
    Report report;
    try {
      List<ProcessPlan> plans = ProcessPlan.listProcesses(workload, options.siteProcesses());
      ResourceCheck.requireResources(workload, plans, directory.path());
      Files.write(directory.getWorkloadFile(), workloadJson);
      report = runCluster(workload, plans, directory);
    } catch (InvalidWorkloadException e) {
      deleteIfTemporary(directory);
      throw e;
    }
    if (options.historyFile() != null) {
      History.write(History.read(directory.getHistoryDirectory()), options.historyFile());
    }
    report.failures().forEach(failure -> printProgress("failure: " + failure));
    report
        .violations()
        .forEach(each -> printProgress("violation of " + each.promise() + ": " + each.evidence()));
    if (report.passed()) {
      deleteIfTemporary(directory);
      printProgress("passed: every promise and expectation holds");
    } else {
      printProgress("failed: the logs are in " + directory.getLogDirectory());
    }
    return report;
  }

  private Report runCluster(Workload workload, List<ProcessPlan> plans, WorkDirectory directory)
      throws IOException, InterruptedException {
    try (var cluster = new Cluster(workload, plans, directory);
        Recorder recorder = Recorder.open(directory.getHistoryDirectory())) {
      var hook = new Thread(() -> abortRun(cluster, directory));
      Runtime.getRuntime().addShutdownHook(hook);
      try {
        return new Run(workload, cluster, recorder, this::printProgress).execute();
      } finally {
        removeShutdownHook(hook);
      }
    }
  }

  private void abortRun(Cluster cluster, WorkDirectory directory) {
    try {
      cluster.stopProcesses();
      deleteIfTemporary(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void removeShutdownHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the hook is running.
    }
  }

  /** A directory that already has files gets a new subdirectory, so nothing is overwritten. */
  private Path createWorkDirectory() throws IOException {
    if (options.workDirectory() == null) {
      return Files.createTempDirectory("nareva-bench-");
    }
    Path directory = Files.createDirectories(options.workDirectory().toAbsolutePath());
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.findAny().isEmpty() ? directory : Files.createTempDirectory(directory, "run-");
    }
  }

  private void deleteIfTemporary(WorkDirectory directory) throws IOException {
    if (options.workDirectory() == null) {
      DurableFiles.deleteRecursively(directory.path());
    }
  }

  private void printProgress(String message) {
    output.printf(Locale.ROOT, "%7.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, message);
    output.flush();
  }
}
