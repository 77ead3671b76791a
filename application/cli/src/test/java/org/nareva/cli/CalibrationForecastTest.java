package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CalibrationForecastTest {
  private static final String WARNING = "too high for calibrated risks";

  @TempDir Path directory;

  @Test
  void initIsSilentOnlyWhereTheTargetIsReachable() throws IOException {
    assertThat(runInit(40, "").out()).contains(WARNING);
    assertNoWarning(48, "");
    assertNoWarning(48, "privacy.planned_rounds = 10");
  }

  @Test
  void eachSuggestedChangeRemovesTheWarning() throws IOException {
    String warning = runInit(24, "").out();

    assertThat(warning).contains(WARNING);
    assertNoWarning(findNumber(warning, "enrol "), "");
    assertNoWarning(24, "privacy.epsilon = " + findNumber(warning, "privacy.epsilon to "));
  }

  @Test
  void initWarnsOfARunThatUsesLittleOfItsBudget() throws IOException {
    assertThat(runInit(48, "schedule.max_rounds = 10").out())
        .contains(WARNING, "set privacy.planned_rounds and schedule.max_rounds to 10");
    assertNoWarning(48, "schedule.max_rounds = 10\nprivacy.planned_rounds = 10");
  }

  @Test
  void ownTrainersAreAveragedAndNotAssessed() throws IOException {
    assertNoWarning(8, "trainer = { command = ['/bin/true'], directory = '/usr' }");
    assertNoWarning(8, "model.optimizer = 'averaging'");
    assertThat(runInit(8, "model.optimizer = 'adam'").err())
        .contains("model.optimizer", "averaging");
  }

  private void assertNoWarning(int siteCount, String settings) throws IOException {
    assertThat(runInit(siteCount, settings).out()).contains("Created").doesNotContain(WARNING);
  }

  private static int findNumber(String text, String prefix) {
    Matcher matcher = Pattern.compile(Pattern.quote(prefix) + "(\\d+)").matcher(text);
    assertThat(matcher.find()).as(text).isTrue();
    return Integer.parseInt(matcher.group(1));
  }

  private CommandResult runInit(int siteCount, String settings) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("federation.toml"),
            "name = 'test'\nregions = [{ id = 'north', sites = %d }]\nprivacy.unit = 'hospital'\n%s%s"
                .formatted(
                    siteCount,
                    settings.contains("planned_rounds") ? "" : "privacy.planned_rounds = 2160\n",
                    settings));
    return runCommand("init", file, Files.createTempDirectory(directory, "federation"));
  }
}
