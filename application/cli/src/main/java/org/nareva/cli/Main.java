package org.nareva.cli;

import com.google.common.base.Throwables;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import org.nareva.cli.audit.AuditCommand;
import org.nareva.cli.backup.BackupCommand;
import org.nareva.cli.backup.RestoreCommand;
import org.nareva.cli.common.HelpOption;
import org.nareva.cli.common.Output;
import org.nareva.cli.doctor.DoctorCommand;
import org.nareva.cli.enrolment.EnrolCommand;
import org.nareva.cli.enrolment.InitCommand;
import org.nareva.cli.enrolment.RosterCommand;
import org.nareva.cli.evaluate.EvaluationCommand;
import org.nareva.cli.ledger.LedgerCommand;
import org.nareva.cli.ledger.PrivacyCommand;
import org.nareva.cli.model.ModelCommand;
import org.nareva.cli.node.AggregatorCommand;
import org.nareva.cli.node.KeyHolderCommand;
import org.nareva.cli.node.SiteCommand;
import org.nareva.cli.node.UpCommand;
import org.nareva.cli.operator.ControlCommand;
import org.nareva.cli.operator.ReaderCommand;
import org.nareva.cli.operator.ReseedCommand;
import org.nareva.cli.operator.StatusCommand;
import org.nareva.cli.records.RecordsCommand;
import org.nareva.cli.simulate.SimulateCommand;
import org.nareva.cli.task.QueryCommand;
import org.nareva.cli.task.TaskCommand;
import org.nareva.monitoring.JsonLogs;
import org.nareva.monitoring.LibraryLogHandler;
import org.nareva.protocol.SoftwareVersion;
import org.nareva.records.InvalidRecordsException;
import org.nareva.tensors.InvalidTensorFileException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/**
 * The entry point. A failure is one line on stderr, with status 2 for bad input and otherwise 1.
 */
@Command(
    name = "nareva",
    description = "Tiered federated training with nested secure aggregation.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      InitCommand.class,
      SimulateCommand.class,
      EnrolCommand.class,
      RosterCommand.class,
      ReaderCommand.class,
      DoctorCommand.class,
      UpCommand.class,
      SiteCommand.class,
      AggregatorCommand.class,
      KeyHolderCommand.class,
      StatusCommand.class,
      RecordsCommand.class,
      TaskCommand.class,
      QueryCommand.class,
      EvaluationCommand.class,
      ModelCommand.class,
      PrivacyCommand.class,
      LedgerCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      AuditCommand.class,
      ControlCommand.Pause.class,
      ControlCommand.Resume.class,
      ControlCommand.Waive.class,
      ReseedCommand.class,
      ControlCommand.Readmit.class
    },
    footer = {
      "  demo        Train a model on 48 local sites, with dropouts and a failover.",
      "  bench       Run a workload file and check every promise."
    })
public final class Main {
  @Mixin HelpOption help = new HelpOption();

  @Option(names = "--version", versionHelp = true, description = "Show the release's version.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] arguments) {
    JsonLogs.enableIfRequested(System.getenv());
    LibraryLogHandler.install();
    String[] effectiveArguments = arguments.length == 0 ? new String[] {"--help"} : arguments;
    executeAndExit(createCommandLine(), effectiveArguments);
  }

  /** Exits with the command's status, or with 1 if it succeeded but its output is incomplete. */
  public static void executeAndExit(CommandLine command, String[] arguments) {
    int status = command.execute(arguments);
    command.getOut().flush();
    // System.out throws no IOException, so the writer around it never sees a failure.
    if (System.out.checkError() && status == ExitCode.OK) {
      printError(command, "cannot write to standard output");
      status = ExitCode.SOFTWARE;
    }
    System.exit(status);
  }

  static CommandLine createCommandLine() {
    var commandLine = new CommandLine(new Main());
    commandLine.getCommandSpec().version("nareva " + SoftwareVersion.CURRENT);
    return commandLine
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
  }

  private static int reportUsageError(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    String message = String.valueOf(failure.getMessage()).replaceFirst("^Error: ", "");
    printError(command, message + "; see '" + name + " --help'");
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure, CommandLine command) {
    LoggerFactory.getLogger(Main.class).debug("command failed", failure);
    Throwable cause =
        failure instanceof UncheckedIOException
            ? Objects.requireNonNull(failure.getCause())
            : failure;
    printError(
        command,
        switch (cause) {
          case NoSuchFileException e -> e.getFile() + ": no such file or directory";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          default -> cause.getMessage() == null ? cause.toString() : cause.getMessage();
        });
    boolean isBadInput =
        cause instanceof IllegalArgumentException
            || cause instanceof NoSuchFileException
            || cause instanceof AccessDeniedException
            || cause instanceof InvalidRecordsException
            || cause instanceof InvalidTensorFileException;
    // A service manager does not restart a node after ExitCode.USAGE.
    boolean isReadFailure =
        Throwables.getCausalChain(cause).stream().anyMatch(UncheckedIOException.class::isInstance);
    return isBadInput && !isReadFailure ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  private static void printError(CommandLine command, String message) {
    command.getErr().println("nareva: " + Output.toSingleLine(message));
  }
}
