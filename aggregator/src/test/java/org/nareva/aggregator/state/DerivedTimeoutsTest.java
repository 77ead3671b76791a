package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.aggregator.state.TestRoster.getProposals;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.config.Schedule;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckInRequest;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;

/** The detector and both policies under the default schedule. Times are ms from the opening. */
class DerivedTimeoutsTest {
  private static final int NEVER = Integer.MAX_VALUE;
  private static TestRoster fixture;

  private TestGroup group = new TestGroup(Tier.REGIONAL);
  private Tier tier = Tier.REGIONAL;
  private List<Signed> roundKeys = List.of();
  private int electionMillis = -100_000;

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    fixture = new TestRoster(directory, Schedule.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({
    "offline before the opening, 10, 14, -40000, 0",
    "silent during the round, 10, 14, 2000, 6000",
    "needed for the floor, 10, 19, 2000, 32000",
    "needed for 8 sites, 8, 12, 2000, 32000",
    "offline and needed for 8 sites, 8, 12, -40000, 4000"
  })
  void regionWaitsLongOnlyForANeededSite(
      String description, int siteCount, int floor, int lastHeardMillis, int expectedMillis) {
    deliverAllButSiteZero(siteCount, floor);

    assertThat(findProposalTime((site, millis) -> site > 0 || millis <= lastHeardMillis))
        .as(description)
        .isEqualTo(expectedMillis);
  }

  @Test
  void siteIsAwaitedThroughAHeartbeatIntervalAnOutageOfTwoSecondsAndAReconnection() {
    deliverAllButSiteZero(10, 14);

    assertThat(findProposalTime((site, millis) -> site > 0 || millis <= 1000 || millis >= 5000))
        .isEqualTo(NEVER);
  }

  @Test
  void lateHeartbeatsOfOtherSitesExtendTheTimeout() {
    deliverAllButSiteZero(10, 14);

    assertThat(
            findProposalTime(
                (site, millis) -> site > 0 ? (millis / 1000 + site) % 2 == 0 : millis <= 0))
        .isBetween(6000, 8000);
  }

  @Test
  void newLeaderWaitsOneTimeout() {
    deliverAllButSiteZero(10, 14);
    electionMillis = 0;

    assertThat(findProposalTime((site, _) -> site > 0)).isEqualTo(4000);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 32000", "1, -100000, 0", "2, 0, 0"})
  void firstReportWaitsWhileSitesMayBeStarting(long round, int startMillis, int expectedMillis) {
    group.apply(group.createOpen(round, 10));
    electionMillis = startMillis;

    assertThat(
            findActionTime(
                (site, millis) -> site > 1 || (site == 1 && millis >= startMillis + 12_000),
                actions -> actions.stream().anyMatch(Action.Report.class::isInstance)))
        .isEqualTo(expectedMillis);
  }

  @Test
  void firstRoundIsNotRefusedForAMinuteWhileNoSiteHasStarted() {
    group.apply(group.createOpen(1, 10));

    assertThat(findProposalTime((_, _) -> false)).isEqualTo(60_000);
  }

  @ParameterizedTest
  @CsvSource({
    "some sites have not answered, 2, 8, 0, 100",
    "down before the opening, 2, 0, -40000, 100",
    "down since the opening, 2, 0, 0, 1000",
    "its sites may be starting, 1, 0, 100000, 60000"
  })
  void specWaitsOnlyBrieflyForARegion(
      String description, long round, int siteCount, int lastHeardMillis, int expectedMillis) {
    openNationalRound(round, siteCount);

    assertThat(findProposalTime((region, millis) -> region > 0 || millis <= lastHeardMillis))
        .as(description)
        .isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "down before the opening, 0, 12, -40000, 0",
    "down since the opening, 0, 12, 0, 10000",
    "down after its sites joined, 8, 8, 2000, 32000",
    "needed for the floor, 0, 17, -40000, " + NEVER
  })
  void manifestOmitsARegionThatIsDown(
      String description, int siteCount, int floor, int lastHeardMillis, int expectedMillis) {
    openNationalRound(2, siteCount);
    group.apply(Commands.createSpec(2, TestGroup.createSpec(floor)).toBuilder());
    for (int index = 1; index < group.getRound().getChildrenCount(); index++) {
      group.deliver(index, 8);
    }

    assertThat(findProposalTime((region, millis) -> region > 0 || millis <= lastHeardMillis))
        .as(description)
        .isEqualTo(expectedMillis);
  }

  private void deliverAllButSiteZero(int siteCount, int floor) {
    group.apply(group.createOpen(2, siteCount));
    Spec spec = Spec.newBuilder().setCheckedIn(20).setFloor(floor).build();
    group.apply(Commands.createSpec(2, spec.toByteString()).toBuilder());
    for (int index = 1; index < siteCount; index++) {
      group.deliver(index, 1);
    }
  }

  /** Two regions report 8 sites each. Region 0 is one of them unless its count is 0. */
  private void openNationalRound(long round, int firstSiteCount) {
    tier = Tier.NATIONAL;
    group = new TestGroup(tier);
    roundKeys = fixture.createRoundKeys(round);
    BlobRef model = BlobRef.newBuilder().setHash(Hashes.compute(new byte[0])).build();
    Version initial = Version.newBuilder().setWeights(model).build();
    group.state = group.state.toBuilder().setVersions(0, initial.toByteString()).build();
    int regionCount = firstSiteCount == 0 ? 3 : 2;
    Command.Builder open = group.createOpen(round, regionCount);
    open.getOpenBuilder().setModel(model);
    group.apply(open);
    for (int index = 0; index < regionCount; index++) {
      group.checkIn(
          index, CheckInRequest.newBuilder().setSiteCount(index == 0 ? firstSiteCount : 8));
    }
  }

  private int findProposalTime(BiPredicate<Integer, Integer> isHeard) {
    return findActionTime(isHeard, actions -> !getProposals(actions).isEmpty());
  }

  /** Each whole second, a child sends a heartbeat if {@code isHeard(index, millis)}. */
  private int findActionTime(
      BiPredicate<Integer, Integer> isHeard, Predicate<Set<Action>> isExpected) {
    long electionNanos = electionMillis * 1_000_000L;
    var detector = new FailureDetector(tier, electionNanos);
    Round round = group.getRound();
    for (int millis = electionMillis; millis <= 100_000; millis += 100) {
      long nowNanos = millis * 1_000_000L;
      for (int index = 0; index < round.getChildrenCount(); index++) {
        if (millis % 1000 == 0 && isHeard.test(index, millis)) {
          detector.recordActivity(round.getChildren(index).getId(), nowNanos);
        }
      }
      if (millis >= 0) {
        Liveness liveness =
            detector.classifyChildren(round, Schedule.DEFAULT, electionNanos, nowNanos);
        if (isExpected.test(decideActions(liveness, Duration.ofMillis(millis)))) {
          return millis;
        }
      }
    }
    return NEVER;
  }

  private Set<Action> decideActions(Liveness liveness, Duration elapsed) {
    Roster roster = fixture.roster;
    Round round = group.getRound();
    return tier == Tier.REGIONAL
        ? RegionalPolicy.decide(
            round,
            new RegionalPolicy.Inputs(roster, "region-0", Rounds.createView(round), liveness))
        : NationalPolicy.decide(
            group.state,
            new NationalPolicy.Inputs(
                roster,
                new PaidRounds.KeyReport(roundKeys, 0),
                true,
                elapsed,
                elapsed,
                Duration.ZERO,
                liveness));
  }
}
