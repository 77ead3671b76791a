package org.nareva.cli.ledger;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.Output;
import org.nareva.config.Durations;
import org.nareva.config.Schedule;
import org.nareva.privacy.Accountant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "privacy",
    description = "Given two of epsilon, noise and the length of training, compute the third.",
    subcommands = PrivacyReportCommand.class)
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class PrivacyCommand implements Runnable {
  /** Absorbs the rounding of a noise multiplier that was computed for a whole number of rounds. */
  private static final double ROUND_COUNT_TOLERANCE = 1e-12;

  @Spec CommandSpec spec;

  @Option(
      names = "--noise-multiplier",
      paramLabel = "Z",
      description = "Standard deviation of the total noise over the L2 sensitivity.")
  @Nullable Double noiseMultiplier;

  @Option(names = "--epsilon", paramLabel = "E", description = "Total epsilon.")
  @Nullable Double epsilon;

  @Option(names = "--rounds", paramLabel = "T", description = "Releases.")
  @Nullable Long rounds;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "Length of training, such as 30d, instead of --rounds.")
  @Nullable String duration;

  @Option(names = "--period", paramLabel = "TIME", description = "Between rounds. Default: 20m.")
  @Nullable String period;

  @Option(
      names = "--delta",
      paramLabel = "D",
      defaultValue = "1e-6",
      description = "Default: 1e-6.")
  double delta;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Override
  public void run() {
    Duration roundPeriod =
        period == null ? Schedule.DEFAULT.period() : parseDuration("--period", period);
    Map<String, Number> result = solveForMissingValue(getRoundCount(roundPeriod));
    result.put("delta", delta);
    if (period != null || rounds == null) {
      double periodSeconds = roundPeriod.toMillis() / 1000.0;
      double roundCount = result.getOrDefault("rounds", 0).doubleValue();
      result.put("period_seconds", periodSeconds);
      result.put("duration_days", roundCount * periodSeconds / 86_400);
    }
    if (json) {
      Output.printJson(spec.commandLine().getOut(), result);
    } else {
      Output.printTable(
          spec.commandLine().getOut(),
          result.entrySet().stream()
              .map(entry -> List.of(entry.getKey(), entry.getValue().toString()))
              .toList());
    }
  }

  /** Counts the rounds that open within {@code duration}, the first at its start. */
  private @Nullable Long getRoundCount(Duration roundPeriod) {
    if (duration == null) {
      return rounds;
    }
    if (rounds != null) {
      throw new ParameterException(
          spec.commandLine(), "Give at most one of --rounds and --duration");
    }
    return Math.ceilDiv(parseDuration("--duration", duration).toMillis(), roundPeriod.toMillis());
  }

  private Map<String, Number> solveForMissingValue(@Nullable Long roundCount) {
    if (noiseMultiplier != null && epsilon == null && roundCount != null) {
      return computeEpsilon(noiseMultiplier, roundCount);
    }
    if (noiseMultiplier == null && epsilon != null && roundCount != null) {
      double rho = Accountant.computeRho(epsilon, delta);
      return createResult(
          rho, epsilon, Accountant.computeNoiseMultiplier(rho, roundCount), roundCount);
    }
    if (noiseMultiplier != null && epsilon != null && roundCount == null) {
      double affordableCount =
          Accountant.computeRho(epsilon, delta)
              / Accountant.computeRhoForNoise(noiseMultiplier, 1)
              * (1 + ROUND_COUNT_TOLERANCE);
      if (affordableCount < 1) {
        throw new IllegalArgumentException(
            "one round at noise multiplier %s exceeds epsilon %s"
                .formatted(noiseMultiplier, epsilon));
      }
      return computeEpsilon(noiseMultiplier, (long) affordableCount);
    }
    throw new ParameterException(
        spec.commandLine(),
        "Give exactly two of --noise-multiplier, --epsilon and --rounds (or --duration)");
  }

  private Map<String, Number> computeEpsilon(double multiplier, long roundCount) {
    double rho = Accountant.computeRhoForNoise(multiplier, roundCount);
    return createResult(rho, Accountant.computeEpsilon(rho, delta), multiplier, roundCount);
  }

  private static Map<String, Number> createResult(
      double rho, double epsilon, double multiplier, long roundCount) {
    Map<String, Number> result = new LinkedHashMap<>();
    result.put("rho", rho);
    result.put("epsilon", epsilon);
    result.put("noise_multiplier", multiplier);
    result.put("rounds", roundCount);
    return result;
  }

  private static Duration parseDuration(String option, String text) {
    return Durations.parse(text)
        .filter(Duration::isPositive)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s must be a positive duration with a unit, such as 20m or 30d, not \"%s\""
                        .formatted(option, text)));
  }
}
