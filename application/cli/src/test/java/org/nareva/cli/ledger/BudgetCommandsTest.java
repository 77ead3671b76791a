package org.nareva.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.cli.CommandResult;
import org.nareva.cli.audit.AuditSummary;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.config.SitePolicy;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;
import org.nareva.site.ledger.BudgetStatus;
import tools.jackson.databind.JsonNode;

/** The commands of a privacy officer that need no running node. */
@SuppressWarnings("NullAway.Init")
class BudgetCommandsTest {
  private static final Budget BUDGET = Settings.DEFAULT_BUDGET;
  private static final SitePolicy POLICY = new SitePolicy(BUDGET, 20);
  private static final Settings SETTINGS = Settings.create(4_000_000, BUDGET, 20, Schedule.DEFAULT);

  private static FederationDirectory federation;

  @BeforeAll
  static void createFederation(@TempDir Path directory) {
    federation =
        Provisioner.create(FederationFile.createLocal(SETTINGS, List.of(45), 1, 1), directory);
  }

  private static CommandResult runLine(String line) {
    String expandedLine =
        line.replace("AUDIT", "audit --roster /roster --url http://127.0.0.1:1")
            .replace(" /", " " + federation.path() + "/");
    return CommandResult.runCommand((Object[]) expandedLine.split(" ", -1));
  }

  @Test
  void privacyConvertsAScheduleToNoiseAndBack() {
    JsonNode forward =
        runLine("privacy --epsilon 3 --period 20m --duration 30d --json").parseJson();
    String noise = " --json --noise-multiplier " + forward.get("noise_multiplier");
    JsonNode length = runLine("privacy --epsilon 3 --period 1h" + noise).parseJson();

    assertThat(forward.get("rounds").intValue()).isEqualTo(2160);
    assertThat(runLine("privacy --duration 30days" + noise).parseJson().get("epsilon").asDouble())
        .isCloseTo(3, within(1e-9));
    assertThat(length.get("rounds").intValue()).isEqualTo(2160);
    assertThat(length.get("duration_days").asDouble()).isEqualTo(90);
    assertThat(runLine("privacy --duration 21m" + noise).parseJson().get("rounds").intValue())
        .isEqualTo(2);
  }

  @Test
  void forecastHasNoDateIfTheFirstTaskEndsBeforeTheCap() {
    Settings settings = Settings.create(10, new Budget(3, 1e-6, 1080, 0.5), 20, Schedule.DEFAULT);

    assertThat(BudgetStatus.create(POLICY, settings, 0, Instant.EPOCH).exhaustedAt()).isNull();
  }

  @Test
  void forecastCountsWholeReleases() {
    long spent = 2088 * BUDGET.getAllowance();
    BudgetStatus status = BudgetStatus.create(POLICY, SETTINGS, spent, Instant.EPOCH);

    assertThat(status.remainingReleases()).isEqualTo(72);
    assertThat(status.exhaustedAt()).isEqualTo(Instant.EPOCH.plus(Duration.ofDays(1)));
    assertThat(status.policyConflict()).isNull();
    assertThat(
            BudgetStatus.create(POLICY, SETTINGS, 2 * spent, Instant.EPOCH)
                .describeForecast(POLICY))
        .contains("exhausted");
    SitePolicy stricter = new SitePolicy(new Budget(1, 1e-6, 2160), 20);
    assertThat(BudgetStatus.create(stricter, SETTINGS, 0, Instant.EPOCH).policyConflict())
        .contains("declines");
  }

  /** Floors range from 20, with h = 18, to 30, with h = 27. */
  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1.0588235294", "10, 1.8", "19, 18", "44, 27"})
  void collusionUsesTheLeastFavorableFloor(int colluderCount, double rhoFactor) {
    var report =
        new PrivacyReport(
            federation.loadOperator().getRoster(),
            POLICY,
            Optional.empty(),
            /* hasOwnTrainer= */ false);
    double expected = Accountant.computeEpsilon(rhoFactor * Accountant.computeRho(3, 1e-6), 1e-6);

    assertThat(report.computeEpsilonWithColluders(colluderCount)).isCloseTo(expected, within(1e-6));
  }

  @Test
  void reportFitsOnePageBeforeTheSiteHasRun() {
    String page = runLine("privacy report /nodes/region-0-site-0").out();

    assertThat(page).contains("no ledger", "| 3 | 6.5", "2 of the other", "2160 rounds", "34.6 GB");
    assertThat(page).contains("one party has had the keys of 3 or more key holders");
    assertThat(page.lines()).hasSizeLessThan(67);
  }

  @Test
  void versionsAreFormattedAsRanges() {
    assertThat(AuditSummary.formatRanges(List.of(1, 2, 3, 5, 7, 8))).isEqualTo("1-3, 5, 7-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          privacy --epsilon 3 --duration 30              | with a unit
          privacy --epsilon 3 --duration 1d --period 0s  | --period must be
          privacy --epsilon 3 --duration 1d --rounds 5   | at most one of
          privacy --epsilon 0.1 --noise-multiplier 1     | one round
          privacy report /operator                       | a site's directory
          ledger /nodes/region-0-site-0                  | lost its ledger
          ledger /nodes/region-0-site-0 --csv --json     | at most one of
          AUDIT --root-key abc                           | 64 hexadecimal
          """)
  void badInputGivesStatus2(String line, String expectedMessage) {
    CommandResult result = runLine(line);

    assertThat(result.err()).contains(expectedMessage).hasLineCount(1);
    assertThat(result.status()).isEqualTo(2);
  }

  @Test
  void auditRefusesARosterThatTheRootDidNotSign() {
    assertThat(runLine("AUDIT --root-key " + "AB".repeat(32)).err()).contains("not signed");
  }
}
