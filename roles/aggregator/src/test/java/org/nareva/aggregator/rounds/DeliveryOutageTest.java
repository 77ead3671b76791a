package org.nareva.aggregator.rounds;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.Phase;
import org.opentest4j.MultipleFailuresError;

class DeliveryOutageTest {
  private final DeliveryOutage outage = new DeliveryOutage();
  private final Round.Builder round =
      Round.newBuilder()
          .setNumber(1)
          .setPhase(Phase.PHASE_COLLECTING)
          .setSpec(ByteString.copyFromUtf8("spec"));
  private final GroupState.Builder state = GroupState.newBuilder();
  private boolean hasBlockedDisk;

  @Test
  void pendingRosterEndsTheExtensions() {
    round.setRosterVersion(1);
    state.addRostersBuilder().setVersion(1);
    assertThat(recordState(true, 0)).isFalse();
    assertThat(recordState(true, 10)).isTrue();

    state.addRostersBuilder().setVersion(2);

    assertThat(recordState(true, 20)).isFalse();
  }

  @Test
  void blockedDiskExtendsAtOnceAndOnceAfterItsRepair() {
    hasBlockedDisk = true;
    assertThat(recordState(false, 10)).isTrue();
    hasBlockedDisk = false;
    assertThat(recordState(false, 11)).isTrue();
    assertThat(recordState(false, 12)).isFalse();
  }

  @Test
  void extendsDuringAnOutageAndOnceAtItsEnd() {
    assertThat(recordState(true, 10)).isFalse();
    assertThat(recordState(true, 15)).isTrue();
    assertThat(recordState(false, 1000)).isTrue();
    assertThat(recordState(false, 1001)).isFalse();
  }

  @Test
  void repeatedReconnectionsExtendNothing() {
    for (int seconds = 0; seconds < 20; seconds += 5) {
      assertThat(recordState(true, seconds)).isFalse();
      assertThat(recordState(false, seconds + 4)).isFalse();
    }
  }

  @Test
  void stopsExtendingAtTwiceTheDeadline() {
    long limitSeconds = 2 * Schedule.DEFAULT.deadline().toSeconds();
    assertThat(recordState(true, 0)).isFalse();
    assertThat(recordState(true, limitSeconds - 1)).isTrue();
    assertThat(recordState(true, limitSeconds)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "the extensions end when the round is two deadlines old",
      withExceptions = MultipleFailuresError.class)
  void extendsAPaidRoundWhoseRegionsReturnAfterThreeDeadlines() {
    assertThat(recordState(true, 0)).isFalse();
    assertThat(recordState(true, 5)).isTrue();

    boolean isExtended = recordState(false, 3 * Schedule.DEFAULT.deadline().toSeconds());

    assertSoftly(softly -> softly.assertThat(isExtended).isTrue());
  }

  @Test
  void doesNotExtendARoundWithoutASpec() {
    round.setPhase(Phase.PHASE_OPEN).clearSpec();

    assertThat(recordState(true, 0)).isFalse();
    assertThat(recordState(true, 100)).isFalse();
  }

  private boolean recordState(boolean isIsolated, long roundAgeSeconds) {
    var timed = new AppliedState.TimedState(state.setRound(round).build(), 0, 0);
    return outage.recordState(
        isIsolated,
        hasBlockedDisk,
        timed,
        Schedule.DEFAULT,
        new PolicyClock(SECONDS.toNanos(roundAgeSeconds)));
  }
}
