package org.nareva.cli.task;

import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that runs a {@link OneRoundTask}. */
public final class OneRoundOptions {
  @Option(
      names = "--share",
      paramLabel = "FRACTION",
      description = "The fraction of the cap, in rho, to spend.")
  @Nullable Double share;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "The task's id. Default: a hash of the request, so a repetition prints the stored result at no cost.")
  @Nullable String id;

  @Option(names = "--yes", description = "Spend without a prompt.")
  boolean isConfirmed;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  boolean json;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Longest wait for the result. Default: 3600.")
  int waitSeconds = 3600;

  public double getShare(double defaultShare) {
    return Objects.requireNonNullElse(share, defaultShare);
  }

  Duration getResultTimeout() {
    return Duration.ofSeconds(waitSeconds);
  }
}
