package org.nareva.aggregator.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.SiteBudget;
import org.nareva.protocol.v1.StatusDetails;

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

  @ParameterizedTest
  @CsvSource({
    "'', 30",
    "10 10 110, 30",
    "10 110, 30",
    "40 40 40 110 10, 40",
    "10 10 10 10 50 50 50, 50"
  })
  void forecastUsesTheTypicalSavedRound(String durations, long expectedMillis) {
    GroupState.Builder state = GroupState.newBuilder();
    long number = 1;
    for (String duration : Splitter.on(' ').omitEmptyStrings().split(durations)) {
      state
          .getHistoryBuilder()
          .addRoundsBuilder()
          .setRound(number)
          .setVersion(number)
          .setDurationMillis(Long.parseLong(duration));
      number++;
    }
    state.getRoundBuilder().setNumber(number);

    StatusDetails.Builder details = DetailsReport.estimateIntervals(state.build(), 30);

    assertThat(details.getRoundIntervalMillis()).isEqualTo(expectedMillis);
    assertThat(details.getNextIntervalMillis()).isLessThanOrEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "0, 3"})
  void currentOrRefusedRoundDelaysOnlyTheNextOpening(long version, long currentRound) {
    GroupState.Builder state = GroupState.newBuilder();
    state.getHistoryBuilder().addRoundsBuilder().setRound(1).setVersion(1).setDurationMillis(10);
    state
        .getHistoryBuilder()
        .addRoundsBuilder()
        .setRound(2)
        .setVersion(version)
        .setDurationMillis(110);
    state.getRoundBuilder().setNumber(currentRound);

    StatusDetails.Builder details = DetailsReport.estimateIntervals(state.build(), 30);

    assertThat(details.getRoundIntervalMillis()).isEqualTo(30);
    assertThat(details.getNextIntervalMillis()).isEqualTo(110);
  }

  @ParameterizedTest
  @CsvSource({"0, 100, 5", "100, 100, 5", "200, 200, 4"})
  void disconnectedSiteIsShownWithItsLastGrant(
      long grantedTotal, long expectedTotal, long expectedReleaseCount) {
    SiteBudget reported =
        SiteBudget.newBuilder().setTotalSpent(100).setRemainingReleases(5).build();

    SiteBudget shown = DetailsReport.addGrant(reported, grantedTotal);

    assertThat(shown.getTotalSpent()).isEqualTo(expectedTotal);
    assertThat(shown.getRemainingReleases()).isEqualTo(expectedReleaseCount);
  }
}
