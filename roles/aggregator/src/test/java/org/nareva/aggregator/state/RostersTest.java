package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.CommittedRoster;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

class RostersTest {
  @Test
  void publicationIsRetriedUntilTheLeadersInstalledRosterIsCommitted() {
    GroupState state =
        GroupState.newBuilder().addRosters(CommittedRoster.newBuilder().setVersion(2)).build();

    assertThatThrownBy(() -> Rosters.requireCommitted(state, 3))
        .isInstanceOfSatisfying(
            RefusedException.class,
            refusal -> assertThat(refusal.getReason()).isEqualTo(Reason.ROUND_NOT_READY));
    assertThatCode(() -> Rosters.requireCommitted(state, 2)).doesNotThrowAnyException();
    assertThatCode(() -> Rosters.requireCommitted(state, 1)).doesNotThrowAnyException();
  }
}
