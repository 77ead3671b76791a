package org.nareva.bench.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.nareva.cli.JvmCommand;
import org.nareva.config.Role;
import org.nareva.storage.DurableFiles;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Runs one seed's workload in a {@code bench} process of its own. */
record SeedRunner(Class<?> mainClass, Path outputDirectory) {
  private static final Duration RUN_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  Path getDirectory(long seed) {
    return outputDirectory.resolve("seed-" + seed);
  }

  /** Keeps the workload, output and report; after a failure also the logs and the history. */
  Outcome runSeed(long seed, ObjectNode workload) throws IOException, InterruptedException {
    Path directory = Files.createDirectory(getDirectory(seed));
    Path workloadFile = directory.resolve(Outcome.WORKLOAD_FILE);
    Path workDirectory = directory.resolve("work");
    Path historyFile = directory.resolve("history.jsonl");

    JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValue(workloadFile, workload);
    List<String> arguments =
        List.of(
            "bench",
            workloadFile.toString(),
            "--report=" + directory.resolve(Outcome.REPORT_FILE),
            "--history=" + historyFile,
            "--work-dir=" + workDirectory);
    int dimension = workload.get("dimension").asInt();
    runProcess(
        new ProcessBuilder(JvmCommand.create(Role.OPERATOR, dimension, 1, mainClass, arguments))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.txt").toFile()));
    Outcome outcome = Outcome.readDirectory(directory);
    if (outcome.hasPassed()) {
      Files.deleteIfExists(historyFile);
    } else if (Files.isDirectory(workDirectory.resolve("logs"))) {
      Files.move(workDirectory.resolve("logs"), directory.resolve("logs"));
    }
    DurableFiles.deleteRecursively(workDirectory);
    return outcome;
  }

  private static void runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = builder.start();
    // On SIGTERM, bench stops its nodes.
    var hook = new Thread(process::destroy);
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      process.waitFor(RUN_TIMEOUT);
    } finally {
      process.destroy();
      if (!process.waitFor(STOP_TIMEOUT)) {
        process.destroyForcibly();
      }
      Runtime.getRuntime().removeShutdownHook(hook);
    }
  }
}
