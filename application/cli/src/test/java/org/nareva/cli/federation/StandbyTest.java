package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Reason;

/** Three regions of 8 sites with the default timeouts. The floor needs region 1, which fails. */
class StandbyTest {
  private static final String HOME_ID = "region-1-replica-0";
  private static final String LATE_SITE_ID = "region-1-site-7";
  private static final int SITE_COUNT = 24;

  @TempDir Path directory;

  private final List<String> assigneeIds = new CopyOnWriteArrayList<>();

  /** While set, the region's own group gets no payload of the late site, so it cannot seal. */
  private volatile boolean isLateSiteBlocked = true;

  @Test
  void standbyFinishesTheRoundServesTheNextAndReturnsTheRegion() throws Exception {
    try (var federation = startUntilLastUpload(3)) {
      federation.control(ControlRequest.newBuilder().setSetPaused(true));
      federation.stopNode(HOME_ID);

      assertComplete(federation, 1);
      assertThat(federation.payments).hasSize(SITE_COUNT).doesNotHaveDuplicates();
      assertThat(assigneeIds).startsWith("region-2");
      Path site = federation.directory.getNodeFile(LATE_SITE_ID);
      runSuccessfully("model", "get", site, "-o", directory.resolve("model.safetensors"));
      waitUntil(
          () -> runCommand("status", federation.directory.path()).out(),
          text -> text.contains("region-1 (at region-2)") && !text.contains("cannot train"));

      // A restarted site finds the standby, and recovers its spend there.
      federation.stopNode(LATE_SITE_ID);
      federation.startNode(LATE_SITE_ID);
      runOneRound(federation, 2);

      isLateSiteBlocked = false;
      federation.startNode(HOME_ID);
      federation.awaitLeaderStatus(status -> status.getStandbyIdsCount() == 0);
      runOneRound(federation, 3);
      assertThat(assigneeIds).endsWith("region-1");
    }
  }

  @Test
  void groupThatLostTheNationalTierHandsOverThePayloadOfAnOfflineSite() throws Exception {
    try (var federation = startUntilLastUpload(1)) {
      federation.stopNode("region-1-site-0");
      federation.isLinkCut =
          (first, second) -> first.id().equals(HOME_ID) && second.role() == Role.NATIONAL;

      assertComplete(federation, 1);
      assertThat(assigneeIds).isNotEmpty();
    }
  }

  @Test
  void standbySumsTheListThatTheFailedGroupHadCommitted() throws Exception {
    try (var federation = startUntilLastUpload(1)) {
      var isListed = new AtomicBoolean();
      federation.aggregatorListener =
          (id, event) -> {
            recordMove(event);
            if (event instanceof AggregatorEvent.UploadProgressed upload
                && upload.childId().equals("region-1")
                && assigneeIds.isEmpty()) {
              isListed.set(true);
              throw new RefusedException(Reason.BUSY, "the test blocks the summary");
            }
          };
      waitUntil(isListed::get);
      federation.stopNode(HOME_ID);

      assertComplete(federation, 1);
    }
  }

  @Test
  void regionReturnsInTheRoundIfItsSitesCannotReachAStandby() throws Exception {
    try (var federation = startUntilLastUpload(1)) {
      federation.isLinkCut =
          (first, second) -> first.role() == Role.SITE && !first.group().equals(second.group());
      federation.stopNode(HOME_ID);
      waitUntil(() -> !assigneeIds.isEmpty());
      isLateSiteBlocked = false;
      federation.startNode(HOME_ID);

      assertComplete(federation, 1);
      assertThat(assigneeIds).endsWith("region-1");
    }
  }

  /** Returns once every site has paid, and all but the late one hold a receipt. */
  private InProcessFederation startUntilLastUpload(int roundCount) throws Exception {
    Duration timeout = InProcessFederation.TIMEOUT;
    var schedule = new Schedule(Duration.ZERO, timeout, timeout, null, null, roundCount, true);
    Settings settings =
        Settings.create(
            InProcessFederation.DIMENSION, new Budget(8, 1e-6, roundCount), SITE_COUNT, schedule);
    var federation =
        new InProcessFederation(
            Provisioner.create(
                FederationFile.createLocal(settings, List.of(8, 8, 8), 1, 1),
                directory.resolve("federation")));
    federation.aggregatorListener =
        (id, event) -> {
          recordMove(event);
          if (isLateSiteBlocked
              && id.equals(HOME_ID)
              && event instanceof AggregatorEvent.UploadProgressed upload
              && upload.childId().equals(LATE_SITE_ID)) {
            throw new RefusedException(Reason.BUSY, "the test blocks the upload");
          }
        };
    federation.startNodes();
    federation.resumeTraining();
    federation.awaitPayments(1, SITE_COUNT);
    waitUntil(() -> federation.receiptCount.get() >= SITE_COUNT - 1);
    return federation;
  }

  private void recordMove(AggregatorEvent event) {
    if (event instanceof AggregatorEvent.RegionMoved move && move.regionId().equals("region-1")) {
      assigneeIds.add(move.groupId());
    }
  }

  private void runOneRound(InProcessFederation federation, int round) throws Exception {
    assertThat(federation.runOneRound().getRound()).isEqualTo(round);
    assertComplete(federation, round);
  }

  private void assertComplete(InProcessFederation federation, int round) throws Exception {
    assertThat(federation.awaitResult(round).getSiteCount()).isEqualTo(SITE_COUNT);
    RoundTest.assertAggregateIsExact(federation, "national-0", round, directory);
  }
}
