package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ContinuityRuleTest {
  @Test
  void majorityOfConfirmedProcessesConfirmsNewTerm() {
    assertThat(ContinuityRule.confirmsTerm(5, 3, List.of(4L, 2L))).isTrue();
    assertThat(ContinuityRule.confirmsTerm(5, 1, List.of(4L))).isTrue();
  }

  /** The survivors may be the replicas that lacked the newest entries. */
  @Test
  void minorityOfConfirmedProcessesDoesNot() {
    assertThat(ContinuityRule.confirmsTerm(5, 3, List.of(4L, 0L, 0L))).isFalse();
    assertThat(ContinuityRule.confirmsTerm(5, 4, List.of(4L, 4L, 0L, 0L))).isFalse();
    assertThat(ContinuityRule.confirmsTerm(0, 1, List.of(0L))).isFalse();
  }

  @Test
  void onePeerThatConfirmedSameTermSuffices() {
    assertThat(ContinuityRule.confirmsTerm(5, 3, List.of(0L, 5L))).isTrue();
  }
}
