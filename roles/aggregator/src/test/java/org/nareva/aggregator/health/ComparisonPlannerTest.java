package org.nareva.aggregator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nareva.protocol.v1.ComparisonPlan;

class ComparisonPlannerTest {
  private static final double MEBIBYTE = 1 << 20;

  private final ComparisonPlanner planner = new ComparisonPlanner();

  @Test
  void reportsTheTimeForOneMebibyteOnlyWhileTransfersWait() {
    assertThat(planner.planComparison(OptionalDouble.empty(), 0).getSaturatedMillis()).isZero();
    assertThat(planComparison(MEBIBYTE, 0).getSaturatedMillis()).isEqualTo(1000);
    assertThat(planComparison(0, 0).getSaturatedMillis()).isEqualTo(3200);
  }

  @Test
  void declinesNothingOnAFastLink() {
    assertThat(countComparisons(8 * MEBIBYTE, 0, 60)).isEqualTo(120);
  }

  @Test
  void makesComparisonsRareWhileTheLinkStaysSlow() {
    assertThat(countComparisons(MEBIBYTE, 0, 2)).isEqualTo(4);
    assertThat(countComparisons(MEBIBYTE, 2, 30)).isLessThan(10);
    assertThat(countComparisons(MEBIBYTE, 30, 60)).isEqualTo(5);
  }

  @Test
  void startsAgainWhenTheLinkBecomesSlowerOrAfterAPause() {
    assertThat(countComparisons(MEBIBYTE, 0, 60)).isPositive();

    assertThat(countComparisons(0.4 * MEBIBYTE, 60, 62)).isEqualTo(4);
    assertThat(countComparisons(MEBIBYTE, 100, 102)).isEqualTo(4);
  }

  /** Children ask twice a second. */
  private long countComparisons(double rate, int startSeconds, int endSeconds) {
    return IntStream.range(2 * startSeconds, 2 * endSeconds)
        .filter(step -> !planComparison(rate, 500L * step).getIsDeclined())
        .count();
  }

  private ComparisonPlan planComparison(double rate, long millis) {
    return planner.planComparison(OptionalDouble.of(rate), MILLISECONDS.toNanos(millis));
  }
}
