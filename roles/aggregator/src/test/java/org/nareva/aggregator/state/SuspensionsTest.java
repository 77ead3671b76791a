package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Reason;

class SuspensionsTest {
  private final TestGroup national = new TestGroup(Tier.NATIONAL);

  @Test
  void suspensionsExpireAndDoubleAndIgnoreARepeatedCommand() {
    List<Long> joinedRounds = new ArrayList<>();

    for (long round = 1; round <= 400; round++) {
      national.apply(national.createOpen(round, 1));
      if (!Rounds.createView(national.getRound()).containsSuspendedSites("site")) {
        joinedRounds.add(round);
        national.apply(Commands.forRound(round).setSuspendSite("site"));
        national.apply(Commands.forRound(round).setSuspendSite("site"));
      }
      national.apply(Commands.createRefusal(round, Reason.BELOW_FLOOR, "").toBuilder());
    }

    assertThat(joinedRounds).containsExactly(1L, 6L, 15L, 32L, 65L, 130L, 259L, 388L);
  }

  @Test
  void readmissionEndsASuspension() {
    national.apply(Commands.forRound(1).setSuspendSite("site"));
    national.apply(Commands.forRound(1).setSuspendSite("other"));

    national.apply(
        Commands.forRound(0).setControl(ControlRequest.newBuilder().setReadmitSite("site")));

    assertThat(Suspensions.getActive(national.state, 2)).containsOnlyKeys("other");
  }
}
