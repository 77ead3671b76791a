package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoundAgeTest {
  private static final String SITE_ID = "region-0-site-0";

  /** The duration of the fault, which must exceed the transit time of two views. */
  private static final Duration OUTAGE = Duration.ofSeconds(5);

  @Test
  void siteGetsTheNationalAgeFromARegionThatOpensLate(@TempDir Path path) throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8, 8), 1, 1);
        var site = new ScriptedSite(federation, SITE_ID)) {
      federation.startNodes(SITE_ID);
      federation.getLatestVersion();
      federation.stopNode("region-0-replica-0");
      federation.resumeTraining();
      federation.awaitLeaderStatus(status -> status.getView().getRound() == 1);
      long openedNanos = System.nanoTime();
      waitUntil(() -> System.nanoTime() - openedNanos > OUTAGE.toNanos());

      long restartNanos = System.nanoTime();
      federation.startNode("region-0-replica-0");
      site.awaitSpec(1);

      assertThat(site.getOpenedAtNanos() - restartNanos).isNegative();
    }
  }
}
