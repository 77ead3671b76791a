package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Phase;

class ReturningSitesTest {
  private static final ChildReport STARTING = ChildReport.getDefaultInstance();
  private static final ChildReport CHECKED_IN =
      ChildReport.newBuilder().setCheckIn(CheckIn.newBuilder().setSiteCount(1)).build();

  private final ReturningSites sites = new ReturningSites();
  private final Round.Builder round =
      Round.newBuilder()
          .setNumber(1)
          .setPhase(Phase.PHASE_COLLECTING)
          .addChildren(Child.newBuilder().setId("returning"))
          .addChildren(Child.newBuilder().setId("live"));

  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"19, false", "20, true"})
  void checkInCountsWithinAFifthOfThePreviousRound(long delayNanos, boolean expectedSilence) {
    recordAbsence("returning");
    nowNanos = 100;
    round.setNumber(2);
    recordAbsence("returning");
    nowNanos += delayNanos;

    assertThat(isSilent(CHECKED_IN)).isEqualTo(expectedSilence);
  }

  @Test
  void siteThatReturnsAfterTheSpecIsAwaitedOnceItAsksForAGrant() {
    recordAbsence("returning");

    assertThat(isSilent(CHECKED_IN)).isTrue();
    assertThat(isSilent(CHECKED_IN.toBuilder().setGrantRequest(GrantRequest.newBuilder()).build()))
        .isFalse();
    assertThat(isSilent(CHECKED_IN)).isFalse();
  }

  @Test
  void siteThatReturnsBetweenRoundsIsAwaitedOnceItChecksIn() {
    round.setPhase(Phase.PHASE_ENDED);
    recordAbsence("returning");

    assertThat(isSilent(STARTING)).isTrue();
    assertThat(isSilent(CHECKED_IN)).isFalse();
    round.setPhase(Phase.PHASE_COLLECTING);
    assertThat(isSilent(CHECKED_IN)).isFalse();
  }

  @Test
  void siteThatTheSpecCountsIsAwaitedAtOnce() {
    round.getChildrenBuilder(0).setCheckedInSiteCount(1);
    recordAbsence("returning");

    assertThat(isSilent(STARTING)).isFalse();
  }

  @Test
  void everySiteIsAwaitedAfterTheLeaderHeardNone() {
    recordAbsence("returning", "live");

    assertThat(isSilent(STARTING)).isFalse();
  }

  private void recordAbsence(String... siteIds) {
    var _ =
        sites.update(
            round.build(), new Liveness(Map.of(), Set.of(siteIds), Set.of(siteIds)), nowNanos);
  }

  private boolean isSilent(ChildReport report) {
    var heard = new Liveness(Map.of("returning", report), Set.of(), Set.of());
    return sites.update(round.build(), heard, nowNanos).silentIds().contains("returning");
  }
}
