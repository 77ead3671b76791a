package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Silences;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.SealRule;
import org.nareva.protocol.v1.Spec;
import org.opentest4j.MultipleFailuresError;

/**
 * The detector and the regional policy, evaluated only at events and deadlines. Every site but site
 * 0 has delivered. Times are milliseconds from the opening.
 */
class FailureDetectorTest {
  private static final int NEVER = Integer.MAX_VALUE;

  private static Roster roster;

  private SealRule sealRule = SealRule.SEAL_WITHOUT_SILENT_SITES;
  private final TestGroup region = new TestGroup(Tier.REGIONAL);
  private Schedule schedule = Schedule.DEFAULT;
  private int failureMillis = NEVER;
  private int recoveryMillis = NEVER;
  private boolean changesLeader;
  private boolean hasFollowers = true;

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    roster = new TestRoster(directory, Schedule.DEFAULT).roster;
  }

  @Test
  void everySiteIsAwaitedUntilItIsAbsentWithoutAMargin() {
    sealRule = SealRule.SEAL_WITHOUT_ABSENT_SITES;
    deliverAllButSiteZero(10);

    assertThat(findDecisionTime((site, millis) -> site > 0 || millis <= -40_000)).isEqualTo(3250);
    assertThat(findDecisionTime((site, millis) -> site > 0 || millis <= 2000)).isEqualTo(32_000);
    assertThat(findDecisionTime((site, millis) -> site > 0 || millis <= 1000 || millis >= 6000))
        .isEqualTo(NEVER);
  }

  @ParameterizedTest
  @CsvSource({
    "offline before the opening, 10, SEAL_WITHOUT_SILENT_SITES, -40000, 0",
    "silent just before the opening, 10, SEAL_WITHOUT_SILENT_SITES, -10000, 3250",
    "silent during the round, 10, SEAL_WITHOUT_SILENT_SITES, 2000, 5250",
    "silent late in the round, 10, SEAL_WITHOUT_SILENT_SITES, 80000, 88000",
    "needed for 8 sites only, 8, SEAL_WITHOUT_SILENT_SITES, 2000, 5250",
    "needed for the margin, 10, SEAL_WITHOUT_ABSENT_SITES, 2000, 32000",
    "needed for 8 sites and the margin, 8, SEAL_WITHOUT_ABSENT_SITES, 2000, 32000",
    "offline and needed for the margin, 8, SEAL_WITHOUT_ABSENT_SITES, -40000, 3250",
    "needed for the floor, 10, SEAL_WITH_ALL_SITES, 2000, 2147483647",
    "needed for 8 sites and the floor, 8, SEAL_WITH_ALL_SITES, 2000, 2147483647"
  })
  void regionWaitsLongOnlyForANeededSite(
      String description, int siteCount, SealRule rule, int lastHeardMillis, int expectedMillis) {
    sealRule = rule;
    deliverAllButSiteZero(siteCount);

    assertThat(findDecisionTime((site, millis) -> site > 0 || millis <= lastHeardMillis))
        .as(description)
        .isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"40, true, 3250", "100, true, 6250", "160, true, 7250", "40, false, 5250"})
  void standbyAwaitsAnUnheardSiteForOneHeartbeatIntervalOfItsRegion(
      int siteCount, boolean hasReceipt, int expectedMillis) {
    Round.Builder round = Round.newBuilder().setNumber(2).setPhase(Phase.PHASE_COLLECTING);
    round
        .getAssignmentBuilder()
        .setNumber(1)
        .addAllRequiredSiteIds(hasReceipt ? List.of("site-1") : List.of());
    List<String> ids = IntStream.range(0, siteCount).mapToObj(index -> "site-" + index).toList();
    var detector = new FailureDetector(Tier.REGIONAL, schedule, 0);

    int millis = 0;
    while (!detector
        .classifyChildren(ids, round.build(), schedule, new PolicyClock(millis * 1_000_000L))
        .silentIds()
        .contains("site-0")) {
      millis += 250;
      var _ = detector.recordActivity("site-1", millis * 1_000_000L);
    }

    assertThat(millis).isEqualTo(expectedMillis);
  }

  @Test
  void explicitTimeoutAppliesToANeededSiteToo() {
    Duration timeout = Duration.ofSeconds(5);
    schedule = new Schedule(Duration.ZERO, timeout, timeout, timeout, timeout, 0, false);
    deliverAllButSiteZero(8);

    assertThat(findDecisionTime((site, millis) -> site > 0 || millis <= 2000)).isEqualTo(7000);
    assertThat(findDecisionTime((site, _) -> site > 0)).isEqualTo(5000);
  }

  @Test
  void siteIsAwaitedThroughAnOutageOfTwoSecondsAndAReconnection() {
    deliverAllButSiteZero(10);

    assertThat(findDecisionTime((site, millis) -> site > 0 || millis <= 1000 || millis >= 4250))
        .isEqualTo(NEVER);
  }

  @Test
  void regionWithoutFollowersAwaitsARetransmissionAfterAnOutageOfTwoSeconds() {
    hasFollowers = false;
    deliverAllButSiteZero(10);
    assertThat(findDecisionTime((site, millis) -> site > 0 || millis <= 1000 || millis >= 5500))
        .isEqualTo(NEVER);
    assertThat(findDecisionTime((site, millis) -> site > 0 || millis <= 1000)).isEqualTo(6250);
  }

  @Test
  void leaderThatHearsNobodyWaitsTenSecondsMore() {
    deliverAllButSiteZero(10);

    assertThat(findDecisionTime((_, millis) -> millis <= 1000)).isEqualTo(14_250);
  }

  @Test
  void commonDelaysExtendTheTimeoutByAtMostFiveSeconds() {
    deliverAllButSiteZero(10);
    Set<Integer> overloadedTimes = Set.of(2000, 7000, 15_000, 23_000);

    assertThat(
            findDecisionTime(
                (site, millis) ->
                    millis <= 0
                        || (site > 0 ? millis % 3000 == 0 : overloadedTimes.contains(millis))))
        .isEqualTo(23_000 + 3250 + 5000);
  }

  @Test
  void ownDelayExtendsTheTimeoutByAtMostTwoSecondsAndIsForgotten() {
    deliverAllButSiteZero(10);

    assertThat(findDecisionTime((site, millis) -> site > 0 || millis <= 0 || millis == 3000))
        .isEqualTo(3000 + 3250 + 2000);
    assertThat(
            findDecisionTime(
                (site, millis) -> site > 0 || millis <= 0 || (millis >= 3000 && millis <= 9000)))
        .isEqualTo(9000 + 3250);
  }

  @ParameterizedTest
  @CsvSource({"1000, 2000, 2500, 4750", "1000, 4000, 9000, 10000"})
  void newLeaderOmitsOnlyTheTimeWithoutALeaderAndWaitsAtLeastOneSecond(
      int lastHeardMillis, int failure, int election, int expectedMillis) {
    deliverAllButSiteZero(10);
    failureMillis = failure;
    recoveryMillis = election;
    changesLeader = true;

    assertThat(findDecisionTime((site, millis) -> site > 0 || millis <= lastHeardMillis))
        .isEqualTo(expectedMillis);
  }

  @Test
  void stalledLeaderFirstReadsTheMessagesThatWait() {
    deliverAllButSiteZero(10);
    failureMillis = 1000;
    recoveryMillis = 60_000;

    assertThat(findDecisionTime((site, millis) -> site > 0 || millis < 1000 || millis > 60_500))
        .isEqualTo(NEVER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void regionKeepsItsReceiptsWhileItsSitesReconnectAfterItsOwnOutage(boolean isPaused) {
    sealRule = SealRule.SEAL_WITHOUT_ABSENT_SITES;
    deliverAllButSiteZero(8);
    failureMillis = isPaused ? 1000 : NEVER;
    recoveryMillis = 50_000;
    assertThat(
            findDecisionTime(
                (site, millis) -> millis <= 1000 || millis >= (site > 0 ? 52_000 : 60_000)))
        .isEqualTo(NEVER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderElectedDuringAnOutageStartsTheAbsenceTimeoutAtItsEnd(boolean inheritsSilences) {
    List<String> ids = List.of("offline", "reconnected");
    var detector = new FailureDetector(Tier.REGIONAL, schedule, 0);
    if (inheritsSilences) {
      var predecessor = new FailureDetector(Tier.REGIONAL, schedule, 0);
      ids.forEach(id -> predecessor.recordActivity(id, 0));
      detector.inheritSilences(ids, predecessor.exportSilences(ids, 0));
    }
    Round round = Round.newBuilder().setNumber(2).build();

    long seconds = -1;
    Liveness liveness;
    do {
      long nowNanos = ++seconds * 1_000_000_000;
      if (seconds >= 50) {
        detector.recordActivity("reconnected", nowNanos);
      }
      liveness = detector.classifyChildren(ids, round, schedule, new PolicyClock(nowNanos));
    } while (seconds < 50 || liveness.absentIds().isEmpty());

    assertThat(seconds).isEqualTo(50 + FailureDetector.ABSENCE_TIMEOUT.toSeconds());
  }

  @Test
  void childIsSilentOnlyOneTimeoutAfterTheLeadersOwnOutage() {
    List<String> ids = List.of("offline", "reconnected");
    var detector = new FailureDetector(Tier.REGIONAL, schedule, 0);
    ids.forEach(id -> detector.recordActivity(id, 0));
    Round round = Round.newBuilder().setNumber(2).build();

    long millis = 0;
    Liveness liveness;
    do {
      millis += 250;
      long nowNanos = millis * 1_000_000;
      if (millis >= 50_000) {
        detector.recordActivity("reconnected", nowNanos);
      }
      liveness = detector.classifyChildren(ids, round, schedule, new PolicyClock(nowNanos));
    } while (millis < 50_000 || liveness.silentIds().isEmpty());

    assertThat(millis).isEqualTo(50_000 + 3250);
  }

  @Test
  void firstRoundIsNotRefusedForAMinuteWhileNoSiteHasStarted() {
    region.apply(region.createOpen(1, 10));

    assertThat(findDecisionTime((_, _) -> false)).isEqualTo(60_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleSiteIsNotSilentBeforeItsAnnouncedHeartbeat(boolean hasNewLeader) {
    List<String> ids = List.of("idle", "other");
    var detector = new FailureDetector(Tier.REGIONAL, schedule, 0);
    detector.recordReport("idle", ChildReport.newBuilder().setIntervalMillis(4000).build(), 0);
    var successor = new FailureDetector(Tier.REGIONAL, schedule, 0);
    successor.inheritSilences(ids, detector.exportSilences(ids, 0));
    FailureDetector leader = hasNewLeader ? successor : detector;
    Round round = Round.newBuilder().setNumber(2).build();

    long millis = -250;
    do {
      millis += 250;
      leader.recordActivity("other", millis * 1_000_000);
    } while (leader
        .classifyChildren(ids, round, schedule, new PolicyClock(millis * 1_000_000))
        .silentIds()
        .isEmpty());

    assertThat(millis).isEqualTo(7000);
  }

  @ParameterizedTest
  @CsvSource({"1, 10", "2, 30"})
  void regionGetsTheLongerTimeoutOnlyOnceItHasOpenedTheRound(
      int reportedRound, int expectedSeconds) {
    List<String> ids = List.of("paused", "other");
    var detector = new FailureDetector(Tier.NATIONAL, schedule, 0);
    var checkIn = CheckIn.newBuilder().setRound(reportedRound);
    detector.recordReport("paused", ChildReport.newBuilder().setCheckIn(checkIn).build(), 0);
    Round round = Round.newBuilder().setNumber(2).build();

    long seconds = -1;
    do {
      detector.recordActivity("other", ++seconds * 1_000_000_000);
    } while (detector
        .classifyChildren(ids, round, schedule, new PolicyClock(seconds * 1_000_000_000))
        .absentIds()
        .isEmpty());

    assertThat(seconds).isEqualTo(expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 32", "1, -100, 0", "2, 0, 8"})
  void onlyTheFirstRoundWaitsWhileFurtherSitesStart(
      int roundNumber, int electionSeconds, int expectedSeconds) {
    List<String> ids = List.of("offline", "late", "running");
    var detector = new FailureDetector(Tier.REGIONAL, schedule, electionSeconds * 1_000_000_000L);
    Round round = Round.newBuilder().setNumber(roundNumber).build();

    long seconds = electionSeconds - 1L;
    Liveness liveness;
    do {
      long nowNanos = ++seconds * 1_000_000_000;
      detector.recordActivity("running", nowNanos);
      if (seconds >= electionSeconds + 12) {
        detector.recordActivity("late", nowNanos);
      }
      Round current = seconds < 0 ? Round.getDefaultInstance() : round;
      liveness = detector.classifyChildren(ids, current, schedule, new PolicyClock(nowNanos));
    } while (seconds < 0 || !liveness.silentIds().contains("offline"));

    assertThat(seconds).isEqualTo(expectedSeconds);
  }

  @Test
  @ExpectedToFail(
      value = "only earlier delays extend the timeout",
      withExceptions = MultipleFailuresError.class)
  void liveSiteIsAwaitedThroughItsFirstLongDelay() {
    deliverAllButSiteZero(10);

    int sealMillis =
        findDecisionTime((site, millis) -> site > 0 || millis <= 1000 || millis >= 6000);

    assertSoftly(softly -> softly.assertThat(sealMillis).isEqualTo(NEVER));
  }

  @ParameterizedTest
  @CsvSource({
    "100, 100, 600, 200, 1000",
    "100, 100, 6000, 250, 3000",
    "400, 400, 60000, 250, 8000",
    "100, 4, 6000, 250, 120",
    "8, 8, 60000, 250, 400",
    "100, 4, 6000, 6000, 120",
    "8, 8, 60000, 1000, 2400",
    "8, 8, 60000, 6000, 8000"
  })
  void heartbeatIntervalGrowsWithTheAwaitedSitesTheRoundsAgeAndTheDelays(
      int siteCount, int liveCount, int ageMillis, int gapMillis, int expectedMillis) {
    region.apply(region.createOpen(2, siteCount));
    List<String> ids = region.getRound().getChildrenList().stream().map(Child::getId).toList();
    ChildReport report = ChildReport.newBuilder().setIntervalMillis(250).build();
    var detector = new FailureDetector(Tier.REGIONAL, schedule, 0);
    ids.forEach(id -> detector.recordReport(id, report, 0));
    var _ = detector.classifyChildren(ids, region.getRound(), schedule, new PolicyClock(0));
    long nowNanos = ageMillis * 1_000_000L;
    for (long millis = gapMillis; millis <= ageMillis; millis += gapMillis) {
      for (String id : ids.subList(0, liveCount)) {
        detector.recordReport(id, report, millis * 1_000_000);
      }
    }

    var _ = detector.classifyChildren(ids, region.getRound(), schedule, new PolicyClock(nowNanos));

    assertThat(detector.getMinHeartbeatInterval()).isEqualTo(Duration.ofMillis(expectedMillis));
  }

  @ParameterizedTest
  @CsvSource({"200, 250, 1500", "100, 250, 8000", "200, 6000, 8000"})
  void heartbeatIntervalIsShortWhileManySitesUploadWithoutAnOverload(
      int uploadingCount, int gapMillis, int expectedMillis) {
    region.apply(region.createOpen(2, 400));
    List<String> ids = region.getRound().getChildrenList().stream().map(Child::getId).toList();
    ChildReport report = ChildReport.newBuilder().setIntervalMillis(250).build();
    var detector = new FailureDetector(Tier.REGIONAL, schedule, 0);
    var _ = detector.classifyChildren(ids, region.getRound(), schedule, new PolicyClock(0));
    long nowNanos = 12_000_000_000L;
    for (long nanos = 0; nanos <= nowNanos; nanos += gapMillis * 1_000_000L) {
      for (String id : ids) {
        detector.recordReport(id, report, nanos);
      }
    }
    ids.subList(0, uploadingCount).forEach(id -> detector.recordUpload(id, nowNanos));

    var _ = detector.classifyChildren(ids, region.getRound(), schedule, new PolicyClock(nowNanos));

    assertThat(detector.getMinHeartbeatInterval()).isEqualTo(Duration.ofMillis(expectedMillis));
  }

  @Test
  void successorDoesNotExpectASiteThatHadDisconnected() {
    List<String> ids = List.of("live", "stopped");
    var detector = new FailureDetector(Tier.REGIONAL, schedule, 0);
    ids.forEach(id -> detector.recordReport(id, ChildReport.getDefaultInstance(), 0));
    detector.recordDisconnection("stopped");

    var successor = new FailureDetector(Tier.REGIONAL, schedule, 0);
    successor.inheritSilences(ids, detector.exportSilences(ids, 0));

    assertThat(successor.getContacts(0))
        .hasEntrySatisfying("live", contact -> assertThat(contact.isReconnecting()).isTrue())
        .hasEntrySatisfying("stopped", contact -> assertThat(contact.isReconnecting()).isFalse());
  }

  @ParameterizedTest
  @CsvSource({"false, 1500, 4500", "true, 1500, 3350", "true, 8000, 9500"})
  void uploadCancelsPartOfTheAnnouncedInterval(
      boolean isUploading, int intervalMillis, int expectedMillis) {
    deliverAllButSiteZero(8);
    List<String> ids = List.of("dropout", "live");
    var detector = new FailureDetector(Tier.REGIONAL, schedule, 0);
    var _ = detector.classifyChildren(ids, region.getRound(), schedule, new PolicyClock(0));
    var report = ChildReport.newBuilder().setIntervalMillis(intervalMillis).build();
    var _ = detector.recordReport("dropout", report, 0);
    if (isUploading) {
      assertThat(detector.recordUpload("dropout", 100_000_000)).isTrue();
    }

    int millis = 100;
    for (; millis < 20_000; millis += 50) {
      var clock = new PolicyClock(millis * 1_000_000L);
      var _ = detector.recordReport("live", ChildReport.getDefaultInstance(), clock.getNowNanos());
      Liveness liveness = detector.classifyChildren(ids, region.getRound(), schedule, clock);
      if (liveness.silentIds().contains("dropout")) {
        break;
      }
    }

    assertThat(millis).isEqualTo(expectedMillis);
  }

  private void deliverAllButSiteZero(int siteCount) {
    region.apply(region.createOpen(2, siteCount));
    Spec spec = Spec.newBuilder().setCheckedIn(20).setFloor(14).build();
    region.apply(Commands.createSpec(2, spec.toByteString()).toBuilder());
    for (int index = 1; index < siteCount; index++) {
      region.deliver(index, 1);
    }
  }

  /** Every 250 ms, a site sends a heartbeat if {@code isHeard(index, millis)}. */
  private int findDecisionTime(BiPredicate<Integer, Integer> isHeard) {
    Round round = region.getRound();
    Round previous = Round.newBuilder().setNumber(round.getNumber() - 1).build();
    List<String> ids = round.getChildrenList().stream().map(Child::getId).toList();
    ChildReport report = ChildReport.newBuilder().setIntervalMillis(250).build();
    var detector = new FailureDetector(Tier.REGIONAL, schedule, -100_000_000_000L, hasFollowers);
    long wakeAtMillis = Long.MIN_VALUE;
    for (int millis = -100_000; millis <= 100_000; millis += 250) {
      long nowNanos = millis * 1_000_000L;
      if (millis > failureMillis && millis < recoveryMillis) {
        continue;
      }
      if (millis == recoveryMillis && changesLeader) {
        Silences silences = detector.exportSilences(ids, failureMillis * 1_000_000L);
        detector = new FailureDetector(Tier.REGIONAL, schedule, nowNanos);
        detector.inheritSilences(ids, silences);
      }
      boolean isWoken = millis == 0 || millis >= wakeAtMillis;
      for (int index = 0; index < ids.size(); index++) {
        isWoken |=
            isHeard.test(index, millis) && detector.recordReport(ids.get(index), report, nowNanos);
      }
      if (isWoken) {
        var clock = new PolicyClock(nowNanos);
        Liveness liveness =
            detector.classifyChildren(ids, millis < 0 ? previous : round, schedule, clock);
        var inputs =
            new RegionalPolicy.Inputs(
                roster,
                "region-0",
                Rounds.createView(round),
                false,
                RoundDirective.newBuilder()
                    .setRound(round.getNumber())
                    .setSealRule(sealRule)
                    .build(),
                liveness);
        if (millis >= 0
            && !TestRoster.getProposals(RegionalPolicy.decide(round, inputs)).isEmpty()) {
          return millis;
        }
        wakeAtMillis = millis + clock.getTimeToDeadline().toMillis();
      }
    }
    return NEVER;
  }
}
