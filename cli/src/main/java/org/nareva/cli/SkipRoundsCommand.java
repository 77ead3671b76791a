package org.nareva.cli;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.ControlRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * Regions, key holders and ledgers never return to a round, so a restored group must skip ahead.
 */
@Command(
    name = "skip-rounds",
    description = "After a restore of the national group, continue above every round already used.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class SkipRoundsCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  @Override
  public Integer call() throws InterruptedException {
    NodeConfig config = options.loadOperatorConfig();
    FederationStatus status = options.fetchStatus(config);
    if (status.getNationalGroup().leader() == null) {
      throw new IllegalStateException(
          "the national group has no leader; start all of its replicas");
    }
    long highestRound =
        LongStream.concat(
                status.groups().stream().mapToLong(FederationStatus.Group::round),
                status.keyHolders().stream().mapToLong(FederationStatus.Holder::round))
            .max()
            .orElseThrow();
    PrintWriter out = spec.commandLine().getOut();
    if (highestRound == status.getNationalGroup().round()) {
      out.println("No node that answered is beyond round " + highestRound + "; nothing changed.");
      return ExitCode.OK;
    }
    options.sendControl(
        config, ControlRequest.newBuilder().setSkipThroughRound(highestRound).build());
    out.println("The next round is " + (highestRound + 1) + ".");
    return ExitCode.OK;
  }
}
