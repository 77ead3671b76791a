package org.nareva.cli.task;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.Output;
import org.nareva.cli.common.TaskOptions;
import org.nareva.cli.model.ModelDownload;
import org.nareva.config.NodeConfig;
import org.nareva.config.Task;
import org.nareva.documents.Versions;
import org.nareva.model.analysis.AnalysisResult;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "result", description = "Print the stored result of a query or an evaluation.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ResultCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  @Parameters(index = "1", paramLabel = "TASK", description = "The task's id.")
  String name;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    printResult(spec, options.loadConfig(), name, options.getTimeout(), json);
    return ExitCode.OK;
  }

  static void printResult(
      CommandSpec spec, NodeConfig config, String name, Duration timeout, boolean json)
      throws IOException, InterruptedException {
    JsonNode result = fetchResult(config, name, timeout);
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      Output.printJson(out, result);
      return;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("STATISTIC", "GROUP", "ESTIMATE", "95% INTERVAL"));
    for (JsonNode row : result.path("rows")) {
      rows.add(
          List.of(
              formatCell(row.path("statistic")),
              formatCell(row.path("group")),
              formatCell(row.path("estimate")),
              row.hasNonNull("lower")
                  ? formatCell(row.path("lower")) + " to " + formatCell(row.path("upper"))
                  : "-"));
    }
    Output.printTable(out, rows);
    result.path("notes").forEach(note -> out.println(Output.toSingleLine(note.asString())));
    out.printf(
        "Task %s, round %s, with %s of %s sites.%n",
        name, result.path("round"), result.path("site_count"), result.path("roster_site_count"));
  }

  /** Throws IllegalStateException if the task has no result yet. */
  public static JsonNode fetchResult(NodeConfig config, String name, Duration timeout)
      throws IOException, InterruptedException {
    NodeConfig task = TaskOptions.selectTask(config, Task.parseName(name), timeout);
    if (!task.getRoster().getTaskKind().isOneRound()) {
      throw new IllegalArgumentException("task " + name + " has models; see 'nareva model --help'");
    }
    Path directory = Files.createTempDirectory("nareva-result");
    try {
      Path file = directory.resolve("result.safetensors");
      var _ =
          ModelDownload.saveWeights(task, OptionalLong.of(Versions.RESULT_VERSION), file, timeout);
      return AnalysisResult.findInFile(file)
          .orElseThrow(
              () ->
                  new IllegalStateException(
                      "task " + name + " has no result; see 'nareva task list'"));
    } catch (RefusedException e) {
      if (e.getReason() != Reason.NOT_FOUND) {
        throw e;
      }
      throw new IllegalStateException(
          "task %s has no result: %s; see 'nareva task list' and 'nareva status'"
              .formatted(name, e.getRefusal().getDetail()),
          e);
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private static String formatCell(JsonNode value) {
    return value.isNumber() ? Output.formatNumber(value.asDouble()) : value.stringValue("-");
  }
}
