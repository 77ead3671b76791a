package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;

/** A region that seals in time, but whose upload outlasts the national round. */
class LateSummaryTest {
  @Test
  void fourthLateUploadSkipsOneRound() {
    Round round =
        Round.newBuilder()
            .setNumber(4)
            .setPhase(Phase.PHASE_ENDED)
            .setSpec(TestGroup.createSpec(8))
            .setRefusal(RefusedException.createRefusal(Reason.ROUND_CLOSED, ""))
            .addChildren(
                Child.newBuilder()
                    .setId("site")
                    .setIsCounted(true)
                    .setAccepted(true)
                    .setFailedDeliveryCount(3))
            .build();

    var liveness = new Liveness(Map.of(), Set.of(), Set.of());
    assertThat(DeliveryFailures.findUncountedSites(round, liveness)).isEqualTo(Map.of("site", 6L));
  }
}
