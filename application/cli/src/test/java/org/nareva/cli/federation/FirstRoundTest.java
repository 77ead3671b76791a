package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;

class FirstRoundTest {
  @Test
  void defaultScheduleIncludesSitesThatStartAfterTheOpening(@TempDir Path directory)
      throws Exception {
    Settings settings =
        Settings.create(InProcessFederation.DIMENSION, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    try (var federation =
        new InProcessFederation(
            Provisioner.create(
                FederationFile.createLocal(settings, List.of(9), 1, 1), directory))) {
      // The region needs the first for its 8 sites, and could seal without the second.
      String[] lateSiteIds = {"region-0-site-7", "region-0-site-8"};
      federation.startNodes(lateSiteIds);
      for (String siteId : lateSiteIds) {
        Thread.sleep(Duration.ofSeconds(8));
        federation.startNode(siteId);
      }

      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(9);
    }
  }
}
