package org.nareva.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;

/** Runs the committed workloads. */
final class WorkloadRunner {
  private WorkloadRunner() {}

  static Path getFile(String fileName) {
    return Path.of("..", "workloads", fileName);
  }

  /** Requires that every promise and expectation holds, and returns the history's file. */
  static Path runWorkload(String fileName, Path directory) {
    Path historyFile = directory.resolve("history.jsonl");
    var output = new StringWriter();
    int status =
        BenchMain.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(
                "bench",
                getFile(fileName).toString(),
                "--history=" + historyFile,
                "--work-dir=" + directory.resolve("run"));
    assertThat(status).as(output.toString()).isZero();
    return historyFile;
  }
}
