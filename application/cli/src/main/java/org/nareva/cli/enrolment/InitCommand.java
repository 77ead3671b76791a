package org.nareva.cli.enrolment;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = "Create a trial federation, with all its keys, from one TOML file.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class InitCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(index = "0", paramLabel = "FILE", description = "The federation's TOML file.")
  Path file;

  @Parameters(index = "1", paramLabel = "DIRECTORY", description = "A new or empty directory.")
  Path directory;

  @Override
  public Integer call() throws IOException {
    FederationDirectory federation = Provisioner.create(FederationFile.load(file), directory);
    DurableFiles.syncCreated(federation.path());
    Roster roster = federation.loadOperator().getRoster();
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        "Created %s in %s: %d sites in %d regions.%n",
        roster.getFederation(), directory, roster.getSites().size(), roster.getRegionIds().size());
    RosterCommand.printWarnings(out, roster);
    out.println(
        "This machine has every node's private keys. For real records, use 'nareva enrol'.");
    out.printf("Move %s offline; no node needs it.%n", federation.getRootKeyFile());
    out.printf("Start every node on this machine with: nareva up %s%n", directory);
    return ExitCode.OK;
  }
}
