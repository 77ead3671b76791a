package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.v1.Command;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Reason;

/** The period is zero, so only the refused rounds delay an opening. */
class OpeningPolicyTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration YEAR = Duration.ofDays(365);
  private static final int MAX_ROUNDS = 100;

  private static Roster roster;

  private final TestGroup national = new TestGroup(Tier.NATIONAL);

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    Schedule schedule =
        new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, MAX_ROUNDS, false);
    roster = new TestRoster(directory, schedule).roster;
  }

  @Test
  void noRoundOpensOnceTheBudgetIsExhausted() {
    refuseNextRound(Reason.BUDGET_EXHAUSTED, roster.getVersion());

    assertThat(opensRound(YEAR)).isFalse();
    assertThat(OpeningPolicy.findFinishCause(national.state, roster))
        .contains("too few sites have privacy budget left");
  }

  @Test
  void resumeOpensOneMoreRoundOfAFinishedFederation() {
    refuseNextRound(Reason.BUDGET_EXHAUSTED, roster.getVersion());

    resumeTraining();

    assertThat(OpeningPolicy.findFinishCause(national.state, roster)).isEmpty();
    assertThat(opensRound(Duration.ZERO)).isTrue();
    refuseNextRound(Reason.BUDGET_EXHAUSTED, roster.getVersion());
    assertThat(opensRound(YEAR)).isFalse();
  }

  @Test
  void newRosterRestartsAFinishedFederation() {
    refuseNextRound(Reason.BUDGET_EXHAUSTED, roster.getVersion() - 1);

    assertThat(OpeningPolicy.findFinishCause(national.state, roster)).isEmpty();
    assertThat(opensRound(Duration.ZERO)).isTrue();
  }

  @Test
  void consecutiveRefusalsBackOffUntilAResume() {
    List<Integer> delaySeconds = new ArrayList<>();

    for (int count = 0; count < 40; count++) {
      refuseNextRound(Reason.BELOW_FLOOR, roster.getVersion());
      delaySeconds.add(
          IntStream.range(0, 100)
              .filter(seconds -> opensRound(Duration.ofSeconds(seconds)))
              .findFirst()
              .orElseThrow());
    }
    resumeTraining();

    assertThat(delaySeconds).startsWith(0, 0, 1, 2, 4, 8, 16, 30).endsWith(30);
    assertThat(opensRound(Duration.ZERO)).isTrue();
  }

  @Test
  void resumeDoesNotPassMaxRounds() {
    for (int count = 0; count < MAX_ROUNDS; count++) {
      assertThat(OpeningPolicy.findFinishCause(national.state, roster)).isEmpty();
      refuseNextRound(Reason.BELOW_FLOOR, roster.getVersion());
    }

    resumeTraining();

    assertThat(opensRound(YEAR)).isFalse();
    assertThat(OpeningPolicy.findFinishCause(national.state, roster))
        .contains("round 100 was the last that max_rounds allows");
  }

  private void refuseNextRound(Reason reason, long rosterVersion) {
    long round = national.getRound().getNumber() + 1;
    Command.Builder open = national.createOpen(round, 2);
    open.getOpenBuilder().setRosterVersion(rosterVersion);
    national.apply(open);
    national.apply(Commands.createRefusal(round, reason, "").toBuilder());
  }

  private void resumeTraining() {
    national.apply(
        Commands.forRound(0).setControl(ControlRequest.newBuilder().setSetPaused(false)));
  }

  private boolean opensRound(Duration sinceOpening) {
    return OpeningPolicy.findDueTask(
            national.state, roster, 0, new TaskOpenings(), new PolicyClock(sinceOpening.toNanos()))
        .isPresent();
  }
}
