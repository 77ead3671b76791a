package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.Roster;
import org.nareva.keyholder.KeyHolderEvent;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundResult;

class ShareForwardingTest {
  private static final String FAULTY_ID = "region-0-site-0";
  private static final String SLOW_ID = "region-0-site-1";

  @TempDir Path directory;

  @Test
  void holdersOpenSharesBeforeTheSealAndReportUnopenableOnesWithTheSummary() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(9, 20), 1, 1);
        var faultySite = new ScriptedSite(federation, FAULTY_ID);
        var slowSite = new ScriptedSite(federation, SLOW_ID)) {
      var reports = new CountDownLatch(Roster.KEY_HOLDER_COUNT);
      federation.keyHolderListener =
          (_, event) -> {
            if (event instanceof KeyHolderEvent.SharesDelivered delivered
                && delivered.unopenableSiteIds().equals(List.of(FAULTY_ID))) {
              reports.countDown();
            }
          };
      federation.startNodes(FAULTY_ID, SLOW_ID);
      federation.resumeTraining();
      slowSite.awaitPhase(1, Phase.PHASE_OPEN);
      slowSite.checkIn();
      ScriptedSite.Draft draft = faultySite.joinRound(1);
      Collections.rotate(draft.shares, 1);
      faultySite.deliver(draft);

      // The region cannot seal while slowSite has not delivered.
      assertThat(reports.await(InProcessFederation.TIMEOUT.toSeconds() / 2, TimeUnit.SECONDS))
          .isTrue();
      slowSite.deliver(slowSite.joinRound(1));

      RoundResult result = federation.awaitResult(1);
      assertThat(result.getSiteCount()).isEqualTo(20);
      assertThat(result.getRefusedChildrenOrThrow("region-0").getDetail()).contains(FAULTY_ID);
    }
  }
}
