package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.FailureCount;
import org.nareva.protocol.v1.RoundResult;
import org.opentest4j.MultipleFailuresError;

class TrainerFailuresTest {
  private static final int NEVER = Integer.MAX_VALUE;

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({
    // Sites, epsilon, planned rounds, failing sites, first failing round, most rounds to a pause.
    "36, 8, 10, 36, 1, 2",
    "36, 8, 10, 18, 1, 7",
    "36, 3, 100, 36, 1, 73",
    "1400, 3, 2160, 1400, 500, 2",
    "1400, 3, 2160, 700, 500, 9",
    "1400, 3, 2160, 280, 500, 130"
  })
  void pausesSoonAfterManyTrainersStartToFailIn95Of100Runs(
      int siteCount, int epsilon, int roundCount, int failureCount, int firstRound, int maxDelay) {
    var budget = new Budget(epsilon, 1e-6, roundCount);
    int[] delays =
        IntStream.range(0, 100)
            .map(_ -> findPauseRound(siteCount, budget, failureCount, firstRound) - firstRound + 1)
            .sorted()
            .toArray();
    assertThat(delays[0]).isPositive();
    assertThat(delays[94]).isLessThanOrEqualTo(maxDelay);
  }

  @ParameterizedTest
  @CsvSource({"10, 3, 100, 1000", "40, 8, 10, 1000", "1400, 3, 2160, 200"})
  void neverPausesWholeBudgetsAtTheToleratedFraction(
      int siteCount, int epsilon, int roundCount, int runCount) {
    var budget = new Budget(epsilon, 1e-6, roundCount);
    assertThat(
            IntStream.range(0, runCount)
                .map(_ -> findPauseRound(siteCount, budget, siteCount / 10, 1)))
        .containsOnly(NEVER);
  }

  @ParameterizedTest
  @CsvSource({"10, 1, 0.1", "10, 0.3, 0.03", "1, 0.01, 0.01"})
  void roundIsWeightedByItsFractionOfTheWholeCap(
      int roundCount, double taskShare, double expectedWeight) {
    var budget = new Budget(3, 1e-6, roundCount, taskShare);
    Calibration calibration = Calibration.compute(1, 36, 24, budget.getAllowance());

    assertThat(TrainerFailures.readCount(0, 36, calibration, budget).getBudgetShare())
        .isCloseTo(expectedWeight, within(1e-12));
  }

  @Test
  void resumeClearsOnlyTheEvidenceThatCausedAPause() {
    FailureCount count =
        FailureCount.newBuilder()
            .setEstimate(36)
            .setStandardDeviation(8)
            .setBudgetShare(0.1)
            .build();
    ControlRequest resume = ControlRequest.newBuilder().setSetPaused(false).build();
    GroupState state = TrainerFailures.recordCount(createState(36), count);
    assertThat(state.getPauseCause()).isEmpty();

    state = TrainerFailures.recordCount(OperatorTransitions.applyControl(state, resume), count);
    assertThat(state.getPauseCause()).contains("about 36 of 36");

    state = OperatorTransitions.applyControl(state, resume);
    assertThat(state.getPauseCause()).isEmpty();
    assertThat(TrainerFailures.getEvidence(state)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "the noise that hides one of 8 sites also hides the failure of all",
      withExceptions = MultipleFailuresError.class)
  void smallFederationPausesWithinHalfOfItsBudgetInMostRuns() {
    var budget = new Budget(3, 1e-6, 100);

    long pausedCount =
        IntStream.range(0, 100).filter(_ -> findPauseRound(8, budget, 8, 1) <= 50).count();

    assertSoftly(softly -> softly.assertThat(pausedCount).isGreaterThan(50));
  }

  private int findPauseRound(int siteCount, Budget budget, int failureCount, int firstRound) {
    Calibration calibration =
        Calibration.compute(
            1, siteCount, Calibration.computeFloor(0, 2.0 / 3, siteCount), budget.getAllowance());
    GroupState state = createState(siteCount);
    for (int round = 1; round <= budget.plannedRounds(); round++) {
      double mean = round < firstRound ? 0 : failureCount / calibration.getUnit();
      int[] aggregate = {
        0, (int) Math.rint(random.nextGaussian(mean, calibration.getStandardDeviation(siteCount)))
      };
      state =
          TrainerFailures.recordCount(
              state,
              TrainerFailures.readCount(
                  aggregate[calibration.dimension()], siteCount, calibration, budget));
      if (!state.getPauseCause().isEmpty()) {
        return round;
      }
    }
    return NEVER;
  }

  private static GroupState createState(int siteCount) {
    return new TestGroup(Tier.NATIONAL)
        .state.toBuilder()
            .addRecentRounds(RoundResult.newBuilder().setSiteCount(siteCount))
            .build();
  }
}
