package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.v1.EndedRound;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SiteHistory;
import org.nareva.protocol.v1.Version;

class RoundHistoryTest {
  private final TestGroup group = new TestGroup(Tier.NATIONAL);

  private void refuseRound(long round, long openedAtMillis, long endedAtMillis) {
    group.apply(group.createOpen(round, 1).setProposedAtMillis(openedAtMillis));
    group.apply(
        Commands.createRefusal(round, Reason.BELOW_FLOOR, "").toBuilder()
            .setProposedAtMillis(endedAtMillis));
  }

  @Test
  void durationIsNeverNegativeAndLaterCommandsAddNothing() {
    refuseRound(1, 1000, 3500);
    refuseRound(2, 9000, 8000);
    group.apply(Commands.forRound(0).setStartTerm(Commands.MARKER).setProposedAtMillis(20_000));

    assertThat(group.state.getHistory().getRoundsList())
        .extracting(EndedRound::getDurationMillis)
        .containsExactly(2500L, 0L);
  }

  @Test
  void servedVersionKeepsItsSaveTimeWhileTheNextIsUnserved() {
    var state =
        group.state.toBuilder()
            .addRecentVersions(ByteString.EMPTY)
            .addRecentVersions(ByteString.EMPTY);
    state.getRecoveryBuilder().getServedBuilder().setCount(2);
    state
        .getHistoryBuilder()
        .setVersionSavedAtMillis(2000)
        .addRoundsBuilder()
        .setVersion(1)
        .setEndedAtMillis(1000);

    assertThat(RoundHistory.getServedVersionSavedAtMillis(state.build())).isEqualTo(1000);
  }

  @Test
  void recoveredVersionNeverHasTheTimeOfTheRecovery() {
    var state = group.state.toBuilder().addRecentVersions(ByteString.EMPTY);
    state.getRecoveryBuilder().setRecoveredCount(2).getServedBuilder().setCount(2);
    state.getHistoryBuilder().setVersionSavedAtMillis(2000);
    assertThat(RoundHistory.getServedVersionSavedAtMillis(state.build())).isZero();

    var round = state.getHistoryBuilder().addRoundsBuilder().setVersion(1).setEndedAtMillis(1000);
    assertThat(RoundHistory.getServedVersionSavedAtMillis(state.build())).isEqualTo(1000);

    round.setRound(7);
    assertThat(RoundHistory.getServedVersionSavedAtMillis(state.build()))
        .as("a discarded version had the same number")
        .isZero();
  }

  @Test
  void firstStartAwaitsVersionZero() {
    var state = GroupTransitions.INITIAL_STATE.toBuilder();
    state.addRostersBuilder().setVersion(1);

    assertThat(OpeningPolicy.findDelayCause(state.build())).contains("version 0 is not served yet");
  }

  @Test
  void maxTotalCountsOnlyLostRoundsAfterTheSitesHeader(@TempDir Path directory) {
    Roster roster = new TestRoster(directory, Schedule.DEFAULT).roster;
    long allowance = roster.getSettings().budget().getAllowance();
    var state = group.state.toBuilder();
    state.addMissedRoundsBuilder().setFirstRound(2).setLastRound(4);
    state.addMissedRoundsBuilder().setFirstRound(5).setLastRound(5).setIsInterrupted(true);
    for (int round : new int[] {2, 4}) {
      Header header = Header.newBuilder().setRound(round).setTotalSpent(7).build();
      state
          .getHighestHeadersBuilder()
          .putBySite(
              "region-0-site-" + round, Signed.newBuilder().setBody(header.toByteString()).build());
    }

    assertThat(RoundHistory.createSiteHistories(state.build(), roster))
        .extractingByKeys("region-0-site-0", "region-0-site-2", "region-0-site-4")
        .map(SiteHistory::getMaxTotalSpent)
        .containsExactly(3 * allowance, 7 + 2 * allowance, 0L);
  }

  /** The restore lost round 2 and its roster. It has the later roster, from the key holders. */
  @Test
  void maxTotalCoversALostRoundWithAHigherAllowance(@TempDir Path directory) throws IOException {
    Roster roster = new TestRoster(directory, Schedule.DEFAULT).signPlans(2, 5);
    Budget budget = roster.getSettings().budget();
    long lostCost =
        new Budget(budget.epsilon(), budget.delta(), budget.plannedRounds() / 2).getAllowance();
    var state = group.state.toBuilder();
    state.addMissedRoundsBuilder().setFirstRound(2).setLastRound(2);

    SiteHistory history =
        RoundHistory.createSiteHistories(state.build(), roster)
            .getOrDefault("region-0-site-0", SiteHistory.getDefaultInstance());

    assertThat(history.getMaxTotalSpent()).isPositive();
    assertSoftly(
        softly -> softly.assertThat(history.getMaxTotalSpent()).isGreaterThanOrEqualTo(lostCost));
  }

  @Test
  void lastInclusionIsALowerBoundOnlyAfterALostOrDiscardedRound(@TempDir Path directory) {
    Roster roster = new TestRoster(directory, Schedule.DEFAULT).roster;
    var state = group.state.toBuilder();
    for (int round = 1; round <= 3; round++) {
      state.addRecentVersions(
          Version.newBuilder().setNumber(round).setRound(round).build().toByteString());
      state.getHistoryBuilder().addRoundsBuilder().setRound(round).setVersion(round);
      state.getHistoryBuilder().putSitesBuilderIfAbsent("site-" + round).setIncludedRound(round);
    }
    state.getRecoveryBuilder().setRecoveredCount(3);
    assertThat(RoundHistory.createSiteHistories(state.build(), roster).values())
        .as("a restart recovered only signatures")
        .noneMatch(SiteHistory::getIncludedIsLowerBound);

    state.getHistoryBuilder().getRoundsBuilder(1).clearVersion();
    assertThat(RoundHistory.createSiteHistories(state.build(), roster))
        .extractingByKeys("site-1", "site-3")
        .map(SiteHistory::getIncludedIsLowerBound)
        .containsExactly(true, false);

    state.setRecentVersions(3, ByteString.EMPTY);
    assertThat(RoundHistory.createSiteHistories(state.build(), roster))
        .containsEntry("site-3", SiteHistory.newBuilder().setIncludedIsLowerBound(true).build());
  }

  @Test
  void historyDropsOldestRound() {
    for (int round = 1; round <= RoundHistory.MAX_ROUND_COUNT + 1; round++) {
      refuseRound(round, 0, 0);
    }

    assertThat(group.state.getHistory().getRoundsCount()).isEqualTo(RoundHistory.MAX_ROUND_COUNT);
    assertThat(group.state.getHistory().getRounds(0).getRound()).isEqualTo(2);
  }
}
