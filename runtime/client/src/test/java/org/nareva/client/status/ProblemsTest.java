package org.nareva.client.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.client.NodeStatuses;
import org.nareva.client.ProbeFailure;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaStatus;

@SuppressWarnings("NullAway.Init")
class ProblemsTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");
  private static final Duration PERIOD = Duration.ofMinutes(20);
  private static final Budget BUDGET = new Budget(8, 1e-6, 100);
  private static Roster roster;

  private final ReplicaStatus.Builder national =
      ReplicaStatus.newBuilder().setLeader(true).setReady(true);
  private final ReplicaStatus.Builder region =
      ReplicaStatus.newBuilder().setLeader(true).setReady(true);

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    Settings settings = Settings.create(10, BUDGET, 8, Schedule.DEFAULT);
    roster =
        Provisioner.create(FederationFile.createLocal(settings, List.of(12), 1, 1), directory)
            .loadOperator()
            .getRoster();
  }

  @BeforeEach
  void includeEverySiteInRound36() {
    national.getViewBuilder().setRound(36);
    national
        .getDetailsBuilder()
        .setOpenedAtMillis(NOW.toEpochMilli())
        .setRoundIntervalMillis(PERIOD.toMillis());
    region.setConnectedChildren(12);
    for (Member site : roster.getSites()) {
      region.getDetailsBuilder().putSiteContactsBuilderIfAbsent(site.id()).setConnected(true);
      national
          .getDetailsBuilder()
          .putSiteHistoriesBuilderIfAbsent(site.id())
          .setIncludedRound(36)
          .setTotalSpent(36 * BUDGET.getAllowance());
    }
  }

  @Test
  void forecastsTheEndFromTheBudgetsThatARoundNeeds() {
    national
        .getDetailsBuilder()
        .putSiteHistoriesBuilderIfAbsent("region-0-site-0")
        .setTotalSpent(90 * BUDGET.getAllowance());

    assertThat(createStatus().problems()).isEmpty();
    assertThat(createStatus().timeline())
        .isEqualTo(
            new Timeline(
                null,
                NOW,
                NOW.plus(PERIOD),
                NOW.plus(PERIOD.multipliedBy(10)),
                NOW.plus(PERIOD.multipliedBy(64))));
    national.setPaused(true);
    assertThat(createStatus().timeline()).isEqualTo(new Timeline(null, NOW, null, null, null));
  }

  @Test
  void forecastsTheEndOfTheFirstTasksShare(@TempDir Path directory) {
    Settings settings = Settings.create(10, new Budget(8, 1e-6, 50, 0.5), 8, Schedule.DEFAULT);
    Roster halfShareRoster =
        Provisioner.create(FederationFile.createLocal(settings, List.of(12), 1, 1), directory)
            .loadOperator()
            .getRoster();

    Timeline timeline = createStatus(halfShareRoster).timeline();

    assertThat(timeline.trainingEndsAt()).isEqualTo(NOW.plus(PERIOD.multipliedBy(50 - 36)));
    assertThat(timeline.budgetEndsAt()).isEqualTo(timeline.trainingEndsAt());
  }

  @Test
  void namesADownRegionFirstAndDoesNotBlameItsSites() {
    FederationStatus status = createStatus("keyholder-3", "region-0-replica-0");

    assertThat(status.problems())
        .map(Problem::summary)
        .containsExactly(
            "No round can run: no region can store a version.",
            "No leader answers in 1 region: region-0.",
            "No answer from 1 key holder: keyholder-3.");
    assertThat(status.sites()).map(SiteStatus::state).containsOnly(SiteStatus.State.UNKNOWN);
  }

  @Test
  void namesOfflineSitesWithTheirTrueTimes() {
    region.setConnectedChildren(7);
    for (int index = 7; index < 11; index++) {
      region
          .getDetailsBuilder()
          .putSiteContactsBuilderIfAbsent("region-0-site-" + index)
          .setConnected(false)
          .setAgeMillis(60_000);
    }
    region.getDetailsBuilder().removeSiteContacts("region-0-site-11");
    national.getDetailsBuilder().removeSiteHistories("region-0-site-11");

    FederationStatus status = createStatus();

    assertThat(status.problems().getFirst().summary())
        .isEqualTo("Fewer than 8 sites are online in 1 region: region-0.");
    assertThat(status.problems().getLast().summary())
        .startsWith("No contact with 5 sites: region-0-site-7, ");
    assertThat(status.sites().getFirst().lastContactAt()).isEqualTo(NOW.minusSeconds(60));
    assertThat(status.sites().getFirst().lastIncludedRound()).isEqualTo(36);
    assertThat(status.sites().get(4))
        .isEqualTo(
            new SiteStatus(
                "region-0-site-11",
                "region-0",
                SiteStatus.State.OFFLINE,
                null,
                null,
                null,
                false,
                0.0,
                false,
                100L,
                null,
                null,
                null));
  }

  @Test
  void connectedSiteIsAProblemOnlyWhileItsRoundsLeaveItOut() {
    region
        .addRecentRoundsBuilder()
        .setRound(35)
        .putRefusedChildren(
            "region-0-site-2", RefusedException.createRefusal(Reason.SPEND_IN_DOUBT, "x"));
    assertThat(createStatus().problems())
        .map(Problem::summary)
        .containsExactly("The last round left out 1 connected site: region-0-site-2.");

    region.addRecentRoundsBuilder().setRound(36);

    assertThat(createStatus().problems()).isEmpty();
    assertThat(createStatus().sites().get(2).lastRefusal()).hasToString("spend in doubt (x)");
  }

  @Test
  void backoffDelaysOnlyTheNextRound() {
    national.getDetailsBuilder().setNextIntervalMillis(4 * PERIOD.toMillis());

    assertThat(createStatus().timeline().nextRoundAt()).isEqualTo(NOW.plus(PERIOD.multipliedBy(4)));
    assertThat(createStatus().timeline().trainingEndsAt())
        .isEqualTo(NOW.plus(PERIOD.multipliedBy(67)));
  }

  @Test
  void lastRoundIsTheEndOfTraining() {
    for (Member site : roster.getSites()) {
      national
          .getDetailsBuilder()
          .putSiteHistoriesBuilderIfAbsent(site.id())
          .setTotalSpent(BUDGET.getCap());
    }

    assertThat(createStatus().timeline().trainingEndsAt()).isEqualTo(NOW);
  }

  @Test
  void regionalFailoverRaisesNoAlarmAboutSites() {
    region.setConnectedChildren(0);
    for (Member site : roster.getSites()) {
      region
          .getDetailsBuilder()
          .putSiteContactsBuilderIfAbsent(site.id())
          .setConnected(false)
          .setReconnecting(true);
    }

    assertThat(createStatus().problems())
        .map(Problem::severity)
        .containsExactly(Problem.Severity.INFO);
  }

  @Test
  void siteReportsItsOwnCapButCannotLowerItsSpend() {
    Double expectedEpsilon = createStatus().sites().getFirst().epsilonSpent();
    region
        .getDetailsBuilder()
        .putSiteContactsBuilderIfAbsent("region-0-site-0")
        .getBudgetBuilder()
        .setTotalSpent(1);
    region
        .addRecentRoundsBuilder()
        .putRefusedChildren(
            "region-0-site-0", RefusedException.createRefusal(Reason.BUDGET_EXHAUSTED, ""));

    assertThat(createStatus().sites().getFirst().remainingReleases()).isZero();
    assertThat(createStatus().sites().getFirst().epsilonSpent()).isEqualTo(expectedEpsilon);
    assertThat(createStatus().problems())
        .map(Problem::summary)
        .containsExactly("The privacy budget is spent at 1 site: region-0-site-0.");
  }

  @ParameterizedTest
  @CsvSource({"1e-9, 1e-9", "1e-3, 1e-6", "0, 1e-6", "-1, 1e-6", "NaN, 1e-6"})
  void epsilonUsesTheSmallerOfTheSitesAndTheRostersDelta(double siteDelta, double expectedDelta) {
    region
        .getDetailsBuilder()
        .putSiteContactsBuilderIfAbsent("region-0-site-0")
        .getBudgetBuilder()
        .setDelta(siteDelta);

    assertThat(createStatus().sites().getFirst().epsilonSpent())
        .isEqualTo(Accountant.computeEpsilonForUnits(36 * BUDGET.getAllowance(), expectedDelta));
  }

  @Test
  void lostRoundsCountUntilTheSiteReportsASpendWithoutDoubt() {
    long maxTotal = 40 * BUDGET.getAllowance();
    national
        .getDetailsBuilder()
        .putSiteHistoriesBuilderIfAbsent("region-0-site-0")
        .setMaxTotalSpent(maxTotal);
    assertThat(createStatus().sites().getFirst())
        .returns(Accountant.computeEpsilonForUnits(maxTotal, 1e-6), SiteStatus::epsilonSpent)
        .returns(true, SiteStatus::epsilonIsUpperBound);

    long total = 38 * BUDGET.getAllowance();
    region
        .getDetailsBuilder()
        .putSiteContactsBuilderIfAbsent("region-0-site-0")
        .getBudgetBuilder()
        .setTotalSpent(total);
    assertThat(createStatus().sites().getFirst())
        .returns(Accountant.computeEpsilonForUnits(total, 1e-6), SiteStatus::epsilonSpent)
        .returns(false, SiteStatus::epsilonIsUpperBound);
  }

  @Test
  void epsilonWithoutAReportIsUnknownWhileTheNationalStateMayBeOutdated() {
    national.setRecoveryProgress("no answer from [region-0]");
    assertThat(createStatus().sites().getFirst().epsilonSpent()).isNull();

    national.clearRecoveryProgress().setLeader(false);
    assertThat(createStatus().sites().getFirst().epsilonSpent()).isNull();
  }

  @Test
  void oldFileLossIsAProblemOnlyForTheApprovedVersionAndAfterTheRecovery() {
    assertThat(createStatus().lostVersionCount()).as("from a leader of 0.4.2").isNull();
    var loss = national.getDetailsBuilder().getFileLossBuilder().setVersionCount(3);
    assertThat(createStatus().problems()).isEmpty();
    assertThat(createStatus().lostVersionCount()).isEqualTo(3);

    loss.putApprovedVersions("", 2);
    assertThat(createStatus().problems())
        .map(Problem::severity)
        .containsExactly(Problem.Severity.CRITICAL);

    national.setRecoveryProgress("checking the files of every version");
    assertThat(createStatus().problems().toString()).doesNotContain("approved");
    assertThat(createStatus().lostVersionCount()).isNull();
  }

  @Test
  void nationalResultDecidesWhetherASealedRoundWasDelivered() {
    var refusal = RefusedException.createRefusal(Reason.ROUND_CLOSED, "x");
    region.addRecentRoundsBuilder().setRound(35).setSiteCount(12);
    national
        .addRecentRoundsBuilder()
        .setRound(35)
        .setVersion(30)
        .putRefusedChildren("region-0", refusal);
    region.addRecentRoundsBuilder().setRound(36).setSiteCount(12).setRefusal(refusal);
    national.addRecentRoundsBuilder().setRound(36).setVersion(31);

    assertThat(createStatus().groups().getLast().recentRounds())
        .map(FederationStatus.Round::describeOutcome)
        .containsExactly("refused: round closed (x)", "saved version 31 with 12 sites");
  }

  private FederationStatus createStatus(String... downIds) {
    return createStatus(roster, downIds);
  }

  private FederationStatus createStatus(Roster roster, String... downIds) {
    var replicas =
        new HashMap<>(Map.of("national-0", national.build(), "region-0-replica-0", region.build()));
    Map<String, KeyHolderStatus> holders = new HashMap<>();
    roster
        .getKeyHolders()
        .forEach(holder -> holders.put(holder.id(), KeyHolderStatus.getDefaultInstance()));
    Map<String, ProbeFailure> failures = new HashMap<>();
    for (String id : downIds) {
      replicas.remove(id);
      holders.remove(id);
      failures.put(id, new ProbeFailure(ProbeFailure.State.DOWN, ""));
    }
    return FederationStatus.create(new NodeStatuses(roster, replicas, holders, failures), NOW);
  }
}
