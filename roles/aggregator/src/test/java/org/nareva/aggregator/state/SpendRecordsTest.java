package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.aggregator.state.TestGroup.COST;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Open;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SpendRecord;

/** The rounds that a site may be in doubt about. The simulation checks that none is omitted. */
class SpendRecordsTest {
  private final TestGroup national = new TestGroup(Tier.NATIONAL);
  private final TestGroup region = new TestGroup(Tier.REGIONAL);

  @Test
  void intactRegionCoversForgottenRoundsOnlySinceTheSiteJoinedIt() {
    for (long round = 1; round <= 9; round++) {
      region.apply(region.createOpen(round, round < 6 ? 1 : 2));
    }
    national.state = SpendTransitions.recordForgottenRounds(national.state, 3, 9);

    assertThat(listUnrecorded("c0", COST)).isEmpty();
    assertThat(listUnrecorded("c1", COST)).containsExactly("3-5");
    assertThat(listUnrecorded("moved", COST)).containsExactly("3-9");
    assertThat(listUnrecorded("enrolled-later", 0)).isEmpty();
  }

  @Test
  void onlyTheRegionCoversInterruptedNationalRounds() {
    for (long round : List.of(1L, 4L)) {
      national.apply(national.createOpen(round, 1));
      national.apply(Commands.createRefusal(round, Reason.BELOW_FLOOR, "").toBuilder());
    }
    region.apply(region.createOpen(1, 1));
    region.apply(region.createOpen(4, 1));
    region.state = region.state.toBuilder().clearMissedRounds().build();
    GroupState.Builder interrupted = national.state.toBuilder();
    interrupted.addMissedRoundsBuilder().setFirstRound(1).setLastRound(4).setIsInterrupted(true);
    national.state = interrupted.build();
    assertThat(listUnrecorded("c0", COST)).isEmpty();

    region.state = GroupTransitions.INITIAL_STATE;
    assertThatThrownBy(() -> listUnrecorded("c0", COST)).hasMessageContaining("has not opened");
    region.apply(region.createOpen(4, 1).mergeOpen(Open.newBuilder().setIsLate(true).build()));
    assertThat(listUnrecorded("c0", COST)).containsExactly("1-4 interrupted");
  }

  @Test
  void roundWithNewRegionalTermIsLostOnlyIfTheNationalTierLostIt() {
    national.apply(national.createOpen(1, 1));
    region.apply(region.createOpen(1, 1));
    region.apply(Commands.forRound(0).setStartTerm(Commands.MARKER));
    assertThat(listUnrecorded("c0", COST)).isEmpty();

    national.state = SpendTransitions.recordInterruption(national.state);
    assertThat(listUnrecorded("c0", COST)).containsExactly("1-1 interrupted");
    assertThat(listUnrecorded("moved", COST)).containsExactly("1-1 interrupted");

    national.state = SpendTransitions.recordForgottenRounds(national.state, 1, 1);
    assertThat(listUnrecorded("c0", COST)).containsExactly("1-1");
  }

  @Test
  void mergesTheOldestMissedRangesAtTheLimit() {
    for (int index = 1; index <= SpendTransitions.MAX_MISSED_RANGE_COUNT + 1; index++) {
      for (long round = 10L * index; round < 10L * index + 3; round++) {
        region.apply(region.createOpen(round, 1));
      }
    }
    national.state = SpendTransitions.recordForgottenRounds(national.state, 1, 31);

    assertThat(region.state.getMissedRoundsList()).hasSize(SpendTransitions.MAX_MISSED_RANGE_COUNT);
    assertThat(listUnrecorded("c0", COST)).containsExactly("1-19", "22-29");
  }

  @Test
  void noNumberOfRestartsBecomesALoss() {
    national.state = SpendTransitions.recordForgottenRounds(national.state, 1, 1);
    for (long round = 2; round < 2 * SpendTransitions.MAX_MISSED_RANGE_COUNT; round++) {
      national.apply(national.createOpen(round, 1));
      national.state = SpendTransitions.recordInterruption(national.state);
      national.apply(Commands.createRefusal(round, Reason.BELOW_FLOOR, "").toBuilder());
    }
    region.apply(region.createOpen(1000, 1));

    assertThat(listUnrecorded("c0", COST))
        .hasSize(SpendTransitions.MAX_MISSED_RANGE_COUNT + 1)
        .startsWith("1-1", "2-256 interrupted", "257-257 interrupted");
  }

  private List<String> listUnrecorded(String siteId, long maxCost) {
    SpendRecord record = SpendRecords.createNational(national.state, siteId, _ -> maxCost);
    return SpendRecords.mergeRegional(region.state, siteId, record).getUnrecordedList().stream()
        .map(
            rounds ->
                rounds.getFirstRound()
                    + "-"
                    + rounds.getLastRound()
                    + (rounds.getIsInterrupted() ? " interrupted" : ""))
        .toList();
  }
}
