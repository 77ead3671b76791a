package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RecalibrateScoresTest {
  @TempDir Path directory;

  /** Risks of 20% and 50% have observed rates of 10% and 50%. */
  @Test
  void probabilitiesAndLogOddsGiveTheLineThroughTheObservedRates() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("scores.csv"),
            "Probability;logit;Died\n"
                + ("0,2;-1,386294;no\n".repeat(9) + "0,2;-1,386294;yes\n0,5;0;yes\n0,5;0;no\n")
                    .repeat(50));
    Path output = directory.resolve("line.json");
    for (String option : new String[] {"--probability=probability", "--log-odds=logit"}) {
      CommandResult result =
          runCommand("model", "recalibrate-scores", file, option, "--label=died", "-o", output);

      assertThat(result.out()).as(result.err()).contains("1.585 * the model's", "600 records");
      JsonNode line = JsonMapper.shared().readTree(output);
      assertThat(line.get("intercept").asDouble()).isCloseTo(0, within(1e-4));
      assertThat(line.get("slope").asDouble()).isCloseTo(Math.log(9) / Math.log(4), within(1e-4));
    }
  }

  @Test
  void refusesScoresThatAreNoProbabilitiesAndKeepsTheFile() throws IOException {
    Path file = directory.resolve("scores.csv");
    for (String cell : new String[] {"-1.5", "", "37"}) {
      Files.writeString(file, "probability,label\n0.5,1\n" + cell + ",0\n");

      assertThat(runCommand("model", "recalibrate-scores", file).err())
          .contains("line 3", "a number from 0 to 1");
    }
    assertThat(runCommand("model", "recalibrate-scores", file, "-o", file).err())
        .contains("would replace the scores");
  }
}
