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
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.aggregator.v1.ChildAnswer;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.config.Schedule;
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
    LATE_SUMMARY
  }

  private static Roster roster;

  private final TestGroup region = new TestGroup(Tier.REGIONAL);
  private final Map<String, ChildReport> reports = new HashMap<>();
  private final Set<String> absentIds = new HashSet<>();
  private final List<Long> paidRounds = new ArrayList<>();
  private final RoundView.Builder view = RoundView.newBuilder().setSpec(TestGroup.createSpec(8));

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    roster = new TestRoster(directory, Schedule.DEFAULT).roster;
  }

  @ParameterizedTest
  @EnumSource(names = {"DECLINE", "CRASH", "LATE_SUMMARY"})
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
  @CsvSource({"2, 0", "0, 4"})
  void newRosterOrResumeEndsTheDelay(long rosterVersion, long resumedRound) {
    checkInSites(8);
    runRounds(4, Fault.DECLINE);
    assertThat(createCheckIn().getSiteCount()).isEqualTo(7);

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

  @Test
  @ExpectedToFail(
      value = "only a paid round shows whether the site has recovered",
      withExceptions = MultipleFailuresError.class)
  void regionOfEightStopsPayingForASiteThatAlwaysCrashes() {
    checkInSites(8);
    runRounds(4, Fault.CRASH);
    paidRounds.clear();

    runRounds(100, Fault.CRASH);

    assertSoftly(softly -> softly.assertThat(paidRounds).isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "the delay does not depend on the health of the site",
      withExceptions = MultipleFailuresError.class)
  void recoveredSiteCountsWithinTwoRounds() {
    checkInSites(8);
    runRounds(14, Fault.CRASH);
    paidRounds.clear();

    runRounds(2, Fault.NONE);

    assertSoftly(softly -> softly.assertThat(paidRounds).isNotEmpty());
  }

  /** Each round is still sealed, without a confirmed delivery, when the next one opens. */
  @Test
  @ExpectedToFail(
      value = "a sealed round that is superseded counts as delivered",
      withExceptions = MultipleFailuresError.class)
  void regionWhoseSummariesAreNeverConfirmedBacksOff() {
    checkInSites(8);

    runRounds(20, Fault.NONE);

    assertThat(region.getRound().getPhase()).isEqualTo(Phase.PHASE_SEALED);
    assertSoftly(softly -> softly.assertThat(paidRounds).hasSizeLessThan(20));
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
      view.setRound(view.getRound() + 1).setPhase(Phase.PHASE_COLLECTING);
      region.apply(RegionalPolicy.createOpening(region.getRound(), createInputs()).toBuilder());
      applyProposals();
      if (!region.getRound().getSpec().isEmpty()) {
        collectReleases(view.getRound(), fault);
      }
    }
  }

  private void collectReleases(long round, Fault fault) {
    paidRounds.add(round);
    int firstIndex = fault == Fault.DECLINE || fault == Fault.CRASH ? 1 : 0;
    for (int index = firstIndex; index < reports.size(); index++) {
      Offer offer = TestGroup.createOffer(round, getSiteId(index), 1, round * TestGroup.COST);
      region.apply(Commands.forChild(round, getSiteId(index)).setReserve(offer));
      region.apply(Commands.forChild(round, getSiteId(index)).setAccept(offer.getPayload()));
    }
    switch (fault) {
      case NONE -> {}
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
