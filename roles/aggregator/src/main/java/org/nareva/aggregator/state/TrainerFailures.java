package org.nareva.aggregator.state;

import java.util.List;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.v1.FailureCount;

/**
 * Pauses training once the rounds' noised failure counts show that many trainers fail.
 *
 * <p>The test is a Shiryaev-Roberts statistic for each of a few failing fractions. A round adds its
 * prior weight to each, and multiplies it by the likelihood ratio of that fraction against the
 * tolerated one. While no more than the tolerated fraction fails, a ratio has a mean of at most 1.
 * A budget's weights sum to 1. So by Ville's inequality, the mean of the statistics reaches {@code
 * 1 / p} during a whole budget with probability at most {@code p}. If turnover among sites allows R
 * saved rounds against T planned ones, the bound is {@code p (1 + R / T) / 2}.
 * journal/rounds/failure-count.md compares other tests.
 */
public final class TrainerFailures {
  private static final double TOLERATED_FRACTION = 0.1;
  private static final double FALSE_ALARM_PROBABILITY = 1e-4;

  private static final List<Double> FAILING_FRACTIONS = List.of(0.2, 0.5, 1.0);

  /** The prior weight of failures that begin with training, or continue after a pause. */
  private static final double INITIAL_WEIGHT = 0.5;

  /** Keeps a statistic finite. Lowering a likelihood ratio cannot cause an alarm. */
  private static final double MAX_LOG_RATIO = 100;

  private TrainerFailures() {}

  /** {@code failureSum} is the failure coordinate of the sum of {@code siteCount} releases. */
  public static FailureCount readCount(
      int failureSum, int siteCount, Calibration calibration, Budget budget) {
    return FailureCount.newBuilder()
        .setEstimate(failureSum * calibration.getUnit())
        .setStandardDeviation(calibration.getStandardDeviation(siteCount) * calibration.getUnit())
        .setBudgetShare(budget.share() / budget.plannedRounds())
        .build();
  }

  /** Returns the evidence as a fraction, at most 1, of what pauses training. */
  public static double getEvidence(GroupState state) {
    double sum = state.getFailureStatisticsList().stream().reduce(0.0, Double::sum);
    return Math.min(1, FALSE_ALARM_PROBABILITY * sum / FAILING_FRACTIONS.size());
  }

  /** Adds the count of the round that has just been saved. */
  static GroupState recordCount(GroupState state, FailureCount count) {
    int lastIndex = state.getRecentRoundsCount() - 1;
    int siteCount = state.getRecentRounds(lastIndex).getSiteCount();
    GroupState.Builder next = state.toBuilder().clearFailureStatistics();
    next.setRecentRounds(
        lastIndex, state.getRecentRounds(lastIndex).toBuilder().setFailureCount(count));
    for (int index = 0; index < FAILING_FRACTIONS.size(); index++) {
      double previous =
          index < state.getFailureStatisticsCount()
              ? state.getFailureStatistics(index)
              : INITIAL_WEIGHT;
      next.addFailureStatistics(
          (previous + (1 - INITIAL_WEIGHT) * count.getBudgetShare())
              * computeLikelihoodRatio(count, siteCount, FAILING_FRACTIONS.get(index)));
    }
    if (getEvidence(next.build()) >= 1) {
      next.setPauseCause(
          "many sites' trainers fail: about %s of %s in round %s"
              .formatted(
                  Math.clamp(Math.round(count.getEstimate()), 0, siteCount),
                  siteCount,
                  state.getRound().getNumber()));
    }
    return next.build();
  }

  /** Uses StrictMath, since every replica must compute the same bits. */
  private static double computeLikelihoodRatio(FailureCount count, int siteCount, double fraction) {
    double deviation = count.getStandardDeviation();
    double excess = (count.getEstimate() - TOLERATED_FRACTION * siteCount) / deviation;
    double shift = (fraction - TOLERATED_FRACTION) * siteCount / deviation;
    return StrictMath.exp(Math.min(MAX_LOG_RATIO, shift * (excess - shift / 2)));
  }
}
