package org.nareva.aggregator.state;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.aggregator.state.TestRoster.assertProposesRefusal;
import static org.nareva.aggregator.state.TestRoster.getProposals;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.aggregator.v1.ChildAnswer;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.CommittedRoster;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RegionProgress;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Version;

class NationalPolicyTest {
  private static final Duration PERIOD = Duration.ofMinutes(20);
  private static final Duration DEADLINE = Duration.ofMinutes(15);
  private static final Duration GRACE = Duration.ofMinutes(3);
  private static final Duration CHECK_IN_WINDOW = Duration.ofMinutes(1);
  private static final int MAX_ROUNDS = 2;
  private static final BlobRef MODEL =
      BlobRef.newBuilder().setHash(Hashes.compute(new byte[0])).build();

  private static Roster roster;
  private static List<Signed> roundKeys;

  private final TestGroup national = new TestGroup(Tier.NATIONAL);
  private int keyCount = Roster.KEY_HOLDER_COUNT;
  private int lostKeyCount;
  private boolean hasKeyReport = true;
  private boolean reachesRegion = true;
  private final Map<String, ChildReport> reports = new HashMap<>();

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    Schedule schedule =
        new Schedule(
            PERIOD, DEADLINE, GRACE, CHECK_IN_WINDOW, Duration.ofSeconds(30), MAX_ROUNDS, false);
    TestRoster fixture = new TestRoster(directory, schedule);
    roster = fixture.roster;
    roundKeys = fixture.createRoundKeys(1);
  }

  @Test
  void versionZeroComesFirst() {
    national.state = GroupTransitions.INITIAL_STATE;

    assertThat(decideActions(PERIOD)).containsExactly(new Action.Initialize());
  }

  @Test
  void firstRoundOpensAtOnceWithEveryRegionAndTheBarredSites() {
    national.apply(Commands.forRound(0).setBarSite("barred"));

    Command open = getOnlyProposal(decideActions(ZERO));

    assertThat(open.getRound()).isEqualTo(1);
    assertThat(open.getOpen().getBarredSitesList()).containsExactly("barred");
    assertThat(open.getOpen().getChildrenList())
        .extracting(region -> region.getId() + ":" + region.getRosterSiteCount())
        .containsExactly("region-0:10", "region-1:10");
  }

  @Test
  void nextRoundWaitsForThePeriod() {
    openAndRefuse(1);

    assertThat(decideActions(PERIOD.minusNanos(1))).isEmpty();
    assertThat(getOnlyProposal(decideActions(PERIOD)).getRound()).isEqualTo(2);
  }

  @Test
  void noRoundOpensWhilePaused() {
    national.apply(Commands.forRound(0).setControl(ControlRequest.newBuilder().setSetPaused(true)));

    assertThat(decideActions(PERIOD)).isEmpty();
  }

  @Test
  void noRoundOpensAfterMaxRounds() {
    openAndRefuse(MAX_ROUNDS);

    assertThat(decideActions(PERIOD)).isEmpty();
  }

  @Test
  void specIsProposedAsSoonAsEveryRegionHasAnswered() {
    openAndReport(true, 10, 10);

    RoundSpec spec = RoundSpec.verify(getOnlyProposal(decideActions(ZERO)).getSetSpec(), roster);

    assertThat(spec.getMessage().getCheckedIn()).isEqualTo(20);
    assertThat(spec.getMessage().getFloor()).isEqualTo(14);
    assertThat(spec.getMessage().getModelHash()).isEqualTo(MODEL.getHash());
    assertThat(spec.getMessage().getRoundKeysList()).isEqualTo(roundKeys);
  }

  @Test
  void specWaitsForTheCheckInWindowWhileSitesMayAnswer() {
    openAndReport(false, 8, 8);

    assertThat(decideActions(CHECK_IN_WINDOW.minusNanos(1)))
        .containsExactly(new Action.CollectKeys(1));
    assertThat(getOnlyProposal(decideActions(CHECK_IN_WINDOW)).hasSetSpec()).isTrue();
  }

  @Test
  void pendingRosterEndsARoundWithTooFewKeysAfterTheCheckInWindow() {
    openAndReport(true, 10, 10);
    national.apply(
        Commands.forRound(0)
            .setAddRoster(CommittedRoster.newBuilder().setVersion(2).setFile(MODEL)));
    assertThat(getOnlyProposal(decideActions(CHECK_IN_WINDOW)).hasSetSpec()).isTrue();

    keyCount = 4;

    assertThat(decideActions(CHECK_IN_WINDOW.minusNanos(1)))
        .containsExactly(new Action.CollectKeys(1));
    assertProposesRefusal(decideActions(CHECK_IN_WINDOW), Reason.TOO_FEW_KEY_HOLDERS);
  }

  @Test
  void specNeedsFiveKeysBeforeTheDeadline() {
    openAndReport(true, 10, 10);
    keyCount = 4;
    assertThat(decideActions(DEADLINE.minusNanos(1))).containsExactly(new Action.CollectKeys(1));
    assertProposesRefusal(decideActions(DEADLINE), Reason.TOO_FEW_KEY_HOLDERS);

    keyCount = 5;

    assertThat(getOnlyProposal(decideActions(DEADLINE.minusNanos(1))).hasSetSpec()).isTrue();
    assertProposesRefusal(decideActions(DEADLINE), Reason.DEADLINE_MISSED);
  }

  @Test
  void keyHoldersThatWereNotAskedAreNotBlamedForAMissedDeadline() {
    openAndReport(true, 10, 10);
    hasKeyReport = false;

    assertThat(getProposals(decideActions(DEADLINE.minusNanos(1)))).isEmpty();
    assertProposesRefusal(decideActions(DEADLINE), Reason.DEADLINE_MISSED);
  }

  @Test
  void specNeedsARegionWithWorkingDisks() {
    openAndReport(true, 10, 10);
    reports.replaceAll((_, report) -> report.toBuilder().setHasBlockedDisk(true).build());

    assertThat(getProposals(decideActions(DEADLINE.minusNanos(1)))).isEmpty();
    assertProposesRefusal(decideActions(DEADLINE), Reason.TOO_FEW_REGIONS);
  }

  @Test
  void specNeedsRegionsThatAnswerTheLeadersOwnCalls() {
    openAndReport(true, 10, 10);
    reachesRegion = false;
    assertThat(getProposals(decideActions(DEADLINE.minusNanos(1)))).isEmpty();
    assertProposesRefusal(decideActions(DEADLINE), Reason.TOO_FEW_REGIONS);
  }

  @Test
  void roundIsRefusedOnceThreeKeysAreLost() {
    openAndReport(true, 10, 10);
    national.apply(getOnlyProposal(decideActions(ZERO)).toBuilder());

    keyCount = 0;
    lostKeyCount = 2;
    assertThat(getProposals(decideActions(ZERO))).isEmpty();
    lostKeyCount = 3;
    assertProposesRefusal(decideActions(ZERO), Reason.TOO_FEW_KEY_HOLDERS);
  }

  @Test
  void checkInBelowTheFloorIsRefusedAtTheDeadline() {
    openAndReport(false, 10, 7);

    assertThat(getProposals(decideActions(DEADLINE.minusNanos(1)))).isEmpty();
    assertProposesRefusal(decideActions(DEADLINE), Reason.BELOW_FLOOR);
  }

  @Test
  void checkInBelowTheFloorIsRefusedOnceEveryRegionHasAnswered() {
    openAndReport(true, 10, 7);

    assertProposesRefusal(decideActions(ZERO), Reason.BELOW_FLOOR);
  }

  @Test
  void refusalDoesNotDenyTheCheckInsOfSmallRegions() {
    openAndReport(true, 7, 7);

    assertThat(getOnlyProposal(decideActions(ZERO)).getRefuse().getDetail())
        .startsWith("0 sites count towards the floor")
        .contains("a region counts only once 8 of its sites have checked in");
  }

  @Test
  void checkInIsRefusedOnceTheRemainingRegionsCannotReachTheFloor() {
    openAndReport(false, 0, 0);
    national.recordAnswer(0, createRegionRefusal());

    assertProposesRefusal(decideActions(ZERO), Reason.BELOW_FLOOR);
  }

  @Test
  void trainingFinishesWhenNoSiteCanPay() {
    openAndReport(false, 0, 0);
    national.recordAnswer(0, createRegionRefusal().setExhaustedSiteCount(10));
    national.recordAnswer(1, createRegionRefusal().setExhaustedSiteCount(10));

    assertProposesRefusal(decideActions(ZERO), Reason.BUDGET_EXHAUSTED);
  }

  @Test
  void oneExhaustedSiteDoesNotFinishTraining() {
    openAndReport(false, 0, 0);
    national.recordAnswer(0, createRegionRefusal().setExhaustedSiteCount(1));
    national.recordAnswer(1, createRegionRefusal());

    assertProposesRefusal(decideActions(ZERO), Reason.BELOW_FLOOR);
  }

  @Test
  void listIsSealedOnceEveryRegionHasDeliveredOrRefused() {
    national.openWithSpec(1, 2, 8);
    national.deliver(0, 8);
    assertThat(decideActions(ZERO)).containsExactly(new Action.ConfirmKeys(1));

    national.recordAnswer(1, createRegionRefusal());

    assertThat(getOnlyProposal(decideActions(ZERO))).isEqualTo(Commands.createSeal(1));
  }

  @Test
  void graceCountsFromTheAnnouncementOfTheDeadline() {
    national.openWithSpec(1, 2, 8);
    national.deliver(0, 8);
    assertThat(getProposals(decideActions(DEADLINE.minusNanos(1), PERIOD))).isEmpty();
    Command announcement = getOnlyProposal(decideActions(DEADLINE, PERIOD));
    assertThat(announcement.hasAnnounceDeadline()).isTrue();

    national.apply(announcement.toBuilder());

    assertThat(getProposals(decideActions(PERIOD, GRACE.minusNanos(1)))).isEmpty();
    assertThat(getOnlyProposal(decideActions(PERIOD, GRACE))).isEqualTo(Commands.createSeal(1));
  }

  @Test
  void collectionIsRefusedOnceASmallSummaryPutsTheFloorOutOfReach() {
    national.openWithSpec(1, 2, 19);
    assertThat(getProposals(decideActions(ZERO))).isEmpty();

    national.deliver(0, 8);

    assertProposesRefusal(decideActions(ZERO), Reason.BELOW_FLOOR);
  }

  @Test
  void sealedRoundIsPublishedUntilItsTimeLimit() {
    national.openWithSpec(1, 1, 8);
    national.deliver(0, 8);
    national.apply(Commands.createSeal(1).toBuilder());
    Duration limit = DEADLINE.plus(GRACE).plus(GRACE);

    assertThat(decideActions(Duration.ofDays(1), limit.minusNanos(1)))
        .containsExactlyInAnyOrder(new Action.Publish(1));
    assertProposesRefusal(decideActions(limit, limit), Reason.DEADLINE_MISSED);
  }

  @ParameterizedTest
  @CsvSource({"14, 20", "15, 18"})
  void specCountsOnlySitesThatAcceptItsFloor(int minFloor, int expectedSiteCount) {
    openAndReport(true, 10, 10);
    ChildReport.Builder report = reports.get("c0").toBuilder();
    report.getCheckInBuilder().putSiteCountsByMinFloor(minFloor, 2);
    reports.put("c0", report.build());

    national.apply(getOnlyProposal(decideActions(ZERO)).toBuilder());

    assertThat(Rounds.parseSpec(national.getRound()).getCheckedIn()).isEqualTo(expectedSiteCount);
  }

  @Test
  void specDoesNotCountARegionThatReportsItsRefusal() {
    openAndReport(true, 10, 10);
    reports.put("c0", reports.get("c0").toBuilder().setFinishedRound(1).build());

    assertThat(getProposals(decideActions(ZERO))).noneMatch(Command::hasSetSpec);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void refusedRoundCountsAsPaidOnlyAfterAGrant(boolean hasGrants, int expectedCount) {
    openAndReport(true, 10, 10);
    national.apply(getOnlyProposal(decideActions(ZERO)).toBuilder());
    national.recordAnswer(0, createRegionRefusal());
    var progress = RegionProgress.newBuilder().setRound(1).setHasGrants(hasGrants);
    reports.put("c0", reports.get("c0").toBuilder().setProgress(progress).build());

    national.apply(getOnlyProposal(decideActions(ZERO)).toBuilder());

    assertThat(national.getRound().getRefusal().getReason()).isEqualTo(Reason.BELOW_FLOOR);
    assertThat(national.state.getUnservedPaidRounds()).isEqualTo(expectedCount);
  }

  private void openAndRefuse(long round) {
    national.apply(national.createOpen(round, 2));
    national.apply(Commands.createRefusal(round, Reason.BELOW_FLOOR, "").toBuilder());
  }

  private void openAndReport(boolean allAnswered, int... siteCounts) {
    Version initial = Version.newBuilder().setWeights(MODEL).build();
    national.state =
        national.state.toBuilder().setRecentVersions(0, initial.toByteString()).build();
    Command.Builder open = national.createOpen(1, siteCounts.length);
    open.getOpenBuilder().setModel(MODEL);
    national.apply(open);
    for (int index = 0; index < siteCounts.length; index++) {
      var checkIn =
          CheckIn.newBuilder()
              .setRound(1)
              .setSiteCount(siteCounts[index])
              .setIsComplete(allAnswered);
      reports.put("c" + index, ChildReport.newBuilder().setCheckIn(checkIn).build());
    }
    roster.getRegionIds().forEach(id -> reports.put(id, ChildReport.getDefaultInstance()));
  }

  private Set<Action> decideActions(Duration sinceOpening) {
    return decideActions(sinceOpening, ZERO);
  }

  private Set<Action> decideActions(Duration sinceOpening, Duration inPhase) {
    return NationalPolicy.decide(
        national.state,
        new NationalPolicy.Inputs(
            roster,
            hasKeyReport
                ? new PaidRounds.KeyReport(roundKeys.subList(0, keyCount), lostKeyCount, 0)
                : null,
            reachesRegion,
            new Liveness(reports, Set.of(), Set.of()),
            -sinceOpening.toNanos(),
            -inPhase.toNanos(),
            new PolicyClock(0)));
  }

  private static Command getOnlyProposal(Set<Action> actions) {
    assertThat(getProposals(actions)).hasSize(1);
    return getProposals(actions).getFirst();
  }

  private static ChildAnswer.Builder createRegionRefusal() {
    return ChildAnswer.newBuilder()
        .setRefusal(RefusedException.createRefusal(Reason.REGION_TOO_SMALL, ""));
  }
}
