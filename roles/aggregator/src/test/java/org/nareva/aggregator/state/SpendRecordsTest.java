package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.aggregator.state.TestGroup.COST;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Open;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.Version;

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
  void onlyTheRegionCoversRoundsOfFormat1() {
    national.state = national.state.toBuilder().setFormatVersion(1).build();
    region.state = region.state.toBuilder().setFormatVersion(1).build();
    for (long round : List.of(1L, 4L)) {
      national.apply(national.createOpen(round, 1).setFormatVersion(1));
      national.apply(
          Commands.createRefusal(round, Reason.BELOW_FLOOR, "").toBuilder().setFormatVersion(1));
      region.apply(region.createOpen(round, 1).setFormatVersion(1));
    }
    national.apply(Commands.forRound(0).setStartTerm(Commands.MARKER));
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

  /** Versions 1 and 2 have format 1, and version 3 is of round 5. */
  @ParameterizedTest
  @CsvSource({"4, 0, true", "4, 4, true", "4, 3, false", "5, 4, false"})
  void format2SnapshotKeepsOnlyTrueLosses(
      long lastRound, long recoveredCount, boolean isInterrupted) {
    GroupState.Builder state = GroupState.newBuilder().setFormatVersion(2);
    for (int round : List.of(0, 1, 2, 5)) {
      Version.Builder version = Version.newBuilder().setFormatVersion(round < 5 ? 1 : 2);
      state.addVersions(version.setRound(round).build().toByteString());
    }
    state.addMissedRoundsBuilder().setFirstRound(1).setLastRound(lastRound);
    state.getRecoveryBuilder().setRecoveredCount(recoveredCount);
    national.state = state.build();

    national.apply(Commands.forRound(0).setStartTerm(Commands.MARKER));

    assertThat(national.state.getMissedRounds(0).getIsInterrupted()).isEqualTo(isInterrupted);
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
