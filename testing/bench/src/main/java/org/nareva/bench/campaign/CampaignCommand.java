package org.nareva.bench.campaign;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

/** {@code nareva bench campaign}; docs/design/promises.md describes it. */
@Command(name = "campaign", description = "Generate workloads from seeds, run and summarize them.")
public final class CampaignCommand implements Callable<Integer> {
  private static final int MAX_SEED_COUNT = 1_000_000;
  private static final int MAX_SEARCH_DEPTH = 6;

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(names = "--first-seed", paramLabel = "SEED", description = "Default: 1.")
  private long firstSeed = 1;

  @Option(names = "--count", paramLabel = "N", description = "Consecutive seeds. Default: 1.")
  private int seedCount = 1;

  @Option(names = "--parallel", paramLabel = "K", description = "Runs at once. Default: 1.")
  private int parallelism = 1;

  @Option(
      names = "--outages",
      description = "Generate restarts of tiers, restores, partial partitions and slow leaders.")
  private boolean outagesRequested;

  @Option(names = "--output", paramLabel = "DIR", description = "Run, and keep results in DIR.")
  private @Nullable Path outputDirectory;

  @Option(names = "--print", description = "Print the workloads as JSON Lines, and run nothing.")
  private boolean printRequested;

  @Option(
      names = "--summarize",
      paramLabel = "DIR",
      arity = "1..*",
      description = "Summarize the results under these directories, and run nothing.")
  private List<Path> resultDirectories = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    requireUsage(
        Stream.of(outputDirectory != null, printRequested, !resultDirectories.isEmpty())
                .filter(isSelected -> isSelected)
                .count()
            == 1,
        "specify exactly one of --output, --print and --summarize");
    requireUsage(
        seedCount > 0 && seedCount <= MAX_SEED_COUNT,
        "--count must be from 1 to " + MAX_SEED_COUNT + ", not " + seedCount);
    requireUsage(parallelism > 0, "--parallel must be positive, not " + parallelism);
    PrintWriter output = spec.commandLine().getOut();
    if (printRequested) {
      streamSeeds().mapToObj(this::generateWorkload).forEach(output::println);
      output.flush();
      return 0;
    }
    try {
      var summary =
          new Summary(outputDirectory != null ? runSeeds(outputDirectory, output) : readOutcomes());
      summary.printTo(output);
      return summary.hasPassed() ? 0 : 1;
    } catch (IOException | ExecutionException e) {
      spec.commandLine().getErr().println("the campaign stopped: " + e);
      return 1;
    }
  }

  private ObjectNode generateWorkload(long seed) {
    return outagesRequested
        ? OutageGenerator.generateWorkload(seed)
        : WorkloadGenerator.generateWorkload(seed);
  }

  private LongStream streamSeeds() {
    return LongStream.range(0, seedCount).map(offset -> firstSeed + offset);
  }

  private List<Outcome> runSeeds(Path directory, PrintWriter output)
      throws IOException, InterruptedException, ExecutionException {
    var runner =
        new SeedRunner(spec.root().userObject().getClass(), Files.createDirectories(directory));
    streamSeeds()
        .mapToObj(runner::getDirectory)
        .forEach(each -> requireUsage(!Files.exists(each), each + " exists already"));
    List<Callable<Outcome>> tasks = new ArrayList<>();
    streamSeeds().forEach(seed -> tasks.add(() -> runSeed(runner, seed, output)));
    List<Outcome> outcomes = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(parallelism)) {
      for (Future<Outcome> future : executor.invokeAll(tasks)) {
        outcomes.add(future.get());
      }
    }
    return outcomes;
  }

  private Outcome runSeed(SeedRunner runner, long seed, PrintWriter output)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Outcome outcome = runner.runSeed(seed, generateWorkload(seed));
    output.printf(
        "seed %d: %s in %d s, %d faults fired%n",
        seed,
        outcome.hasPassed() ? "passed" : "FAILED",
        (System.nanoTime() - startNanos) / 1_000_000_000,
        outcome.listFiredFaults().size());
    output.flush();
    return outcome;
  }

  private List<Outcome> readOutcomes() throws IOException {
    List<Outcome> outcomes = new ArrayList<>();
    for (Path directory : resultDirectories) {
      requireUsage(Files.isDirectory(directory), directory + " is not a directory");
      try (Stream<Path> paths = Files.walk(directory, MAX_SEARCH_DEPTH)) {
        for (Path path : paths.filter(CampaignCommand::isSeedDirectory).sorted().toList()) {
          outcomes.add(Outcome.readDirectory(path));
        }
      }
    }
    return outcomes;
  }

  private static boolean isSeedDirectory(Path path) {
    return String.valueOf(path.getFileName()).startsWith("seed-")
        && Files.exists(path.resolve(Outcome.WORKLOAD_FILE));
  }

  private void requireUsage(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }
}
