package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.Member;

class FollowerSumTest {
  private static final int SITE_COUNT = 45;

  @Test
  void successorContinuesItsOwnSum(@TempDir Path directory) throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(SITE_COUNT), 3, 1)) {
      String lastSiteId = "region-0-site-0";
      federation.isLinkCut =
          (caller, _) -> caller.id().equals(lastSiteId) && !federation.payments.isEmpty();
      federation.startNodes();
      federation.resumeTraining();
      waitUntil(() -> federation.receiptCount.get() >= SITE_COUNT - 1);
      String leaderId = federation.awaitLeaderId("region-0");
      List<Path> sumFiles =
          federation.roster.getReplicas("region-0").stream()
              .map(Member::id)
              .filter(id -> !id.equals(leaderId))
              .map(id -> federation.getStartedConfig(id).getDataDirectory().resolve("sum.tmp"))
              .toList();
      waitUntil(() -> sumFiles.stream().anyMatch(Files::exists));

      federation.stopNode(leaderId);
      federation.isLinkCut = (_, _) -> false;

      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(SITE_COUNT);
      RoundTest.assertAggregateIsExact(federation, "national-0", 1, directory);
      waitUntil(() -> sumFiles.stream().noneMatch(Files::exists));
    }
  }
}
