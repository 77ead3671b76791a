package org.nareva.aggregator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nareva.aggregator.state.Tier;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;

class DetailsReportTest {
  @Test
  void dashboardReceivesOnlyTheNewestRefusalOfEachSite() {
    ReplicaStatus.Builder status = ReplicaStatus.newBuilder();
    for (int round = 1; round <= 32; round++) {
      RoundResult.Builder result = status.addRecentRoundsBuilder().setRound(round);
      Reason reason = round == 32 ? Reason.FAULT_SEARCH : Reason.POLICY_VIOLATION;
      for (int index = 0; index < 500; index++) {
        result.putRefusedChildren(
            "site-" + index, RefusedException.createRefusal(reason, "x".repeat(80)));
      }
    }
    assertThat(status.build().getSerializedSize()).isGreaterThan(1 << 20);

    DetailsReport.trimRefusals(status, Tier.REGIONAL);

    assertThat(status.build().getSerializedSize()).isLessThan(64 << 10);
    assertThat(status.getRecentRounds(30).getRefusedChildrenCount()).isEqualTo(500);
  }
}
