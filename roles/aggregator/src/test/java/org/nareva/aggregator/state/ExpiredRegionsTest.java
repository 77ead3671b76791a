package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.Phase;

class ExpiredRegionsTest {
  @Test
  void pendingRosterEndsTheWaitForAnExpiredRegion(@TempDir Path directory) {
    Roster roster = new TestRoster(directory, Schedule.DEFAULT).roster;
    GroupState.Builder state = GroupTransitions.INITIAL_STATE.toBuilder();
    state.addRostersBuilder().setVersion(1);
    state.getRoundBuilder().setNumber(1).setRosterVersion(1).setPhase(Phase.PHASE_COLLECTING);
    state.getRoundBuilder().addChildrenBuilder().setId("region-0").setAccepted(true);
    state.getRoundBuilder().addChildrenBuilder().setId("region-1");
    assertThat(Rosters.declineExpiredRegions(state.build(), roster, Instant.MAX)).isEmpty();

    state.addRostersBuilder().setVersion(2);
    assertThat(Rosters.declineExpiredRegions(state.build(), roster, Instant.EPOCH)).isEmpty();

    List<Command> declines = Rosters.declineExpiredRegions(state.build(), roster, Instant.MAX);
    assertThat(declines).extracting(Command::getChildId).containsExactly("region-1");
    GroupState next = GroupTransitions.apply(Tier.NATIONAL, state.build(), declines.getFirst());
    assertThat(next.getRound().getChildrenList()).noneMatch(Rounds::isUndecided);
  }
}
