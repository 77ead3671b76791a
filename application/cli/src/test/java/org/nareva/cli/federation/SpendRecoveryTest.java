package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.DIMENSION;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;
import static org.nareva.cli.federation.InProcessFederation.copyDirectory;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.client.NodeProber;
import org.nareva.client.NodeStatuses;
import org.nareva.client.RosterWatcher;
import org.nareva.client.status.FederationStatus;
import org.nareva.client.status.SiteStatus;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.Provisioner;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.keyholder.checkpoint.CheckpointFile;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SiteContact;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerState;
import org.nareva.storage.DurableFiles;

/** Each site's ledger must equal the cost of the releases that it drew, whatever data is lost. */
@SuppressWarnings("NullAway.Init")
class SpendRecoveryTest {
  private static final String NATIONAL_ID = "national-0";
  private static final String REPLICA_ID = "region-0-replica-0";
  private static final int LARGE_ROUND_COUNT = 1000;

  /** Does not wait for a region that is down. */
  private static final Schedule OUTAGE_SCHEDULE =
      new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, null, null, 0, true);

  @TempDir Path directory;
  private InProcessFederation federation;
  private Path rosterFile;

  /** The sites of region 0. */
  private List<String> siteIds;

  /** The sites and the replica of region 0. */
  private List<String> regionNodeIds;

  @AfterEach
  void auditAndStopNodes() {
    try (var _ = federation) {
      CommandResult audit =
          AuditRunner.runAudit(federation, federation.getHttpUri(NATIONAL_ID), "audit.json");
      assertThat(audit.status()).as("%s", audit).isZero();
    }
  }

  @Test
  void exhaustedBudgetSurvivesLossOfSitesAndRegion() throws Exception {
    provisionFederation(List.of(8), 2, TIMEOUT);
    federation.startNodes();
    federation.resumeTraining();
    assertThat(federation.awaitResult(3).getRefusal().getReason())
        .isEqualTo(Reason.BUDGET_EXHAUSTED);

    replaceData(regionNodeIds, "absent");
    federation.resumeTraining();

    for (String id : siteIds) {
      waitUntil(() -> readLedger(id).totalSpent() > 0);
      assertThat(readLedger(id).getLastRound()).isEqualTo(2);
      assertExactSpend(id);
      assertThat(runSuccessfully("ledger", getNode(id))).contains("exhausted");
    }
    assertThat(federation.releases).containsOnlyKeys(1L, 2L);
  }

  @Test
  void releaseInNoVersionIsCountedAndNotDrawnAgain() throws Exception {
    provisionFederation(List.of(9), 2, TIMEOUT);
    List<String> runningIds = siteIds.subList(1, siteIds.size());
    federation.startNodes(siteIds.getFirst());
    federation.resumeTraining();
    try (var site = new ScriptedSite(federation, siteIds.getFirst())) {
      site.joinRound(1); // The region waits for this site, so it sends no summary.
      for (String id : runningIds) {
        waitUntil(
            () ->
                Optional.ofNullable(readLedger(id).lastEntry())
                    .map(LedgerEntry::receipt)
                    .isPresent());
      }
    }

    replaceData(Stream.concat(runningIds.stream(), Stream.of(REPLICA_ID)).toList(), "absent");

    assertThat(federation.awaitResult(1).hasRefusal()).isTrue();
    assertThat(federation.payments)
        .filteredOn(payment -> payment.round() == 1)
        .hasSize(8)
        .doesNotHaveDuplicates();
    federation.startNode(siteIds.getFirst());
    assertThat(federation.awaitResult(3).getRefusal().getReason())
        .isEqualTo(Reason.BUDGET_EXHAUSTED);
    for (String id : siteIds) {
      assertExactSpend(id);
    }
  }

  @Test
  void oldBackupsOfSitesAndRegionGiveExactSpendAndOfflineSiteLosesNothing() throws Exception {
    provisionFederation(List.of(9), LARGE_ROUND_COUNT, Duration.ofSeconds(2));
    federation.startNodes();
    trainAndPause(siteIds);
    backUpData(regionNodeIds, "backup");
    federation.stopNode(siteIds.getFirst());
    trainAndPause(siteIds.subList(1, siteIds.size()));
    federation.startNode(siteIds.getFirst());

    replaceData(regionNodeIds, "backup");
    trainAndPause(siteIds);

    for (String id : siteIds) {
      assertExactSpend(id);
    }
  }

  @Test
  void roundsThatEveryTierLostAreChargedOnceTheOperatorAccepts() throws Exception {
    provisionFederation(List.of(8, 8), LARGE_ROUND_COUNT, TIMEOUT);
    List<String> otherIds = List.of("region-1-site-0");
    federation.startNodes();
    trainAndPause(siteIds);
    backUpData(List.of(NATIONAL_ID), "backup");
    trainAndPause(siteIds);
    clearHolderHeaders();

    replaceData(
        Stream.of(regionNodeIds, otherIds, List.of(NATIONAL_ID)).flatMap(List::stream).toList(),
        "backup");
    // The recovery restores the pause, so training resumes only after it.
    resolveDoubts(siteIds, "--accept-max-spend");
    trainAndPause(siteIds);

    // Every forgotten round had a release, so the upper bound is also the true spend.
    for (String id : siteIds) {
      assertExactSpend(id);
    }
    assertExactSpend(otherIds.getFirst());
    Path node = getNode(siteIds.getFirst());
    assertThat(runSuccessfully("ledger", node)).contains("of the rho spent is assumed");
    assertThat(runSuccessfully("ledger", node, "--csv")).contains(",assumed,");
    assertThat(runSuccessfully("privacy", "report", node)).contains("of the rho spent is assumed");
    assertThat(runSuccessfully("ledger", getNode(otherIds.getFirst()))).doesNotContain("assumed");
  }

  /** The later rounds are in no aggregator's data, and the key holders have restarted. */
  @Test
  void unmaskedReleasesSurviveTheRollbackOfEverySiteAndAggregator() throws Exception {
    provisionFederation(List.of(8), LARGE_ROUND_COUNT, TIMEOUT);
    List<String> ids = Stream.concat(regionNodeIds.stream(), Stream.of(NATIONAL_ID)).toList();
    federation.startNodes();
    trainAndPause(siteIds);
    backUpData(ids, "backup");
    trainAndPause(siteIds);
    long expectedTotal = readLedger(siteIds.getFirst()).totalSpent();
    stopNodes(federation.roster.getKeyHolders().stream().map(Member::id).toList());
    federation.startKeyHolders();

    replaceData(ids, "backup");

    for (String id : siteIds) {
      waitUntil(() -> readLedger(id).totalSpent() == expectedTotal);
      assertExactSpend(id);
    }
  }

  @Test
  void manifestsOfFormat1GiveExactSpendWithoutLedgerAndRegion() throws Exception {
    Format1Fixture fixture = Format1Fixture.extract(directory.resolve("fixture"));
    federation = new InProcessFederation(fixture.getDirectory());
    List<String> wipedIds = List.of("south-site-0", "north-site-0");
    long spend = readLedger(wipedIds.getFirst()).totalSpent();
    for (Member member : federation.roster.getMembers()) {
      if (wipedIds.contains(member.id()) || member.id().startsWith("south-replica")) {
        DurableFiles.deleteRecursively(getData(member.id()));
      }
    }

    federation.startNodes();

    for (Member site : federation.roster.getSites()) {
      Path data = getData(site.id());
      waitUntil(() -> Ledger.readContents(data).reconciledAt() != null);
      assertThat(readLedger(site.id()).totalSpent()).isEqualTo(spend);
      assertThat(Ledger.readContents(data).doubts()).as(site.id()).isEmpty();
    }
  }

  @Test
  void nationalRestartInMidRoundCostsAnOfflineRegionNothing() throws Exception {
    provisionFederation(List.of(8, 8, 2), LARGE_ROUND_COUNT, OUTAGE_SCHEDULE);
    federation.startNodes();
    trainAndPause(siteIds);
    stopNodes(regionNodeIds);
    int roundCount = federation.releases.size();
    federation.isMethodBlocked = "RecordHeaders"::equals; // Keeps the round unsealed.
    federation.resumeTraining();
    waitUntil(() -> federation.releases.size() > roundCount);

    federation.stopNode(NATIONAL_ID);
    federation.isMethodBlocked = _ -> false;
    federation.startNode(NATIONAL_ID);
    trainAndPause(List.of("region-1-site-0"));
    startNodes(regionNodeIds);
    trainAndPause(siteIds);

    for (String id : siteIds) {
      assertExactSpend(id);
    }
  }

  @Test
  void nationalRestoreDuringRegionalOutageCostsConfirmedLedgersNothing() throws Exception {
    provisionFederation(List.of(8, 8, 2), LARGE_ROUND_COUNT, OUTAGE_SCHEDULE);
    federation.startNodes();
    trainAndPause(siteIds);
    backUpData(List.of(NATIONAL_ID), "backup");
    trainAndPause(siteIds);
    stopNodes(regionNodeIds);
    trainAndPause(List.of("region-1-site-0"));

    replaceData(List.of(NATIONAL_ID), "backup");
    startNodes(regionNodeIds);
    assertStatusShowsMaxSpend(siteIds.getFirst());
    resolveDoubts(siteIds, "--confirm-current");
    trainAndPause(siteIds);

    for (String id : siteIds) {
      assertExactSpend(id);
    }
    Path node = getNode(siteIds.getFirst());
    assertThat(runSuccessfully("ledger", node, "--json")).contains("\"confirmed\"");
    assertThat(runSuccessfully("privacy", "report", node)).contains("operator confirmed");
  }

  @Test
  void sitesMoveWithTheirSpendWhileTheOldRegionIsDown() throws Exception {
    provisionFederation(List.of(8, 8), LARGE_ROUND_COUNT, TIMEOUT);
    String runningId = siteIds.get(0);
    String wipedId = siteIds.get(1);
    String reenrolledId = siteIds.get(2);
    List<String> movedIds = siteIds.subList(0, 3);
    federation.startNodes();
    trainAndPause(siteIds);
    stopNodes(regionNodeIds.subList(1, regionNodeIds.size()));
    DurableFiles.deleteRecursively(getData(wipedId));
    Path request = recreateSite(reenrolledId);

    publishRoster(
        "--remove-region=region-0", "--move", runningId + "=region-1", wipedId + "=region-1");
    publishRoster("--add", request);
    for (String id : movedIds) {
      runSuccessfully("enrol", "install", getNode(id), rosterFile);
    }
    federation.startNode(wipedId);
    federation.startNode(reenrolledId);
    resolveDoubts(List.of(reenrolledId), "--accept-max-spend");
    try (var _ = RosterWatcher.start(federation.getStartedConfig(runningId))) {
      trainAndPause(movedIds);
    }

    for (String id : movedIds) {
      assertExactSpend(id);
    }
  }

  /** No round includes a region of 2 sites, and the new region has no record of earlier rounds. */
  @Test
  void intactLedgerAssumesNothingWhenSiteMovesAfterNationalRestore() throws Exception {
    provisionFederation(List.of(8, 2), LARGE_ROUND_COUNT, TIMEOUT);
    String movedId = "region-1-site-0";
    federation.startNodes();
    trainAndPause(siteIds);
    long lastRound = federation.awaitRoundEnd(1).getView().getRound();
    waitUntil(() -> readLedger(movedId).getCoveredRound() == lastRound);
    replaceData(List.of(NATIONAL_ID), "absent");

    publishRoster("--move", movedId + "=region-0");
    federation.stopNode(movedId);
    runSuccessfully("enrol", "install", getNode(movedId), rosterFile);
    federation.startNode(movedId);
    trainAndPause(List.of(movedId));

    assertExactSpend(movedId);
  }

  /** Training stays paused, so neither empty tier has a round when the sites recover. */
  @Test
  void assumedSpendCoversTheHigherAllowanceOfALostRoster() throws Exception {
    provisionFederation(List.of(8, 8), LARGE_ROUND_COUNT, TIMEOUT);
    federation.startNodes();
    trainAndPause(siteIds);
    installBudget(8, 10 * LARGE_ROUND_COUNT);
    clearHolderHeaders();

    replaceData(Stream.concat(regionNodeIds.stream(), Stream.of(NATIONAL_ID)).toList(), "absent");
    resolveDoubts(siteIds, "--accept-max-spend");

    for (String id : siteIds) {
      assertExactSpend(id);
    }
  }

  /** No version has the first roster, and the auditor is given only the second. */
  @Test
  void auditAcceptsTotalsAboveALoweredEpsilon() throws Exception {
    provisionFederation(List.of(8), 3, TIMEOUT);
    federation.startNodes();
    installBudget(2, 1);

    trainAndPause(siteIds);
    trainAndPause(siteIds);

    assertThat(federation.directory.getRosterFile()).hasSameBinaryContentAs(rosterFile);
    assertThat(readLedger(siteIds.getFirst()).totalSpent())
        .isGreaterThan(new Budget(2, 1e-6, 1).getCap());
  }

  @Test
  void returningSiteAssumesItsSpendAfterEveryRosterThatListedItIsLost() throws Exception {
    provisionFederation(List.of(9, 8), LARGE_ROUND_COUNT, TIMEOUT);
    String returningId = siteIds.getFirst();
    federation.startNodes();
    trainAndPause(siteIds);
    federation.stopNode(returningId);
    publishRoster("--remove", returningId);
    runSuccessfully("enrol", "install", getNode(NATIONAL_ID), rosterFile);
    replaceData(List.of(NATIONAL_ID, siteIds.getLast()), "absent");
    waitUntil(() -> readLedger(siteIds.getLast()).totalSpent() > 0);

    publishRoster("--add", recreateSite(returningId));
    runSuccessfully("enrol", "install", getNode(returningId), rosterFile);
    federation.startNode(returningId);
    resolveDoubts(List.of(returningId), "--accept-max-spend");
    trainAndPause(List.of(returningId));

    assertExactSpend(returningId);
  }

  private void assertStatusShowsMaxSpend(String id) throws Exception {
    waitUntil(() -> readLedger(id).getOpenDoubt() != null);
    try (var prober = new NodeProber(federation.directory.loadOperator(), 1 << 20)) {
      NodeStatuses replies =
          waitUntil(
              () -> prober.probeNodes(TIMEOUT),
              each ->
                  each.getNewest(Roster.NATIONAL_GROUP).hasDetails()
                      && each.getNewest("region-0")
                          .getDetails()
                          .getSiteContactsOrDefault(id, SiteContact.getDefaultInstance())
                          .hasBudget());
      double expectedEpsilon =
          Accountant.computeEpsilonForUnits(
              readLedger(id).getMaxTotal(), federation.roster.getSettings().budget().delta());

      assertThat(FederationStatus.create(replies, Instant.now()).sites())
          .filteredOn(site -> site.id().equals(id))
          .map(SiteStatus::epsilonSpent)
          .containsExactly(expectedEpsilon);
    }
  }

  /** Leaves the key holders without the releases so far, as if none had been unmasked. */
  private void clearHolderHeaders() throws Exception {
    for (Member holder : federation.roster.getKeyHolders()) {
      federation.stopNode(holder.id());
      new CheckpointFile(getData(holder.id())).putAll(Map.of("section/headers", ByteString.EMPTY));
      federation.startNode(holder.id());
    }
  }

  private void resolveDoubts(List<String> ids, String option) throws Exception {
    for (String id : ids) {
      waitUntil(() -> readLedger(id).getOpenDoubt() != null);
      assertThat(runSuccessfully("ledger", getNode(id))).contains("is in doubt", option);
      assertThat(runSuccessfully("ledger", getNode(id), option)).doesNotContain("is in doubt");
    }
  }

  /** Replaces the site's directory with a new one for region 1, and returns its request file. */
  private Path recreateSite(String id) throws IOException {
    DurableFiles.deleteRecursively(getNode(id));
    runSuccessfully(
        "enrol",
        "request",
        getNode(id),
        List.of("--id", id, "--role=site", "--region=region-1", "--synthetic-index=0"),
        "--root-public-key",
        Hashes.toHex(RootKey.load(federation.directory.getRootKeyFile()).getPublicKey()));
    return getNode(id).resolve(id + ".request");
  }

  private void provisionFederation(
      List<Integer> regionSizes, int plannedRounds, Duration siteTimeout) {
    var schedule = new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, TIMEOUT, siteTimeout, 0, true);
    provisionFederation(regionSizes, plannedRounds, schedule);
  }

  private void provisionFederation(
      List<Integer> regionSizes, int plannedRounds, Schedule schedule) {
    Settings settings = Settings.create(DIMENSION, new Budget(8, 1e-6, plannedRounds), 8, schedule);
    federation =
        new InProcessFederation(
            Provisioner.create(
                FederationFile.createLocal(settings, regionSizes, 1, 1),
                directory.resolve("federation")));
    rosterFile = federation.directory.getRosterFile();
    siteIds = federation.roster.getSites("region-0").stream().map(Member::id).toList();
    regionNodeIds = Stream.concat(siteIds.stream(), Stream.of(REPLICA_ID)).toList();
  }

  /** Trains until each of the sites has a new receipt, and returns between rounds. */
  private void trainAndPause(List<String> ids) throws Exception {
    long lastRound = federation.releases.keySet().stream().max(Long::compare).orElse(0L);
    waitUntil(
        () -> {
          federation.runOneRound();
          for (String id : ids) {
            if (Ledger.readEntries(getData(id)).stream()
                .noneMatch(
                    entry -> entry.getHeader().getRound() > lastRound && entry.receipt() != null)) {
              return false;
            }
          }
          return true;
        });
  }

  /** A release costs the allowance, less a rounding of under 1%. */
  private void assertExactSpend(String id) throws IOException {
    long releaseCount =
        federation.payments.stream().filter(payment -> payment.siteId().equals(id)).count();
    long maxCost = releaseCount * federation.roster.getSettings().budget().getAllowance();
    assertThat(readLedger(id).totalSpent())
        .as(id)
        .isPositive()
        .isBetween(maxCost - maxCost / 100, maxCost);
  }

  /** Publishes a roster with this budget, and makes it the configured one. */
  private void installBudget(int epsilon, int plannedRounds) throws IOException {
    String settings =
        """
        name = "%s"
        model.dimension = %d
        privacy = { epsilon = %d, planned_rounds = %d, min_sites = 8 }
        schedule.period = "1ms"
        """
            .formatted(federation.roster.getFederation(), DIMENSION, epsilon, plannedRounds);
    publishRoster("--settings", Files.writeString(directory.resolve("budget.toml"), settings));
    runSuccessfully("enrol", "install", getNode(NATIONAL_ID), rosterFile);
  }

  private void publishRoster(Object... changes) {
    Path next = directory.resolve(rosterFile.getFileName() + "-next");
    runSuccessfully(
        List.of("roster", "sign", "--root-key", federation.directory.getRootKeyFile()),
        List.of("--from", rosterFile, "-o", next),
        List.of(changes));
    runSuccessfully("roster", "publish", getNode("operator"), next, "--timeout=120");
    rosterFile = next;
  }

  private void backUpData(List<String> ids, String backupName) throws Exception {
    stopNodes(ids);
    for (String id : ids) {
      copyDirectory(getData(id), getNode(id).resolve(backupName));
      federation.startNode(id);
    }
  }

  /** Restarts the nodes from their backups. A node without that backup gets an empty disk. */
  private void replaceData(List<String> ids, String backupName) throws Exception {
    stopNodes(ids);
    for (String id : ids) {
      DurableFiles.deleteRecursively(getData(id));
      if (Files.exists(getNode(id).resolve(backupName))) {
        Files.move(getNode(id).resolve(backupName), getData(id));
      }
      federation.startNode(id);
    }
  }

  private void startNodes(List<String> ids) throws IOException {
    for (String id : ids) {
      federation.startNode(id);
    }
  }

  private void stopNodes(List<String> ids) throws Exception {
    for (String id : ids) {
      federation.stopNode(id);
    }
  }

  private LedgerState readLedger(String id) throws IOException {
    return Ledger.readState(getData(id));
  }

  private Path getNode(String id) {
    return federation.directory.getNodeFile(id).resolveSibling("");
  }

  private Path getData(String id) {
    return getNode(id).resolve("data");
  }
}
