package org.nareva.cli.task;

import com.google.protobuf.ByteString;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.Output;
import org.nareva.cli.common.TaskOptions;
import org.nareva.client.status.FederationStatus;
import org.nareva.client.status.TaskSummary;
import org.nareva.config.InitialModel;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.config.TaskFile;
import org.nareva.config.TaskKind;
import org.nareva.documents.RoundSpec;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.Hashes;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import tools.jackson.databind.JsonNode;

/**
 * Runs a one-round task: states its cost and forecast, adds it once the operator confirms, and
 * prints its result. A repeated request finds its task, so a lost answer costs nothing more.
 */
public record OneRoundTask(CommandSpec spec, ClientOptions client, OneRoundOptions options) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int ID_HASH_LENGTH = 10;

  /**
   * Returns the command's exit code.
   *
   * @param idPrefix of the default id, such as "query"
   * @param settings from {@link Settings#forOneRound}
   * @param model the task's version 0, which {@code settings} name by its hash
   */
  public int run(
      NodeConfig operator,
      TaskKind kind,
      String idPrefix,
      Settings settings,
      @Nullable InitialModel model,
      JsonNode parameters)
      throws IOException, InterruptedException {
    Roster terms = TaskAddition.validateDraft(operator, idPrefix, kind, settings, parameters);
    String requestHash = hashRequest(terms.findTask().orElseThrow());
    String id =
        Objects.requireNonNullElse(
            options.id, idPrefix + "-" + requestHash.substring(0, ID_HASH_LENGTH));
    TaskPlan plan = TaskPlan.fetch(operator, client);
    if (findSummary(plan.status(), id).isPresent()) {
      requireSameRequest(operator, id, requestHash);
      printProgress(
          "Task %s is this request, so nothing more is spent. A new --id asks again."
              .formatted(id));
    } else {
      var file = new TaskFile(Task.parseName(id), settings, model);
      plan.requireFreeShare(settings.budget().share());
      printTerms(id, terms, plan);
      if (!options.isConfirmed && !readConfirmation()) {
        throw new IllegalArgumentException("not confirmed, so nothing is spent; --yes confirms");
      }
      printProgress("Waiting for any round in progress to end.");
      var _ = TaskAddition.addTask(operator, client, file, kind, parameters, getErr());
    }
    awaitResult(operator, id, settings.budget().share());
    ResultCommand.printResult(spec, operator, id, client.getTimeout(), options.json);
    return ExitCode.OK;
  }

  private static String hashRequest(Task task) {
    // A request that is repeated after an upgrade must not spend again.
    JsonNode parameters = task.getParameters();
    String text =
        String.join(
            "\n",
            task.definition().getKind(),
            task.definition().getSettingsJson(),
            parameters.has("estimator")
                ? parameters.asObject().without("estimator").toString()
                : task.definition().getParametersJson());
    return Hashes.toHex(Hashes.compute(ByteString.copyFromUtf8(text)));
  }

  private void requireSameRequest(NodeConfig operator, String id, String requestHash)
      throws IOException, InterruptedException {
    Optional<Task> existing =
        TaskOptions.selectTask(operator, Task.parseName(id), client.getTimeout())
            .getRoster()
            .findTask();
    if (existing.map(OneRoundTask::hashRequest).filter(requestHash::equals).isEmpty()) {
      throw new IllegalArgumentException(
          "task " + id + " is another request, and an id is never used twice");
    }
  }

  private void printTerms(String id, Roster terms, TaskPlan plan) {
    int siteCount = terms.getSites().size();
    Calibration calibration =
        RoundSpec.computeCalibration(terms, terms.getSettings().dimension(), siteCount);
    double share = terms.getSettings().budget().share();
    double committedShare = 1 - plan.computeFreeShare();
    printProgress(
        "Task %s costs each site %s of the cap, and leaves %s free. All tasks together then plan epsilon %s, up from %s."
            .formatted(
                id,
                TaskPlan.formatShare(share),
                TaskPlan.formatShare(Math.max(0, 1 - committedShare - share)),
                Output.formatEpsilon(plan.computeEpsilon(Math.min(1, committedShare + share))),
                Output.formatEpsilon(plan.computeEpsilon(committedShare))));
    printProgress(
        "Forecast of the 95%% intervals, if all %d sites take part:".formatted(siteCount));
    double deviation = calibration.getUnit() * calibration.getStandardDeviation(siteCount);
    Output.printTable(getErr(), terms.findAnalysis().orElseThrow().forecastIntervals(deviation));
    if (plan.isPaused()) {
      printProgress("Training is paused. Only an automatic pause stops this task.");
    }
  }

  /** Asks only at a terminal, since a script's standard input may be for another command. */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again.
  private boolean readConfirmation() {
    getErr().flush();
    Console console = System.console();
    String answer =
        console != null && console.isTerminal() ? console.readLine("Spend it? [y/N] ") : null;
    return answer != null && List.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT));
  }

  private void awaitResult(NodeConfig operator, String id, double share)
      throws InterruptedException {
    long endNanos = System.nanoTime() + options.getResultTimeout().toNanos();
    Set<String> reportedCauses = new HashSet<>();
    while (true) {
      FederationStatus status = client.fetchStatus(operator);
      TaskSummary task = findSummary(status, id).orElse(null);
      if (task != null && task.latestVersion() > 0) {
        return;
      }
      String cause = findRefusal(status, id).orElse("");
      // A saved result finishes the task before it is served.
      if (task != null && task.roundCount() == 0 && !task.state().equals("running")) {
        throw new IllegalStateException(
            "task %s is %s without a result%s"
                .formatted(id, task.state(), cause.isEmpty() ? "" : ": " + cause));
      }
      if (!cause.isEmpty() && reportedCauses.add(cause)) {
        printProgress(
            "The round was refused, and is retried: %s. Each site needs every column, and a rule from 'nareva task join SITE %s --share %s'."
                .formatted(cause, id, Output.formatNumber(share)));
      }
      if (System.nanoTime() - endNanos > 0) {
        throw new IllegalStateException(
            "task %s has no result yet, and stays open; repeat this command, or end it with 'nareva task close'"
                .formatted(id));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns nothing while no national leader answers. */
  private static Optional<TaskSummary> findSummary(FederationStatus status, String id) {
    return status.tasks().stream().filter(task -> task.id().equals(id)).findAny();
  }

  /** Returns why the task's last round was refused. */
  private static Optional<String> findRefusal(FederationStatus status, String id) {
    return status.getNationalGroup().recentRounds().stream()
        .filter(round -> id.equals(round.task()))
        .max(Comparator.comparingLong(FederationStatus.Round::round))
        .filter(round -> round.refusal() != null)
        .map(round -> round.refusal() + describeDeclines(status, round.round()));
  }

  /** Lists the distinct causes for which sites declined round {@code number}. */
  private static String describeDeclines(FederationStatus status, long number) {
    return status.groups().stream()
        .skip(1)
        .flatMap(region -> region.recentRounds().stream())
        .filter(round -> round.round() == number)
        .flatMap(round -> round.refusedChildren().values().stream())
        .map(cause -> "; at sites: " + cause)
        .distinct()
        .sorted()
        .collect(Collectors.joining());
  }

  private void printProgress(String line) {
    getErr().println(Output.toSingleLine(line));
    getErr().flush();
  }

  private PrintWriter getErr() {
    return spec.commandLine().getErr();
  }
}
