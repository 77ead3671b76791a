package org.nareva.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.doctor.Diagnosis;
import org.nareva.cli.doctor.KeyProvenance;
import org.nareva.cli.doctor.LocalChecks;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Provisioner;
import org.nareva.config.SitePolicy;
import org.nareva.config.TaskRule;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Signed;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerContents;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.ReleaseTerms;
import org.nareva.site.ledger.SpendDoubt;

/** A site has spent epsilon 3 under the patient unit, and has since tightened its whole policy. */
@SuppressWarnings("NullAway.Init")
class PrivacyReportTest {
  private static final long SPENT = new Budget(3, 1e-6, 1).getCap();
  private static final SitePolicy POLICY =
      new SitePolicy(
          new Budget(1, 1e-6, 1),
          12,
          Duration.ofSeconds(30),
          PrivacyUnit.HOSPITAL,
          /* trustsTrainerClipping= */ false);

  private static NodeConfig site;

  private final List<LedgerEntry> entries = new ArrayList<>();
  private final Map<Long, ReleaseTerms> termsByRound = new HashMap<>();
  private final List<SpendDoubt> doubts = new ArrayList<>();

  @BeforeAll
  static void createFederation(@TempDir Path directory) throws IOException {
    String text =
        """
        name = "test"
        privacy = { planned_rounds = 2160, unit = "patient", min_sites = 8 }
        model = { dimension = 1000, optimizer = "averaging", server_rate = 0.01 }
        regions = [{ id = "north", sites = 12 }]
        """;
    var federation = FederationFile.load(Files.writeString(directory.resolve("f.toml"), text));
    site = Provisioner.create(federation, directory.resolve("nodes")).loadNode("north-site-0");
  }

  @Test
  void loweredCapDoesNotLowerTheGuarantee() {
    addRelease(new ReleaseTerms(9, false, false));

    assertThat(renderPage())
        .contains(
            "**Epsilon 3 at",
            "| Epsilon | 3 | 6.5",
            "total of 9 or more",
            "reveals nothing of the records")
        .doesNotContain("own trainer");
  }

  @Test
  void collusionUsesTheFloorOfAnEarlierRoster() {
    addRelease(new ReleaseTerms(30, false, false));

    assertThat(createReport(POLICY).computeEpsilonWithColluders(29))
        .isCloseTo(Accountant.computeEpsilonForUnits(27 * SPENT, 1e-6), within(1e-6));
  }

  @Test
  void caveatsOfAPublishedReleaseRemain() {
    addRelease(new ReleaseTerms(8, true, true));

    assertThat(renderPage())
        .contains("own trainer", "within a factor of 4")
        .doesNotContain("reveals nothing");
  }

  @Test
  void assumedSpendHasThePatientUnitAndEveryCaveat() {
    entries.add(
        LedgerEntry.createAssumed(site.getSelf().id(), 0, new SpendDoubt(1, 1, SPENT, "", null)));

    assertThat(renderPage())
        .contains("**each patient**", "own trainer", "within a factor of 4", "total of 8 or more");
  }

  @Test
  void openDoubtCountsAtItsMaximum() {
    doubts.add(new SpendDoubt(1, 1, SPENT, "", null));

    assertThat(renderPage())
        .contains("**Epsilon 3 at", "**each patient**", "Spent: in doubt: up to epsilon 3,");
  }

  @Test
  void budgetThatOnlyOtherTasksCanSpendIsNotExhausted() {
    addRelease(new ReleaseTerms(8, false, false));
    var budget = new Budget(3.0001, 1e-6, 1);
    List<TaskRule> rules = List.of(new TaskRule("query-*", 0.01, null, null, null));

    assertThat(renderPage(new SitePolicy(budget, 8, null, PrivacyUnit.PATIENT, false, rules)))
        .contains("other tasks in policy.toml can spend it", "Only the cap limits their number")
        .contains("Estimate for task `main`", "Each other task adds")
        .doesNotContain("declines every round");
    assertThat(renderPage(new SitePolicy(budget, 8, null, PrivacyUnit.PATIENT, false)))
        .contains("the budget is exhausted, and the site declines every round");
  }

  @Test
  void doctorFailsACorruptLedger() throws IOException {
    Path file = Files.createDirectories(site.getDataDirectory()).resolve(Ledger.FILE_NAME);
    Files.writeString(file, "truncated");
    List<Diagnosis> diagnoses = new ArrayList<>();

    LocalChecks.runChecks(site, Instant.now(), diagnoses::add);

    assertThat(diagnoses)
        .anyMatch(
            each ->
                each.level() == Diagnosis.Level.FAIL && each.detail().contains(file.toString()));
  }

  private void addRelease(ReleaseTerms terms) {
    Header header =
        Header.newBuilder()
            .setRound(1)
            .setCost(SPENT)
            .setTotalSpent(SPENT)
            .setPatientUnit(true)
            .build();
    entries.add(
        new LedgerEntry(
            LedgerEntry.Origin.DRAWN,
            Signed.newBuilder().setBody(header.toByteString()).build(),
            "",
            null));
    termsByRound.put(1L, terms);
  }

  private PrivacyReport createReport(SitePolicy policy) {
    var contents =
        new LedgerContents(site.getSelf().id(), entries, termsByRound, List.of(), doubts, "", 0);
    return new PrivacyReport(
        site.getRoster(),
        policy,
        Optional.of(new LedgerSnapshot(contents, 1e-6)),
        /* hasOwnTrainer= */ false);
  }

  private String renderPage() {
    return renderPage(POLICY);
  }

  private String renderPage(SitePolicy policy) {
    return createReport(policy).renderPage(site.getSelf(), new KeyProvenance(site), Instant.EPOCH);
  }
}
