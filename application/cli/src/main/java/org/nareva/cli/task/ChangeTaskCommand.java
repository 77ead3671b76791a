package org.nareva.cli.task;

import java.util.concurrent.Callable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.config.Task;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.TaskChange;
import org.nareva.protocol.v1.TaskState;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Sets a task's state, and returns once 5 key holders store it. Each request is idempotent. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class ChangeTaskCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  @Parameters(index = "1", paramLabel = "TASK", description = "The task's id.")
  String name;

  private final TaskState state;
  private final String confirmation;

  private ChangeTaskCommand(TaskState state, String confirmation) {
    this.state = state;
    this.confirmation = confirmation;
  }

  @Override
  public Integer call() throws InterruptedException {
    var change = TaskChange.newBuilder().setId(Task.parseName(name)).setState(state);
    try {
      options.sendWitnessedControl(
          options.loadOperatorConfig(),
          ControlRequest.newBuilder().setChangeTask(change).build(),
          "the task has changed");
    } catch (RefusedException e) {
      boolean isBadInput = e.getReason() == Reason.NOT_FOUND || e.getReason() == Reason.MALFORMED;
      throw isBadInput ? new IllegalArgumentException(e.getRefusal().getDetail(), e) : e;
    }
    spec.commandLine().getOut().println("Task " + name + " " + confirmation);
    return ExitCode.OK;
  }

  @Command(name = "pause", description = "Open no further round of a task until resume.")
  static final class Pause extends ChangeTaskCommand {
    Pause() {
      super(TaskState.TASK_PAUSED, "is paused. A round in progress runs to its end.");
    }
  }

  @Command(name = "resume", description = "Let a task's rounds open again.")
  static final class Resume extends ChangeTaskCommand {
    Resume() {
      super(TaskState.TASK_RUNNING, "is resumed.");
    }
  }

  @Command(
      name = "close",
      description = "End a task for good, and free its unspent share. Its versions stay.")
  static final class Close extends ChangeTaskCommand {
    Close() {
      super(TaskState.TASK_CLOSED, "is closed. A round in progress runs to its end.");
    }
  }
}
