package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

class PaidRoundsTest {
  private static Roster roster;

  private final TestGroup national = new TestGroup(Tier.NATIONAL);

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    roster = new TestRoster(directory, Schedule.DEFAULT).roster;
  }

  @Test
  void intervalDoublesFromTheThirdUnservedRoundUpToFourPeriods() {
    List<Integer> periodCounts = new ArrayList<>();
    for (int count = 0; count < 6; count++) {
      refusePaidRounds(1);
      periodCounts.add(findPeriodsUntilOpening().orElseThrow());
    }

    assertThat(periodCounts).containsExactly(1, 1, 2, 4, 4, 4);
    assertThat(OpeningPolicy.findDelayCause(national.state).orElseThrow())
        .contains("6 rounds in a row", "every 4 periods");
  }

  @Test
  void roundsWithoutASpecNeitherCountNorEndTheBackoff() {
    refusePaidRounds(3);
    for (long round = 4; round < 50; round++) {
      national.apply(national.createOpen(round, 1));
      national.apply(Commands.createRefusal(round, Reason.BELOW_FLOOR, "").toBuilder());
    }

    assertThat(national.state.getUnservedPaidRounds()).isEqualTo(3);
    refusePaidRounds(1);
    assertThat(findPeriodsUntilOpening()).hasValue(4);
  }

  @Test
  void roundWithoutASpecIsFollowedAfterOnePeriod() {
    refusePaidRounds(4);
    national.apply(national.createOpen(5, 1));
    national.apply(Commands.createRefusal(5, Reason.BELOW_FLOOR, "").toBuilder());

    assertThat(findPeriodsUntilOpening()).hasValue(1);
  }

  @Test
  void resumeEndsTheBackoff() {
    refusePaidRounds(4);

    national.apply(
        Commands.forRound(0).setControl(ControlRequest.newBuilder().setSetPaused(false)));

    assertThat(findPeriodsUntilOpening()).hasValue(1);
    assertThat(OpeningPolicy.findDelayCause(national.state)).isEmpty();
  }

  @Test
  void savedVersionPreventsOpeningsUntilItIsServedAndThenEndsTheBackoff() {
    refusePaidRounds(4);
    national.openWithSpec(5, 1, 8);
    national.deliver(0, 8);
    national.apply(Commands.createSeal(5).toBuilder());
    Version version =
        Version.newBuilder()
            .setNumber(1)
            .setRound(5)
            .setPreviousHash(Hashes.compute(Chains.getVersion(national.state, 0)))
            .build();
    national.apply(Commands.forRound(5).setSave(version.toByteString()));

    assertThat(findPeriodsUntilOpening()).isEmpty();
    assertThat(OpeningPolicy.findDelayCause(national.state))
        .contains("version 1 is not served yet");

    national.serveVersions();
    assertThat(findPeriodsUntilOpening()).hasValue(1);
  }

  private void refusePaidRounds(int roundCount) {
    for (int index = 0; index < roundCount; index++) {
      long round = national.getRound().getNumber() + 1;
      national.openWithSpec(round, 1, 8);
      national.apply(Commands.createSeal(round).toBuilder());
    }
  }

  private OptionalInt findPeriodsUntilOpening() {
    return IntStream.rangeClosed(1, 100)
        .filter(
            count ->
                OpeningPolicy.findDueTask(
                        national.state,
                        roster,
                        0,
                        new TaskOpenings(),
                        new PolicyClock(Schedule.DEFAULT.period().toNanos() * count))
                    .isPresent())
        .findFirst();
  }
}
