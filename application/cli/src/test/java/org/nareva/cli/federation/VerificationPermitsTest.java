package org.nareva.cli.federation;

import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.ScriptedLeader;
import org.nareva.aggregator.transfers.BlockedShareRelays;

class VerificationPermitsTest {
  private static final int REGION_COUNT = 36;

  @Test
  void slowKeyHoldersDelayNoOtherVerification(@TempDir Path directory) throws Exception {
    var leaderId = new CompletableFuture<String>();
    var leaderResumed = new CompletableFuture<Boolean>();
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      federation.aggregatorListener =
          (id, event) -> {
            if (event instanceof AggregatorEvent.Unmasking && leaderId.complete(id)) {
              leaderResumed.join();
            }
          };
      try (var relays = new BlockedShareRelays()) {
        federation.startNodes();
        federation.resumeTraining();
        waitUntil(leaderId::isDone);

        relays.startVerifications(
            ScriptedLeader.getReplica(federation.getAggregator(leaderId.join())), REGION_COUNT);
        waitUntil(() -> relays.countBlocked() == REGION_COUNT);

        assertSoftly(softly -> softly.assertThat(relays.getRelayCount()).isEqualTo(REGION_COUNT));
      } finally {
        leaderResumed.complete(true);
      }
    }
  }
}
