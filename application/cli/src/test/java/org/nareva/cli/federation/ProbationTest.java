package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/** One site of two regions checks in and then declines every spec, until it recovers. */
@Timeout(300)
class ProbationTest {
  private static final String FAILING_ID = "region-0-site-0";
  private static final int FAILED_ROUND_COUNT = 6;

  @TempDir Path directory;

  /** The site is needed by its region alone, by its region and the floor, or by the floor alone. */
  @ParameterizedTest
  @CsvSource({"8, 8, 8", "8, 16, 0", "9, 17, 0"})
  void otherSitesPayOnlyAfterItsDelivery(int regionSize, int minSites, int expectedReleaseCount)
      throws Exception {
    try (var federation = new InProcessFederation(provision(regionSize, minSites));
        var site = new ScriptedSite(federation, FAILING_ID)) {
      federation.startNodes(FAILING_ID);
      federation.resumeTraining();
      for (int round = 1; round <= FAILED_ROUND_COUNT; round++) {
        site.awaitSpec(round);
        site.declineRound(round, RefusedException.createRefusal(Reason.STORAGE_FAILURE, ""));
      }
      int recoveryRound = FAILED_ROUND_COUNT + 1;
      site.awaitSpec(recoveryRound);
      site.deliver(site.joinRound(recoveryRound));

      assertThat(federation.awaitResult(recoveryRound).getSiteCount()).isEqualTo(regionSize + 8);
      for (long round = 5; round <= FAILED_ROUND_COUNT; round++) {
        assertThat(federation.releases.getOrDefault(round, Map.of()).keySet())
            .hasSize(expectedReleaseCount)
            .allMatch(id -> id.startsWith("region-1"));
      }
    }
  }

  private FederationDirectory provision(int regionSize, int minSites) {
    Duration timeout = InProcessFederation.TIMEOUT;
    int roundCount = FAILED_ROUND_COUNT + 1;
    var schedule =
        new Schedule(Duration.ZERO, timeout, timeout, timeout, timeout, roundCount, true);
    Settings settings =
        Settings.create(
            InProcessFederation.DIMENSION, new Budget(8, 1e-6, roundCount), minSites, schedule);
    return Provisioner.create(
        FederationFile.createLocal(settings, List.of(regionSize, 8), 1, 1),
        directory.resolve("federation"));
  }
}
