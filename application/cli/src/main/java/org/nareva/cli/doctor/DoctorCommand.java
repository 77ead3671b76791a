package org.nareva.cli.doctor;

import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.Output;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "doctor",
    description = "Check a node's files, disk and connections; say what to fix.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class DoctorCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  private boolean failed;

  @Override
  public Integer call() throws InterruptedException {
    Duration timeout = options.getTimeout();
    NodeConfig config;
    try {
      config = options.loadConfig();
    } catch (ConfigException e) {
      String message = String.valueOf(e.getMessage());
      String advice = message.contains("roster") ? "; see 'nareva enrol install --help'" : "";
      printDiagnosis(Diagnosis.fail("configuration", message + advice));
      return ExitCode.SOFTWARE;
    }
    LocalChecks.runChecks(config, Instant.now(), this::printDiagnosis);
    NetworkChecks.runChecks(config, timeout).forEach(this::printDiagnosis);
    StatisticsCheck.checkRecords(config, timeout).forEach(this::printDiagnosis);

    new KeyProvenance(config).checkOrigins().forEach(this::printDiagnosis);
    return failed ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private void printDiagnosis(Diagnosis diagnosis) {
    failed |= diagnosis.level() == Diagnosis.Level.FAIL;
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "%-4s  %s: %s%n",
        diagnosis.level(), diagnosis.subject(), Output.toSingleLine(diagnosis.detail()));
    out.flush();
  }
}
