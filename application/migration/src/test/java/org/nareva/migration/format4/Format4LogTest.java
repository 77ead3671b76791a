package org.nareva.migration.format4;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.migration.format4.v1.Command;
import org.nareva.migration.format4.v1.ControlRequest;
import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.Open;
import org.nareva.migration.format4.v1.Phase;
import org.nareva.migration.format4.v1.Reason;
import org.nareva.migration.format4.v1.Refusal;
import org.nareva.migration.format4.v1.Version;

class Format4LogTest {
  private final Format4Log log = new Format4Log(/* isNational= */ true);

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void onlyFormat1LacksTheHeadersOfItsRounds(int format, int missedRangeCount) {
    GroupState.Builder stored = createState(format);
    stored.getRoundBuilder().setNumber(5).setPhase(Phase.PHASE_ENDED);
    log.restoreSnapshot(stored.build().toByteString());

    assertThat(log.getUpgradedState().getMissedRoundsList()).hasSize(missedRangeCount);
    assertThat(log.createSnapshot()).isEqualTo(stored.build().toByteString());
  }

  /** Versions 1 and 2 have format 1, and version 3 is of round 5. */
  @ParameterizedTest
  @CsvSource({"4, 0, true", "4, 4, true", "4, 3, false", "5, 4, false"})
  void format2SnapshotKeepsOnlyTrueLosses(
      long lastRound, long recoveredCount, boolean isInterrupted) {
    GroupState.Builder state = GroupState.newBuilder().setFormatVersion(2);
    for (int round : new int[] {0, 1, 2, 5}) {
      Version.Builder version = Version.newBuilder().setFormatVersion(round < 5 ? 1 : 2);
      state.addVersions(version.setRound(round).build().toByteString());
    }
    state.addMissedRoundsBuilder().setFirstRound(1).setLastRound(lastRound);
    state.getRecoveryBuilder().setRecoveredCount(recoveredCount);
    log.restoreSnapshot(state.build().toByteString());

    assertThat(log.getUpgradedState().getMissedRounds(0).getIsInterrupted())
        .isEqualTo(isInterrupted);
  }

  @Test
  void format2PausesAfterTwoIntegrityFailuresInTenRounds() {
    log.restoreSnapshot(createState(2).build().toByteString());
    for (long round = 1; round <= 20; round++) {
      assertThat(log.getUpgradedState().getPauseCause()).isEmpty();
      boolean isFailure = round == 1 || round == 11 || round == 20;
      refuseRound(round, isFailure ? Reason.INTEGRITY_FAILURE : Reason.BELOW_FLOOR);
    }
    assertThat(log.getUpgradedState().getPauseCause()).contains("[11, 20]");

    apply(2, Command.newBuilder().setControl(ControlRequest.newBuilder().setSetPaused(false)));
    refuseRound(21, Reason.INTEGRITY_FAILURE);

    assertThat(log.getUpgradedState().getRound().getNumber()).isEqualTo(21);
    assertThat(log.getUpgradedState().getPauseCause()).isEmpty();
  }

  @Test
  void format1SkipEndsAStaleRound() {
    log.restoreSnapshot(createState(1).build().toByteString());
    apply(1, Command.newBuilder().setRound(3).setOpen(Open.getDefaultInstance()));

    for (long round : new long[] {3, Long.MAX_VALUE, 9, 5}) {
      var skip = ControlRequest.newBuilder().setSkipThroughRound(round);
      apply(1, Command.newBuilder().setControl(skip));
    }

    GroupState state = log.getUpgradedState();
    assertThat(state.getRound().getRefusal().getReason()).isEqualTo(Reason.ROUND_CLOSED);
    assertThat(state.getSkippedThroughRound()).isEqualTo(9);
  }

  private static GroupState.Builder createState(int format) {
    Version initial = Version.newBuilder().setFormatVersion(format).build();
    return GroupState.newBuilder().setFormatVersion(format).addVersions(initial.toByteString());
  }

  private void refuseRound(long round, Reason reason) {
    apply(2, Command.newBuilder().setRound(round).setOpen(Open.getDefaultInstance()));
    apply(
        2, Command.newBuilder().setRound(round).setRefuse(Refusal.newBuilder().setReason(reason)));
  }

  private void apply(int format, Command.Builder command) {
    log.applyEntry(command.setFormatVersion(format).build().toByteString());
  }
}
