package org.nareva.cli.enrolment;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.nareva.config.EnrolmentBatch;
import org.nareva.config.NodeDirectory;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "vouch", description = "Sign the requests of a region's new sites as one batch.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class VouchCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "REPLICA",
      description = "The directory of one of the region's replicas.")
  Path path;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "REQUEST",
      description = "Requests whose senders you have confirmed.")
  List<Path> requestFiles;

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "FILE",
      description = "A new file.")
  Path output;

  @Override
  public Integer call() throws IOException {
    NodeDirectory.open(path).writeBatch(output, requestFiles);
    DurableFiles.syncCreated(output);
    EnrolmentBatch batch = EnrolmentBatch.read(output);
    PrintWriter out = spec.commandLine().getOut();
    RosterCommand.printRequests(out, batch.requests());
    out.printf("Send %s to the consortium. It holds no secret.%n", output);
    out.printf("Confirm its fingerprint over another channel: %s%n", batch.fingerprint());
    return ExitCode.OK;
  }
}
