package org.nareva.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.privacy.Accountant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "privacy",
    description = "Convert between epsilon and noise over a number of rounds.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class PrivacyCommand implements Runnable {
  @Spec CommandSpec spec;

  @Option(
      names = "--noise-multiplier",
      paramLabel = "Z",
      description = "Standard deviation of the total noise over the L2 sensitivity.")
  @Nullable Double noiseMultiplier;

  @Option(names = "--epsilon", paramLabel = "E", description = "Total epsilon, instead of Z.")
  @Nullable Double epsilon;

  @Option(names = "--rounds", paramLabel = "T", required = true, description = "Releases.")
  long rounds;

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
    Map<String, Number> result = new LinkedHashMap<>();
    if (noiseMultiplier != null && epsilon == null) {
      double rho = Accountant.computeRhoForNoise(noiseMultiplier, rounds);
      result.put("rho", rho);
      result.put("epsilon", Accountant.computeEpsilon(rho, delta));
      result.put("noise_multiplier", noiseMultiplier);
    } else if (epsilon != null && noiseMultiplier == null) {
      double rho = Accountant.computeRho(epsilon, delta);
      result.put("rho", rho);
      result.put("epsilon", epsilon);
      result.put("noise_multiplier", Accountant.computeNoiseMultiplier(rho, rounds));
    } else {
      throw new ParameterException(
          spec.commandLine(), "Give exactly one of --noise-multiplier and --epsilon");
    }
    result.put("rounds", rounds);
    result.put("delta", delta);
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
}
