package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.site.ledger.Ledger;
import org.nareva.transport.Callers;

/** A lasting fault costs each site at most 2 releases, and training resumes after its repair. */
@Timeout(300)
class WastedReleasesTest {
  private static final String FAILING_ID = "region-0-site-0";
  private static final String HEALTHY_ID = "region-0-site-1";
  private static final int FAILED_ROUND_COUNT = 6;

  @TempDir Path directory;

  /** One site declines every spec. Its region, the floor, or both need it. */
  @ParameterizedTest
  @CsvSource({"8, 8, 8", "8, 16, 0", "9, 17, 0"})
  void otherSitesStopPayingForASiteThatNeverDelivers(
      int regionSize, int minSites, int expectedSiteCount) throws Exception {
    Duration timeout = InProcessFederation.TIMEOUT;
    var schedule =
        new Schedule(
            Duration.ZERO, timeout, timeout, timeout, timeout, FAILED_ROUND_COUNT + 1, true);
    try (var federation = createFederation(List.of(regionSize, 8), minSites, schedule);
        var site = new ScriptedSite(federation, FAILING_ID)) {
      federation.startNodes(FAILING_ID);
      federation.resumeTraining();
      for (int round = 1; round <= FAILED_ROUND_COUNT; round++) {
        site.awaitSpec(round);
        if (round <= 3) {
          // The other sites have built their releases, and have paid unless they need this one.
          long number = round;
          InProcessFederation.waitUntil(
              () -> federation.releases.getOrDefault(number, Map.of()).containsKey(HEALTHY_ID));
        }
        site.declineRound(round, RefusedException.createRefusal(Reason.STORAGE_FAILURE, ""));
      }
      assertThat(federation.awaitResult(FAILED_ROUND_COUNT).getSiteCount())
          .isEqualTo(expectedSiteCount);
      assertThat(listPaidRounds(federation))
          .filteredOn(round -> round <= FAILED_ROUND_COUNT)
          .hasSizeLessThanOrEqualTo(1);

      int recoveryRound = FAILED_ROUND_COUNT + 1;
      site.awaitSpec(recoveryRound);
      site.deliver(site.joinRound(recoveryRound));

      assertThat(federation.awaitResult(recoveryRound).getSiteCount()).isEqualTo(regionSize + 8);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SITE", "REGION"})
  void failingUplinksCostTwoReleasesAndCountAgainAfterTheirRepair(Role uploader) throws Exception {
    var schedule =
        new Schedule(
            Duration.ZERO, Duration.ofSeconds(8), Duration.ofSeconds(2), null, null, 0, true);
    try (var federation = createFederation(List.of(8), 8, schedule)) {
      var trialCount = new AtomicInteger();
      federation.isMethodBlocked =
          method -> {
            boolean isBlocked =
                method.startsWith("Upload") && Callers.getCaller().role() == uploader;
            trialCount.addAndGet(isBlocked && method.equals("UploadTrial") ? 1 : 0);
            return isBlocked;
          };
      federation.startNodes();
      federation.resumeTraining();
      InProcessFederation.waitUntil(() -> trialCount.get() > 0);
      long round =
          federation.awaitLeaderStatus(_ -> true).getRecentRoundsList().getLast().getRound();
      federation.awaitRoundEnd(round + 2);
      assertThat(listPaidRounds(federation)).hasSize(2);

      federation.isMethodBlocked = _ -> false;

      InProcessFederation.waitUntil(() -> federation.getLatestVersion().getNumber() > 0);
      assertThat(federation.getLatestVersion().getSiteCount()).isEqualTo(8);
    }
  }

  private static List<Long> listPaidRounds(InProcessFederation federation) throws IOException {
    return Ledger.readEntries(federation.directory.loadNode(HEALTHY_ID).getDataDirectory()).stream()
        .map(entry -> entry.getHeader().getRound())
        .toList();
  }

  private InProcessFederation createFederation(
      List<Integer> regionSizes, int minSites, Schedule schedule) {
    Settings settings =
        Settings.create(InProcessFederation.DIMENSION, new Budget(8, 1e-6, 20), minSites, schedule);
    return new InProcessFederation(
        Provisioner.create(
            FederationFile.createLocal(settings, regionSizes, 1, 1),
            directory.resolve("federation")));
  }
}
