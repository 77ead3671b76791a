package org.nareva.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.cluster.Cluster;
import org.nareva.bench.cluster.Placement;
import org.nareva.bench.history.History;
import org.nareva.bench.history.Recorder;
import org.nareva.bench.host.HostServer;
import org.nareva.bench.host.RunStorage;
import org.nareva.bench.network.LinkProxy;
import org.nareva.bench.report.Report;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.bench.workload.Workload;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.storage.DurableFiles;

/** Runs one workload in a work directory, and leaves no process behind. */
public final class Runner {
  /**
   * Where a run keeps its files and starts its processes.
   *
   * @param workDirectory null for a temporary directory, which only a failed run keeps
   * @param historyFile null to discard the history
   * @param siteProcesses whether every site gets its own process
   * @param hosts null for one host inside this process
   * @param externalFaults whether hosts and processes may fail by themselves
   */
  public record Options(
      @Nullable Path workDirectory,
      @Nullable Path historyFile,
      boolean siteProcesses,
      @Nullable Hosts hosts,
      boolean externalFaults) {}

  /** Running hosts and the token that they require. */
  public record Hosts(Placement placement, String token) {}

  private static final String HISTORY_DIRECTORY = "history";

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
    Path directory = createWorkDirectory();
    Report report;
    try {
      report = runOnHosts(workload, new String(workloadJson, UTF_8), directory);
    } catch (InvalidWorkloadException e) {
      deleteIfTemporary(directory);
      throw e;
    }
    if (options.historyFile() != null) {
      History.write(History.read(directory.resolve(HISTORY_DIRECTORY)), options.historyFile());
    }
    report.failures().forEach(failure -> printProgress("failure: " + failure));
    report
        .violations()
        .forEach(each -> printProgress("violation of " + each.promise() + ": " + each.evidence()));
    if (report.passed()) {
      deleteIfTemporary(directory);
      printProgress("passed: every promise and expectation holds");
    } else {
      printProgress(
          options.hosts() == null
              ? "failed: the logs are in " + directory.resolve("logs")
              : "failed: the logs are in each host's work directory, and the history in "
                  + directory);
    }
    return report;
  }

  private Report runOnHosts(Workload workload, String workloadJson, Path directory)
      throws IOException, InterruptedException {
    Hosts hosts = options.hosts();
    if (hosts != null) {
      return runCluster(workload, workloadJson, hosts, directory);
    }
    String token = UUID.randomUUID().toString();
    try (var server =
        new HostServer(
            LinkProxy.pickLoopbackHost(), 0, token, new RunStorage.Embedded(directory))) {
      var local = new Hosts(Placement.createSingle(server.getAddress()), token);
      return runCluster(workload, workloadJson, local, directory);
    }
  }

  private Report runCluster(Workload workload, String workloadJson, Hosts hosts, Path directory)
      throws IOException, InterruptedException {
    var setup =
        new Cluster.Setup(
            workload,
            workloadJson,
            hosts.placement(),
            hosts.token(),
            options.siteProcesses(),
            options.externalFaults(),
            /* usesReadTls= */ options.hosts() != null);
    try (Recorder recorder = Recorder.open(directory.resolve(HISTORY_DIRECTORY));
        var cluster = new Cluster(setup, directory, recorder, this::printProgress)) {
      var hook = new Thread(() -> abortRun(cluster, directory));
      Runtime.getRuntime().addShutdownHook(hook);
      try {
        return new Run(workload, cluster, recorder, this::printProgress).execute();
      } finally {
        removeShutdownHook(hook);
      }
    }
  }

  private void abortRun(Cluster cluster, Path directory) {
    try {
      cluster.close();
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

  private void deleteIfTemporary(Path directory) throws IOException {
    if (options.workDirectory() == null) {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private void printProgress(String message) {
    output.printf(Locale.ROOT, "%7.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, message);
    output.flush();
  }
}
