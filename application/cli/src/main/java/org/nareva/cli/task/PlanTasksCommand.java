package org.nareva.cli.task;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.Output;
import org.nareva.client.status.TaskSummary;
import org.nareva.config.NodeConfig;
import org.nareva.config.TaskFile;
import org.nareva.config.TaskKind;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "plan",
    description =
        "Show what further tasks would spend, and whether they fit the cap. Adds nothing.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class PlanTasksCommand implements Callable<Integer> {
  private static final Pattern REPEATED_FILE = Pattern.compile("(.+):([1-9][0-9]{0,3})");

  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE[:COUNT]",
      description = "A task's file, and how many such tasks will run.")
  List<String> arguments;

  private final List<List<String>> rows = new ArrayList<>();
  private double totalShare;

  @Override
  public Integer call() throws InterruptedException {
    NodeConfig operator = options.loadOperatorConfig();
    TaskPlan plan = TaskPlan.fetch(operator, options);
    rows.add(
        List.of(
            "TASK",
            "STATE",
            "ROUNDS",
            "NOISE MULTIPLIER",
            "SHARE",
            "TOTAL SHARE",
            "TOTAL EPSILON"));
    for (TaskSummary task : plan.status().tasks()) {
      long roundCount =
          task.roundLimit() == 0 ? plan.roster().getSettings().countRounds() : task.roundLimit();
      addRow(
          plan, task.id(), task.state(), roundCount, task.noiseMultiplier(), task.committedShare());
    }
    double plannedShare = 0;
    for (String argument : arguments) {
      Matcher repeated = REPEATED_FILE.matcher(argument);
      int count = repeated.matches() ? Integer.parseInt(repeated.group(2)) : 1;
      TaskFile file =
          TaskFile.load(
              Path.of(repeated.matches() ? repeated.group(1) : argument),
              plan.roster(),
              /* id= */ null);
      var _ =
          TaskAddition.validateDraft(
              operator,
              file.id(),
              TaskKind.TRAINING,
              file.settings(),
              JsonMapper.shared().createObjectNode());
      Budget budget = file.settings().budget();
      double noise =
          Accountant.computeNoiseMultiplier(Accountant.convertUnitsToRho(budget.getAllowance()), 1);
      addRow(
          plan,
          file.id() + (count == 1 ? "" : " x " + count),
          "planned",
          count * budget.plannedRounds(),
          noise,
          count * budget.share());
      plannedShare += count * budget.share();
    }
    PrintWriter out = spec.commandLine().getOut();
    Output.printTable(out, rows);
    plan.requireFreeShare(plannedShare);
    out.printf(
        "The plan fits the cap of epsilon %s, and leaves %s of it.%n",
        Output.formatNumber(plan.roster().getSettings().budget().epsilon()),
        TaskPlan.formatShare(Math.max(0, plan.computeFreeShare() - plannedShare)));
    return ExitCode.OK;
  }

  private void addRow(
      TaskPlan plan, String name, String state, long roundCount, double noise, double share) {
    totalShare += share;
    rows.add(
        List.of(
            name,
            state,
            Long.toString(roundCount),
            String.format(Locale.ROOT, "%.1f", noise),
            TaskPlan.formatShare(share),
            TaskPlan.formatShare(totalShare),
            Output.formatEpsilon(plan.computeEpsilon(totalShare))));
  }
}
