package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;

/** The round that a national recovery interrupts, and what {@code status} reports. */
@SuppressWarnings("NullAway.Init")
class RecoveryOutcomeTest {
  private static final String NATIONAL_ID = "national-0";
  private static final String REGION_0 = "region-0-replica-0";
  private static final String REGION_1 = "region-1-replica-0";

  @TempDir Path directory;
  private InProcessFederation federation;

  @AfterEach
  void stopFederation() {
    federation.close();
  }

  @Test
  void paidRoundIsSavedAfterARecoveryThatOutlastsItsDeadline() throws Exception {
    Duration deadline = Duration.ofSeconds(20);
    startFederation(List.of(8), deadline);
    startPaidRound();
    federation.stopNode(NATIONAL_ID);
    federation.isMethodBlocked = List.of("RecordHeaders", "ClaimEpoch")::contains;
    federation.startNode(NATIONAL_ID);
    Thread.sleep(deadline);

    federation.isMethodBlocked = "RecordHeaders"::equals;
    federation.awaitLeaderStatus(status -> status.getConnectedChildren() > 0);
    federation.isMethodBlocked = _ -> false;

    RoundResult result = federation.awaitResult(1);
    assertThat(result.getVersion()).as("%s", result).isEqualTo(1);
  }

  @Test
  void statusListsTheRoundOfAMidRoundBackupAsSaved() throws Exception {
    startFederation(List.of(8), TIMEOUT);
    startPaidRound();
    backUpNationalReplica();
    federation.isMethodBlocked = _ -> false;
    federation.awaitRoundEnd(1);

    restoreNationalReplica();

    assertThat(federation.getLatestVersion().getNumber()).isEqualTo(1);
    assertThat(runStatus()).contains("saved version 1 with 8 sites").doesNotContain("refused");
  }

  @Test
  void statusNamesTheKeyHoldersThatARecoveryAwaits() throws Exception {
    startFederation(List.of(8), TIMEOUT);
    federation.stopNode(NATIONAL_ID);
    federation.isMethodBlocked = "ClaimEpoch"::equals;
    federation.startNode(NATIONAL_ID);

    String progress =
        waitUntil(
            () -> federation.getAggregator(NATIONAL_ID).getStatus().getRecoveryProgress(),
            text -> text.contains(";"));

    assertThat(progress).contains("fewer than 5 key holders granted", "keyholder-6=UNAVAILABLE");
  }

  @Test
  void waivedRegionLosesFilesButNoNumber() throws Exception {
    startFederation(List.of(8, 8), TIMEOUT);
    Path operator = federation.directory.path();
    backUpNationalReplica();
    federation.stopNode(REGION_1);
    Path weights = NationalRestoreTest.writeModel(directory, 16, 1);
    runSuccessfully("model", "publish", operator, weights);
    Version served = federation.getLatestVersion();
    federation.stopNode(REGION_0);
    restoreNationalReplica();
    federation.startNode(REGION_1);
    federation.awaitLeaderStatus(status -> status.getRecoveryProgress().contains("[region-0]"));
    assertThat(runCommand("waive", operator, "region-0").err())
        .contains("could lose a served version");

    runSuccessfully("waive", operator, "region-0", "--accept-data-loss", "--timeout=120");

    Version restored = federation.getLatestVersion();
    assertThat(restored.getPreviousHash()).isEqualTo(Hashes.compute(served.toByteString()));
    assertThat(restored.getLostVersionsList()).containsExactly(1L);
    federation.startNode(REGION_0);
    waitUntil(this::runStatus, text -> !text.contains("lost the files"));
  }

  @Test
  void restoreKeepsARosterThatWasWaitingForTheRound() throws Exception {
    startFederation(List.of(8, 8), TIMEOUT);
    backUpNationalReplica();
    federation.isMethodBlocked = "RecordHeaders"::equals;
    federation.resumeTraining();
    waitUntil(() -> federation.releases.containsKey(1L));
    Path rosterFile = directory.resolve("roster-2");
    runSuccessfully(
        List.of("roster", "sign", "-o", rosterFile, "--revoke", "region-1-site-5"),
        List.of("--root-key", federation.directory.getRootKeyFile()),
        List.of("--from", federation.directory.getRosterFile()));
    Path operator = federation.directory.path();

    runSuccessfully("roster", "publish", operator, rosterFile, "--timeout=120");
    assertThat(federation.getStartedConfig(REGION_0).getRoster().getVersion()).isEqualTo(1);

    restoreNationalReplica();

    federation.awaitLeaderStatus(status -> status.getRosterVersion() == 2);
    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  private void startFederation(List<Integer> regionSizes, Duration deadline) throws Exception {
    var schedule = new Schedule(Duration.ZERO, deadline, TIMEOUT, deadline, TIMEOUT, 1, true);
    Settings settings = Settings.create(16, new Budget(8, 1e-6, 1), 8, schedule);
    var plan = FederationFile.createLocal(settings, regionSizes, 1, 1);
    federation = new InProcessFederation(Provisioner.create(plan, directory.resolve("federation")));
    federation.startNodes();
    assertThat(federation.getLatestVersion().getNumber()).isZero();
    waitUntil(() -> federation.getAggregator(REGION_0).getStatus().getConnectedChildren() == 8);
  }

  /** Returns once 8 sites have paid. They cannot upload until the method is unblocked. */
  private void startPaidRound() throws Exception {
    federation.isMethodBlocked = "RecordHeaders"::equals;
    federation.resumeTraining();
    federation.awaitPayments(1, 8);
  }

  private void backUpNationalReplica() throws Exception {
    federation.stopNode(NATIONAL_ID);
    InProcessFederation.copyDirectory(getDataDirectory(NATIONAL_ID), directory.resolve("backup"));
    federation.startNode(NATIONAL_ID);
    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  private void restoreNationalReplica() throws Exception {
    federation.stopNode(NATIONAL_ID);
    DurableFiles.deleteRecursively(getDataDirectory(NATIONAL_ID));
    InProcessFederation.copyDirectory(directory.resolve("backup"), getDataDirectory(NATIONAL_ID));

    federation.startNode(NATIONAL_ID);
  }

  private String runStatus() {
    return runCommand("status", federation.directory.path()).out();
  }

  private Path getDataDirectory(String id) {
    return federation.getStartedConfig(id).getDataDirectory();
  }
}
