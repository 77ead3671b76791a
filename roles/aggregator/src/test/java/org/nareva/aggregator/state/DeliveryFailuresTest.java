package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.aggregator.v1.ChildAnswer;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundView;
import org.opentest4j.MultipleFailuresError;

/** Runs a region's policy and transitions while its site 0 checks in for every round. */
class DeliveryFailuresTest {
  enum Fault {
    NONE,
    DECLINE,
    CRASH,
    LATE_SUMMARY,
    /** No upload of any site completes. */
    FAILED_UPLOADS,
    /** Site 0 pays, but its upload does not complete. */
    FAILED_UPLOAD,
    /** Site 0 pays, but its reservation does not reach the region. */
    LOST_RESERVATION,
    /** The national tier omits the region, and opens the next round before the region learns it. */
    OMITTED_SUMMARY
  }

  private static Roster roster;

  private final TestGroup region = new TestGroup(Tier.REGIONAL);
  private final Map<String, ChildReport> reports = new HashMap<>();
  private final Set<String> absentIds = new HashSet<>();

  /** The rounds in which a site other than site 0 got the spec. */
  private final List<Long> paidRounds = new ArrayList<>();

  private final RoundView.Builder view =
      RoundView.newBuilder().setSpec(TestGroup.createSpec(8)).setRosterVersion(roster.getVersion());

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    roster = new TestRoster(directory, Schedule.DEFAULT).roster;
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE_SUMMARY", "FAILED_UPLOADS"})
  void regionOfEightPaysAtDoublingIntervals(Fault fault) {
    checkInSites(8);

    runRounds(41, fault);

    assertThat(paidRounds).containsExactly(1L, 2L, 3L, 4L, 6L, 9L, 14L, 23L, 40L);
    assertThat(region.getRound().getRefusal().getDetail()).contains(getSiteId(0), "round 73");
  }

  @Test
  void uncountedSiteGetsEverySpecAndCountsAfterOneDelivery() {
    checkInSites(9);

    runRounds(20, Fault.DECLINE);
    assertThat(paidRounds).hasSize(20);
    assertThat(createCheckIn().getSiteCount()).isEqualTo(8);

    runRounds(1, Fault.NONE);
    assertThat(createCheckIn().getSiteCount()).isEqualTo(9);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "1, 4"})
  void newRosterOrResumeEndsTheDelay(long rosterVersion, long resumedRound) {
    checkInSites(8);
    runRounds(4, Fault.LATE_SUMMARY);
    assertThat(createCheckIn().getSiteCount()).isZero();

    view.setRosterVersion(rosterVersion).setResumedRound(resumedRound);
    runRounds(1, Fault.NONE);

    assertThat(paidRounds).endsWith(5L);
  }

  @Test
  void siteThatDeclinesTheFloorDoesNotCompleteTheEight() {
    checkInSites(8);
    ChildReport.Builder report = reports.get(getSiteId(0)).toBuilder();
    report.getCheckInBuilder().putSiteCountsByMinFloor(9, 1);
    reports.put(getSiteId(0), report.build());

    runRounds(1, Fault.DECLINE);

    assertThat(paidRounds).isEmpty();
    assertThat(region.getRound().getRefusal().getDetail()).contains("min_sites");
    assertThat(createCheckIn().getSiteCountsByMinFloorMap()).isEqualTo(Map.of(9, 1));
  }

  @Test
  void refusedRoundNamesTheSiteThatDidNotDeliver() {
    checkInSites(8);

    runRounds(1, Fault.CRASH);

    assertThat(region.state.getRecentRounds(0).hasRefusal()).isTrue();
    assertThat(region.state.getRecentRounds(0).getRefusedChildrenMap())
        .containsOnlyKeys(getSiteId(0));
  }

  @ParameterizedTest
  @EnumSource(names = {"DECLINE", "CRASH"})
  void regionOfEightStopsPayingForASiteThatAlwaysCrashes(Fault fault) {
    checkInSites(8);
    runRounds(4, fault);
    paidRounds.clear();

    runRounds(100, fault);

    assertThat(paidRounds).isEmpty();
    assertThat(region.getRound().getRefusal().getReason()).isEqualTo(Reason.REGION_TOO_SMALL);
    assertThat(createCheckIn().getSiteCount()).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"0, 8", "4, 5"})
  void siteWhoseUploadsFailPaysAtDoublingIntervals(int crashCount, int expectedCount) {
    checkInSites(8);
    runRounds(crashCount, Fault.CRASH);

    assertThat(countReleasesUntilRound30()).isEqualTo(expectedCount);
  }

  @Test
  void recoveredSiteCountsWithinTwoRounds() {
    checkInSites(8);
    runRounds(14, Fault.CRASH);
    paidRounds.clear();

    runRounds(2, Fault.NONE);

    assertThat(paidRounds).containsExactly(15L, 16L);
    assertThat(Rounds.countAcceptedSites(region.getRound())).isEqualTo(8);
  }

  @Test
  void probationSpecReachesOtherSitesOnlyWithTheNationalSpec() {
    checkInSites(9);
    runRounds(4, Fault.CRASH);
    absentIds.remove(getSiteId(0));
    assertThat(createCheckIn().getWithProbation().getSiteCount()).isEqualTo(9);
    view.setProbationSpec(view.getSpec()).clearSpec();

    openRound();
    uploadRelease(0, true);

    assertThat(listOfferedIndexes()).containsExactly(0);
    assertThat(createCheckIn().getSiteCount()).isEqualTo(9);
    view.setSpec(view.getProbationSpec()).clearProbationSpec();
    assertThat(listOfferedIndexes()).hasSize(9);
  }

  @Test
  void regionWithoutASiteOnProbationAwaitsTheNationalSpec() {
    checkInSites(9);
    view.setProbationSpec(view.getSpec()).clearSpec();

    openRound();

    assertThat(region.getRound().getPhase()).isEqualTo(Phase.PHASE_OPEN);
  }

  @Test
  void probationDoesNotStartWhileOtherSitesMayCheckIn() {
    checkInSites(8);
    runRounds(4, Fault.CRASH);
    absentIds.removeAll(Set.of(getSiteId(0), getSiteId(8)));

    openRound();

    assertThat(region.getRound().getPhase()).isEqualTo(Phase.PHASE_OPEN);
  }

  @Test
  void lateSummariesAfterAProbationStartTheBackoff() {
    checkInSites(8);
    runRounds(10, Fault.CRASH);
    paidRounds.clear();

    runRounds(100, Fault.LATE_SUMMARY);

    assertThat(paidRounds).hasSizeLessThanOrEqualTo(10);
  }

  /** Each round is still sealed, without a confirmed delivery, when the next one opens. */
  @Test
  void regionWhoseSummariesAreNeverConfirmedBacksOff() {
    checkInSites(8);

    runRounds(23, Fault.OMITTED_SUMMARY);

    assertThat(region.getRound().getPhase()).isEqualTo(Phase.PHASE_SEALED);
    assertThat(paidRounds).containsExactly(1L, 2L, 3L, 4L, 6L, 9L, 14L, 23L);
  }

  @Test
  void listedRegionWhoseConfirmationsAreOvertakenDoesNotBackOff() {
    checkInSites(8);

    runRounds(20, Fault.NONE);

    assertThat(paidRounds).hasSize(20);
  }

  @Test
  void roundThatAnotherRegionEndsEarlyIsNoFailureOfTheSites() {
    checkInSites(8);

    for (long round = 1; round <= 5; round++) {
      openRound();
      view.putOmittedRounds(round, Reason.BELOW_FLOOR);
    }

    assertThat(createCheckIn().getSiteCount()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void summaryThatAnAbortInterruptsIsNoFailureOfTheSites(boolean isUploadRefused) {
    checkInSites(8);

    for (long round = 1; round <= 6; round++) {
      runRounds(1, Fault.NONE);
      view.putOmittedRounds(round, Reason.BELOW_FLOOR)
          .putAbortedRounds(round, Commands.createAbort(round, Reason.BELOW_FLOOR, "").getRefuse());
      if (isUploadRefused) {
        var closed = RefusedException.createRefusal(Reason.ROUND_CLOSED, "");
        region.apply(
            Commands.forRound(round)
                .setRefuse(RegionalPolicy.selectSummaryRefusal(round, closed, view.build())));
      }
    }

    assertThat(paidRounds).hasSize(6);
  }

  @Test
  void nationalViewNamesTheRoundsThatOmittedARegion() {
    var national = new TestGroup(Tier.NATIONAL);
    national.openWithSpec(1, 2, 8);
    national.deliver(0, 8);
    national.apply(Commands.createSeal(1).toBuilder());
    GroupState state = GroupTransitions.endRound(national.state, 1, null);
    RoundView common = Rounds.createView(state.getRound());

    assertThat(Rounds.addChildFields(common, state, "c0").getOmittedRoundsMap()).isEmpty();
    assertThat(Rounds.addChildFields(common, state, "c1").getOmittedRoundsMap())
        .isEqualTo(Map.of(1L, Reason.DEADLINE_MISSED));
  }

  @Test
  @ExpectedToFail(
      value = "only a paid round shows whether the region's uplink has recovered",
      withExceptions = MultipleFailuresError.class)
  void regionWithARepairedUplinkCountsWithinTwoRounds() {
    checkInSites(8);
    runRounds(14, Fault.LATE_SUMMARY);
    paidRounds.clear();

    runRounds(2, Fault.NONE);

    assertSoftly(softly -> softly.assertThat(paidRounds).isNotEmpty());
  }

  @Test
  void siteWhoseReservationsAreLostPaysAtDoublingIntervals() {
    checkInSites(8);

    runRounds(30, Fault.LOST_RESERVATION);

    assertThat(paidRounds).startsWith(1L, 2L, 3L, 4L);
    long releaseCount = reports.get(getSiteId(0)).getBudget().getTotalSpent() / TestGroup.COST;
    // The backoff of a failed upload allows rounds 1 to 4, 6, 9, 14 and 23.
    assertThat(releaseCount).isLessThanOrEqualTo(8);
  }

  @Test
  void paymentThatIsReportedAfterTheNextOpeningStartsTheBackoff() {
    checkInSites(8);
    runRounds(1, Fault.LOST_RESERVATION);
    runRounds(4, Fault.CRASH);
    ChildReport report = reports.remove(getSiteId(0));
    openRound();
    reports.put(getSiteId(0), report);
    assertThat(createCheckIn().hasWithProbation()).isTrue();

    payWithoutReservation();

    assertThat(createCheckIn().hasWithProbation()).isFalse();
  }

  @Test
  void siteThatPaidInAnEarlierRoundStaysOnProbation() {
    checkInSites(8);
    runRounds(2, Fault.LOST_RESERVATION);
    runRounds(2, Fault.CRASH);
    paidRounds.clear();

    runRounds(20, Fault.CRASH);

    assertThat(paidRounds).isEmpty();
  }

  @Test
  void spareSiteWhoseUploadsFailPaysAtDoublingIntervals() {
    checkInSites(9);

    long releaseCount = countReleasesUntilRound30();

    assertThat(releaseCount).isEqualTo(8);
    assertThat(paidRounds).hasSize(30);
    assertThat(region.state.getRecentRoundsList().getLast().getRefusedChildrenMap())
        .extractingByKey(getSiteId(0))
        .satisfies(refusal -> assertThat(refusal.getDetail()).contains("round 40", "resume"));
  }

  @Test
  void siteThatMissesEachOpeningAndFailsItsUploadPaysAtDoublingIntervals() {
    checkInSites(9);
    List<Long> releaseRounds = new ArrayList<>();

    while (view.getRound() < 30) {
      ChildReport report = reports.remove(getSiteId(0));
      openRound();
      assertThat(region.getRound().getChildren(0).getIsCounted()).isFalse();
      reports.put(getSiteId(0), report);
      collectReleases(view.getRound(), Fault.FAILED_UPLOAD);
      if (region.getRound().getChildren(0).hasOffer()) {
        releaseRounds.add(view.getRound());
      }
    }

    assertThat(releaseRounds).containsExactly(1L, 2L, 3L, 4L, 6L, 9L, 14L, 23L);
  }

  @Test
  @ExpectedToFail(
      value = "the region stores a site's total only at an opening",
      withExceptions = MultipleFailuresError.class)
  void siteThatMissesEachOpeningAndLosesItsReservationsBacksOff() {
    checkInSites(9);

    while (view.getRound() < 30) {
      ChildReport report = reports.remove(getSiteId(0));
      openRound();
      reports.put(getSiteId(0), report);
      collectReleases(view.getRound(), Fault.LOST_RESERVATION);
    }

    assertThat(paidRounds).hasSize(30);
    long releaseCount = reports.get(getSiteId(0)).getBudget().getTotalSpent() / TestGroup.COST;
    assertSoftly(softly -> softly.assertThat(releaseCount).isLessThanOrEqualTo(10));
  }

  @Test
  void spareSiteWhoseReservationsAreLostPaysAtDoublingIntervals() {
    checkInSites(9);

    runRounds(30, Fault.LOST_RESERVATION);

    // Rounds 1 to 5, 7, 10, 15 and 24: the region stores a total only after the first failure.
    assertThat(reports.get(getSiteId(0)).getBudget().getTotalSpent()).isEqualTo(9 * TestGroup.COST);
  }

  @Test
  void spareSiteIsNotAwaitedDuringItsBackoffOrCountedInItsRetry() {
    checkInSites(9);
    runRounds(4, Fault.FAILED_UPLOAD);

    runRounds(1, Fault.NONE);
    assertThat(region.getRound().getPhase()).isEqualTo(Phase.PHASE_SEALED);
    assertThat(createCheckIn().getSiteCount()).isEqualTo(8);
    assertThat(createCheckIn().hasWithProbation()).isFalse();

    runRounds(1, Fault.NONE);
    assertThat(region.getRound().getChildren(0).getIsCounted()).isFalse();
    assertThat(createCheckIn().getSiteCount()).isEqualTo(9);
  }

  @Test
  void siteThatBecomesNeededDuringItsBackoffCostsTheOthersNothing() {
    checkInSites(9);
    runRounds(14, Fault.FAILED_UPLOAD);
    reports.remove(getSiteId(8));
    absentIds.add(getSiteId(8));
    paidRounds.clear();

    runRounds(7, Fault.NONE);
    assertThat(createCheckIn().getSiteCount()).isEqualTo(7);
    runRounds(2, Fault.NONE);

    assertThat(paidRounds).containsExactly(23L);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "1, 16"})
  void newRosterOrResumeEndsTheBackoffOfASpareSite(long rosterVersion, long resumedRound) {
    checkInSites(9);
    runRounds(16, Fault.FAILED_UPLOAD);
    assertThat(region.getRound().getChildren(0).hasOffer()).isFalse();

    view.setRosterVersion(rosterVersion).setResumedRound(resumedRound);
    runRounds(1, Fault.NONE);

    assertThat(Rounds.countAcceptedSites(region.getRound())).isEqualTo(9);
  }

  @Test
  void outagesAndIsolatedFailedUploadsKeepNoSpareSiteOut() {
    checkInSites(9);

    for (int count = 0; count < 3; count++) {
      runRounds(1, Fault.FAILED_UPLOAD);
      runRounds(10, Fault.CRASH);
      runRounds(2, Fault.FAILED_UPLOAD);
      runRounds(1, Fault.NONE);

      assertThat(Rounds.countAcceptedSites(region.getRound())).isEqualTo(9);
    }
  }

  private int countReleasesUntilRound30() {
    int releaseCount = 0;
    while (view.getRound() < 30) {
      runRounds(1, Fault.FAILED_UPLOAD);
      releaseCount += region.getRound().getChildren(0).hasOffer() ? 1 : 0;
    }
    return releaseCount;
  }

  private void checkInSites(int siteCount) {
    for (int index = 0; index < 10; index++) {
      if (index < siteCount) {
        reports.put(
            getSiteId(index),
            ChildReport.newBuilder().setCheckIn(CheckIn.newBuilder().setSiteCount(1)).build());
      } else {
        absentIds.add(getSiteId(index));
      }
    }
  }

  private void runRounds(int roundCount, Fault fault) {
    for (int count = 0; count < roundCount; count++) {
      absentIds.remove(getSiteId(0));
      openRound();
      if (region.getRound().getPhase() == Phase.PHASE_COLLECTING) {
        collectReleases(view.getRound(), fault);
      }
    }
  }

  private void openRound() {
    view.setRound(view.getRound() + 1).setPhase(Phase.PHASE_COLLECTING);
    applyProposals();
    region.apply(RegionalPolicy.createOpening(region.getRound(), createInputs()).toBuilder());
    applyProposals();
  }

  private List<Integer> listOfferedIndexes() {
    return IntStream.range(0, reports.size())
        .filter(index -> Probation.mayOfferSpec(region.getRound(), getSiteId(index), view.build()))
        .boxed()
        .toList();
  }

  private void uploadRelease(int index, boolean completesUpload) {
    long round = view.getRound();
    Offer offer = TestGroup.createOffer(round, getSiteId(index), 1, round * TestGroup.COST);
    region.apply(Commands.forChild(round, getSiteId(index)).setReserve(offer));
    if (completesUpload) {
      region.apply(Commands.forChild(round, getSiteId(index)).setAccept(offer.getPayload()));
    }
  }

  private void payWithoutReservation() {
    ChildReport.Builder report = reports.get(getSiteId(0)).toBuilder();
    report.getBudgetBuilder().setTotalSpent(report.getBudget().getTotalSpent() + TestGroup.COST);
    reports.put(getSiteId(0), report.build());
  }

  private void collectReleases(long round, Fault fault) {
    int firstIndex = fault == Fault.DECLINE || fault == Fault.CRASH ? 1 : 0;
    for (int index = firstIndex; index < reports.size(); index++) {
      // A site declines a round whose view has its refusal.
      if (!listOfferedIndexes().contains(index)
          || region.getRound().getChildren(index).hasRefusal()) {
        continue;
      }
      if (fault == Fault.LOST_RESERVATION && index == 0) {
        payWithoutReservation();
      } else {
        uploadRelease(
            index, fault != Fault.FAILED_UPLOADS && (fault != Fault.FAILED_UPLOAD || index > 0));
      }
    }
    if (listOfferedIndexes().stream().anyMatch(index -> index > 0)) {
      paidRounds.add(round);
    }
    switch (fault) {
      case NONE -> {}
      case FAILED_UPLOADS, FAILED_UPLOAD, LOST_RESERVATION ->
          view.setPhase(Phase.PHASE_DEADLINE_PASSED);
      case OMITTED_SUMMARY -> view.putOmittedRounds(round, Reason.DEADLINE_MISSED);
      case DECLINE ->
          region.apply(
              Commands.forChild(round, getSiteId(0))
                  .setAnswer(
                      ChildAnswer.newBuilder()
                          .setRefusal(RefusedException.createRefusal(Reason.STORAGE_FAILURE, ""))));
      case CRASH -> absentIds.add(getSiteId(0));
      case LATE_SUMMARY -> view.setPhase(Phase.PHASE_SEALED);
    }
    applyProposals();
  }

  private void applyProposals() {
    TestRoster.getProposals(RegionalPolicy.decide(region.getRound(), createInputs()))
        .forEach(command -> region.apply(command.toBuilder()));
  }

  private CheckIn createCheckIn() {
    return RegionalPolicy.createReport(region.getRound(), createInputs()).getCheckIn();
  }

  private RegionalPolicy.Inputs createInputs() {
    return new RegionalPolicy.Inputs(
        roster, "region-0", view.build(), false, new Liveness(reports, absentIds, absentIds));
  }

  private static String getSiteId(int index) {
    return "region-0-site-" + index;
  }
}
