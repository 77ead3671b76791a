package org.nareva.cli.task;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.Output;
import org.nareva.client.status.TaskSummary;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "task",
    description = "Run several studies on this federation, within one cap.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      AddTaskCommand.class,
      TaskCommand.ListTasks.class,
      ResultCommand.class,
      PlanTasksCommand.class,
      ChangeTaskCommand.Pause.class,
      ChangeTaskCommand.Resume.class,
      ChangeTaskCommand.Close.class,
      JoinTaskCommand.class
    })
public final class TaskCommand {
  private TaskCommand() {}

  public static List<List<String>> createTable(List<TaskSummary> tasks) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "TASK",
            "KIND",
            "STATE",
            "LABEL",
            "DIMENSION",
            "SHARE",
            "ROUNDS",
            "LATEST",
            "APPROVED"));
    for (TaskSummary task : tasks) {
      rows.add(
          List.of(
              task.id(),
              task.kind(),
              task.state(),
              Objects.toString(task.label(), "-"),
              Integer.toString(task.dimension()),
              TaskPlan.formatShare(task.share()),
              task.roundCount() + (task.roundLimit() == 0 ? "" : " of " + task.roundLimit()),
              Long.toString(task.latestVersion()),
              Objects.toString(task.approvedVersion(), "-")));
    }
    return rows;
  }

  @Command(name = "list", description = "Show each task's state, share and versions.")
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class ListTasks implements Callable<Integer> {
    @Spec CommandSpec spec;
    @Mixin ClientOptions options;

    @Option(names = "--json", description = "Print one JSON array.")
    boolean json;

    @Override
    public Integer call() throws InterruptedException {
      TaskPlan plan = TaskPlan.fetch(options.loadOperatorConfig(), options);
      PrintWriter out = spec.commandLine().getOut();
      if (json) {
        Output.printJson(out, plan.status().tasks());
      } else {
        Output.printTable(out, createTable(plan.status().tasks()));
        out.println(TaskPlan.formatShare(plan.computeFreeShare()) + " of the cap is free.");
      }
      return ExitCode.OK;
    }
  }
}
