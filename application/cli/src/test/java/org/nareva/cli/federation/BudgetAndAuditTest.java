package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.privacy.Accountant;
import org.nareva.protocol.v1.Reason;
import org.nareva.site.ledger.Ledger;
import tools.jackson.databind.JsonNode;

/**
 * Of 9 running sites, one can pay for one round and another for two. The third round is refused.
 */
@SuppressWarnings("NullAway.Init")
class BudgetAndAuditTest {
  private static final int PLANNED_ROUNDS = 3;

  @TempDir static Path directory;
  private static InProcessFederation federation;

  @BeforeAll
  static void trainUntilTheBudgetEnds() throws Exception {
    federation = new InProcessFederation(directory, List.of(9), 1, PLANNED_ROUNDS);
    for (int roundCount = 1; roundCount <= 2; roundCount++) {
      double rho = Accountant.computeRho(8, 1e-6) * (roundCount + 0.01) / PLANNED_ROUNDS;
      Files.writeString(
          getSiteFile(roundCount).resolveSibling("policy.toml"),
          "epsilon = %s\ndelta = 1e-6\nplanned_rounds = %d\nmin_sites = 8"
              .formatted(Accountant.computeEpsilon(rho, 1e-6), roundCount));
    }
    federation.startNodes();
    federation.resumeTraining();
    assertThat(federation.awaitResult(3).getRefusal().getReason())
        .isEqualTo(Reason.BUDGET_EXHAUSTED);
  }

  @AfterAll
  static void stopNodes() {
    federation.close();
  }

  private static Path getSiteFile(int index) {
    return federation.directory.getNodeFile("region-0-site-" + index);
  }

  private static CommandResult runAudit(String stateName, Object... arguments) {
    return AuditRunner.runAudit(
        federation, federation.getHttpUri("region-0-replica-0"), stateName, arguments);
  }

  @Test
  void statusSaysThatTrainingHasFinished() {
    assertThat(runCommand("status", federation.directory.path()).out())
        .contains("Training has finished: too few sites have privacy budget left.");
  }

  @Test
  void auditAgreesWithTheLedger() {
    assertThat(runAudit("a.json", "--site=region-0-site-0").out())
        .contains("versions 0 to 2 are verified, 3 of them", "included in versions 1-2");

    JsonNode audit = runAudit("a.json", "--site=region-0-site-1", "--json").parseJson();
    JsonNode ledger = runCommand("ledger", getSiteFile(1), "--json").parseJson();

    assertThat(audit.at("/new_version_count").intValue()).isZero();
    assertThat(audit.at("/site/versions")).hasToString("[1]");
    assertThat(audit.at("/site/in_latest_version").booleanValue()).isFalse();
    assertThat(audit.at("/site/epsilon_spent").doubleValue())
        .isEqualTo(ledger.at("/budget/epsilon_spent").doubleValue())
        .isCloseTo(ledger.at("/budget/epsilon_cap").doubleValue(), within(0.1));
    assertThat(ledger.at("/budget/remaining_releases").longValue()).isZero();
    assertThat(runAudit("a.json", "--site=absent").status()).isEqualTo(2);
  }

  @Test
  void auditAcceptsTheUrlThatUpPrints() {
    var url = federation.getHttpUri("national-0").resolve("/v1/models/latest");

    assertThat(AuditRunner.runAudit(federation, url, "url.json", "--site=region-0-site-1").out())
        .contains("included in version 1,");
    assertThat(runAudit("url.json", "--url=127.0.0.1:7402").err()).contains("http://HOST:PORT");
  }

  @Test
  void violationHasItsOwnStatusAndNamesTheCause() {
    CommandResult result = runAudit("b.json", "--max-epsilon=5", "--json");

    assertThat(result.status()).isEqualTo(3);
    assertThat(result.err()).contains("version 2 fails the SPEND check", "exceeds the cap");
    assertThat(result.parseJson().get("rule").asString()).isEqualTo("SPEND");
  }

  @Test
  void ledgerShowsAndExportsReleasesOfARunningSite() {
    assertThat(runCommand("ledger", getSiteFile(0)).out()).contains("of 8 at delta", ": 1 release");
    assertThat(runCommand("ledger", getSiteFile(2)).out()).contains("exhausted");
    assertThat(runCommand("ledger", getSiteFile(0), "--csv").out().lines())
        .satisfiesExactly(
            line -> assertThat(line).startsWith("site,round,recorded_at,"),
            line -> assertThat(line).startsWith("region-0-site-0,1,").contains(",drawn,"),
            line -> assertThat(line).startsWith("region-0-site-0,2,"));
  }

  @Test
  void reportRefusesTheLedgerOfAnotherSite() throws IOException {
    Path site = copySite(0, "other-ledger", getSiteFile(1).resolveSibling("data"));

    assertThat(runCommand("privacy", "report", site).err())
        .contains("belongs to site region-0-site-1");
  }

  /** Returns a second node file for a site, which names {@code dataDirectory}. */
  private static Path copySite(int index, String name, Path dataDirectory) throws IOException {
    return Files.writeString(
        getSiteFile(index).resolveSibling(name + ".toml"),
        "data_directory = '" + dataDirectory + "'\n" + Files.readString(getSiteFile(index)));
  }

  @Test
  void reportEstimatesTheRealUploadSize() throws Exception {
    String page = runCommand("privacy", "report", getSiteFile(0)).out();
    Path dataDirectory = federation.directory.loadNode("region-0-site-0").getDataDirectory();
    double actualSize =
        Ledger.readEntries(dataDirectory).getFirst().getHeader().getPayload().getSize() / 1e6;

    assertThat(page).contains("**Epsilon 8 at delta 0.000001**", "Spent: epsilon 6.");
    assertThat(Double.parseDouble(page.replaceFirst("(?s).*one round \\| (\\S+) MB up.*", "$1")))
        .isBetween(actualSize, 1.1 * actualSize);
  }
}
