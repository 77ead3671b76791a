package org.nareva.cli.evaluate;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.TaskOptions;
import org.nareva.cli.task.ResultCommand;
import org.nareva.client.status.TaskSummary;
import org.nareva.config.NodeConfig;
import org.nareva.config.Optimizer;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.config.TaskKind;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.model.heldout.EvaluationRequest;
import org.nareva.model.heldout.EvaluationResult;
import org.nareva.records.RecordSchema;
import org.nareva.storage.DurableFiles;

/**
 * What the evaluations of a version's weights, by training rounds and on request with its label,
 * say about its approval.
 */
public final class ApprovalCheck {
  private final List<String> miscalibrations = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private boolean hasMeasuredCalibration;

  private ApprovalCheck() {}

  /** Checks {@code version} of the task that {@code config} selects. */
  public static ApprovalCheck run(NodeConfig config, ClientOptions options, long version)
      throws IOException, InterruptedException {
    var check = new ApprovalCheck();
    Settings settings = config.getRoster().getSettings();
    RecordSchema records = settings.records();
    if (records == null || settings.unit() != PrivacyUnit.PATIENT) {
      return check;
    }
    List<String> taskIds =
        options.fetchStatus(config.selectFirstTask()).tasks().stream()
            .filter(
                task ->
                    task.kind().equals(TaskKind.EVALUATION.toString()) && task.latestVersion() > 0)
            .map(TaskSummary::id)
            .toList();
    if (taskIds.isEmpty()
        && (settings.optimizer() != Optimizer.NEWTON || records.evaluation() == null)) {
      return check;
    }
    Path directory = Files.createTempDirectory("nareva-model");
    try {
      var rounds =
          new RoundEvaluations(
              config, options.getTimeout(), directory.resolve("model.safetensors"));
      RoundEvaluations.Model model = rounds.downloadModel(version);
      if (settings.optimizer() == Optimizer.NEWTON) {
        rounds.listEvaluations(model).forEach(check::addOwnEvaluation);
      }
      for (String taskId : taskIds) {
        check.addTask(config.selectFirstTask(), options, taskId, model.digest(), records);
      }
      if (!check.hasMeasuredCalibration && model.evaluation() != null) {
        check.addEarlierEvaluation(model.evaluation());
      }
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
    return check;
  }

  /** Returns the description of each finding. */
  public List<String> listMiscalibrations() {
    return miscalibrations;
  }

  public void printWarnings(PrintWriter err, long version) {
    warnings.forEach(err::println);
    if (!hasMeasuredCalibration) {
      err.printf("No evaluation has measured the calibration of version %d.%n", version);
    }
  }

  private void addOwnEvaluation(PrivateEvaluation evaluation) {
    evaluation.findMiscalibration().ifPresent(miscalibrations::add);
    hasMeasuredCalibration |= evaluation.groups().getFirst().observedRate() != null;
  }

  /** Miscalibrated weights need evidence that a later step has corrected them. */
  private void addEarlierEvaluation(PrivateEvaluation evaluation) {
    if (evaluation.gradientRoundsSince() > 0) {
      evaluation
          .findMiscalibration()
          .ifPresent(
              problem ->
                  miscalibrations.add(
                      "no evaluation has measured its own weights yet, and for the weights that it was trained from, "
                          + problem));
    }
  }

  private void addTask(
      NodeConfig config, ClientOptions options, String taskId, String digest, RecordSchema records)
      throws IOException, InterruptedException {
    Roster task = TaskOptions.selectTask(config, taskId, options.getTimeout()).getRoster();
    List<EvaluationRequest.Model> models =
        task.findEvaluation().orElseThrow().getRequest().models();
    int index = models.stream().map(EvaluationRequest.Model::digest).toList().indexOf(digest);
    if (index < 0 || !records.hasSameLabel(Objects.requireNonNull(task.getSettings().records()))) {
      return;
    }
    var result =
        EvaluationResult.parse(ResultCommand.fetchResult(config, taskId, options.getTimeout()));
    hasMeasuredCalibration |= result.hasMeasuredCalibration(index);
    result
        .findMiscalibration(index)
        .ifPresent(problem -> miscalibrations.add(problem + " in task " + taskId));
    result
        .findAucDeficit(index)
        .ifPresent(
            deficit ->
                warnings.add(
                    String.format(
                        Locale.ROOT,
                        "In task %s, its AUC is %.3f below that of %s.",
                        taskId,
                        deficit,
                        models.get(1 - index).name())));
  }
}
