package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.aggregator.state.TestRoster.assertProposesRefusal;
import static org.nareva.aggregator.state.TestRoster.getProposals;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.aggregator.v1.ChildAnswer;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Open;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SealRule;

class RegionalPolicyTest {
  private static final ByteString SPEC = TestGroup.createSpec(8);
  private static Roster roster;

  private final TestGroup region = new TestGroup(Tier.REGIONAL);
  private final Map<String, ChildReport> reports = new HashMap<>();

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    roster = new TestRoster(directory, Schedule.DEFAULT).roster;
  }

  @Test
  void idleRegionWaitsForANationalRound() {
    assertThat(decideActions(RoundView.newBuilder())).isEmpty();
  }

  @Test
  void replacedGroupNeverEndsItsSealedRoundAsDelivered() {
    region.openWithSpec(1, 8, 8);
    IntStream.range(0, 8).forEach(index -> region.deliver(index, 1));
    region.apply(Commands.createSeal(1).toBuilder());

    TestRoster.assertProposesRefusal(
        decideActions(
            createView(Phase.PHASE_OPEN)
                .setRound(2)
                .setAssignment(Assignment.newBuilder().setNumber(2))),
        Reason.ROUND_CLOSED);
  }

  /** The leader may first see that the national round has ended in the view of the move back. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void roundThatAStandbyFinishedIsNotWastedAfterTheRegionMovesBack(boolean seesEndFirst) {
    region.openWithSpec(1, 8, 8);
    region.deliver(0, 1);
    Assignment.Builder away = Assignment.newBuilder().setNumber(1).setStandbyId("region-1");
    applyProposals(createView(Phase.PHASE_COLLECTING).setAssignment(away));
    if (seesEndFirst) {
      applyProposals(createView(Phase.PHASE_ENDED).setAssignment(away));
    }

    RoundView.Builder back =
        createView(Phase.PHASE_ENDED).setAssignment(Assignment.newBuilder().setNumber(2));
    applyProposals(back);
    applyProposals(back);

    assertThat(region.getRound().getIsReplaced()).isFalse();
    assertThat(region.getRound().getPhase()).isEqualTo(Phase.PHASE_ENDED);
    assertThat(PaidRounds.getWastedRounds(region.getRound()).getCount()).isZero();
  }

  @Test
  void assigneeAwaitsARequiredSitePastTheDeadlineAndAsksForItsPayload() {
    region.openWithSpec(1, 9, 8);
    IntStream.range(0, 8).forEach(index -> region.deliver(index, 1));
    RoundView.Builder view =
        createView(Phase.PHASE_DEADLINE_PASSED)
            .setAssignment(
                Assignment.newBuilder().setNumber(2).setIsAfterSpec(true).addRequiredSiteIds("c8"));
    applyProposals(view);

    assertThat(decideActions(view))
        .contains(new Action.RequestHandover(1, "c8"))
        .noneMatch(Action.Propose.class::isInstance);
  }

  @Test
  void formerStandbyRedirectsOnlyUnderTheNationalAssignment() {
    Assignment.Builder assignment = Assignment.newBuilder().setNumber(2);
    Round round =
        Round.newBuilder().setNumber(1).setAssignment(assignment).setIsReplaced(true).build();
    RoundView.Builder view = createView(Phase.PHASE_ENDED);

    assertThat(RegionalPolicy.isRedirectOutdated(round, view.setAssignment(assignment).build()))
        .isFalse();
    assertThat(
            RegionalPolicy.isRedirectOutdated(
                round, view.setAssignment(assignment.setNumber(3)).build()))
        .isTrue();
    assertThat(RegionalPolicy.isRedirectOutdated(round, RoundView.getDefaultInstance())).isTrue();
  }

  @Test
  void laterNationalRoundReplacesAllOtherWork() {
    region.openWithSpec(1, 9, 8);
    RoundView.Builder view = createView(Phase.PHASE_OPEN).setRound(3).addBarredSites("barred");

    assertThat(decideActions(view))
        .containsExactly(new Action.FetchModelAndOpen(3, view.getModel()));
    Open open = RegionalPolicy.createOpening(region.getRound(), createInputs(view)).getOpen();
    assertThat(open.getBarredSitesList()).containsExactly("barred");
    assertThat(open.getChildrenList())
        .hasSize(10)
        .allMatch(site -> site.getId().startsWith("region-0-site-"));
  }

  @Test
  void openingHasTheSpecOnlyIfEightSitesThatAreNotBarredAreWilling() {
    IntStream.range(0, 8).forEach(index -> checkIn("region-0-site-" + index, 1));
    RoundView.Builder view = createView(Phase.PHASE_COLLECTING);

    region.apply(RegionalPolicy.createOpening(region.getRound(), createInputs(view)).toBuilder());
    assertThat(region.getRound().getPhase()).isEqualTo(Phase.PHASE_COLLECTING);
    assertThat(Rounds.countCheckedInSites(region.getRound())).isEqualTo(8);

    view.setRound(2).addBarredSites("region-0-site-0");
    region.apply(RegionalPolicy.createOpening(region.getRound(), createInputs(view)).toBuilder());
    assertThat(region.getRound().getPhase()).isEqualTo(Phase.PHASE_OPEN);
  }

  @Test
  void siteWhoseAcceptanceWasLostInARestoreIsNotAwaited() {
    deliverEightOfNine();
    reports.put("c0", ChildReport.newBuilder().setFinishedRound(1).build());
    reports.put("c8", ChildReport.newBuilder().setFinishedRound(1).build());

    assertThat(getProposals(decideActions(createView(Phase.PHASE_COLLECTING))))
        .extracting(
            command -> command.getChildId() + " " + command.getAnswer().getRefusal().getReason())
        .containsExactly("c8 PAYLOAD_LOST");
  }

  @Test
  void viewOfAnEarlierRoundDoesNotEndTheCurrentOne() {
    region.openWithSpec(2, 9, 8);

    assertThat(decideActions(createView(Phase.PHASE_ENDED)))
        .containsExactly(new Action.Accumulate(2));
  }

  @Test
  void reportIsFinalOnceEverySiteHasAnsweredOrIsSilent() {
    IntStream.range(0, 9).forEach(index -> checkIn("region-0-site-" + index, index < 8 ? 1 : 0));
    RoundView.Builder view = RoundView.newBuilder();
    CheckIn.Builder expected = CheckIn.newBuilder().setSiteCount(8);

    assertThat(RegionalPolicy.createReport(region.getRound(), createInputs(view)).getCheckIn())
        .isEqualTo(expected.build());
    assertThat(
            RegionalPolicy.createReport(region.getRound(), createInputs(view, "region-0-site-9"))
                .getCheckIn())
        .isEqualTo(expected.setIsComplete(true).build());
  }

  @Test
  void specIsWithheldUntilEightSitesHaveCheckedIn() {
    openAndCheckIn(9, 7);
    assertThat(decideActions(createView(Phase.PHASE_COLLECTING))).isEmpty();

    checkIn("c7", 1);

    assertThat(getProposals(decideActions(createView(Phase.PHASE_COLLECTING))))
        .extracting(Command::getSetSpec)
        .containsExactly(SPEC);
  }

  @Test
  void specIsNotOfferedAfterTheDeadline() {
    openAndCheckIn(9, 9);

    assertProposesRefusal(
        decideActions(createView(Phase.PHASE_DEADLINE_PASSED)), Reason.DEADLINE_MISSED);
  }

  @Test
  void roundIsRefusedOnceFewerThanEightSitesCanDeliver() {
    region.openWithSpec(1, 9, 8);
    region.recordAnswer(0, createDecline(Reason.PAYLOAD_LOST));
    RoundView.Builder view = createView(Phase.PHASE_COLLECTING);

    assertThat(getProposals(decideActions(view))).isEmpty();
    assertProposesRefusal(decideActions(view, "c1"), Reason.REGION_TOO_SMALL);
  }

  @Test
  void sealWaitsForAPendingSiteUntilItIsSilentOrTheDeadlinePasses() {
    deliverEightOfNine();
    RoundView.Builder collecting = createView(Phase.PHASE_COLLECTING);

    assertThat(decideActions(collecting))
        .containsExactly(new Action.Accumulate(1), new Action.ForwardShares(1));
    assertThat(getProposals(decideActions(collecting, "c8")))
        .containsExactly(Commands.createSeal(1));
    assertThat(getProposals(decideActions(createView(Phase.PHASE_DEADLINE_PASSED))))
        .containsExactly(Commands.createSeal(1));
  }

  @Test
  void acceptedSiteStillCountsWhenSilent() {
    deliverEightOfNine();

    assertThat(getProposals(decideActions(createView(Phase.PHASE_COLLECTING), "c0", "c1", "c8")))
        .containsExactly(Commands.createSeal(1));
  }

  @Test
  void unsealedRoundEndsWithTheNationalRound() {
    deliverEightOfNine();
    Refusal refusal = RefusedException.createRefusal(Reason.BELOW_FLOOR, "");

    assertProposesRefusal(decideActions(createView(Phase.PHASE_SEALED)), Reason.DEADLINE_MISSED);
    assertProposesRefusal(
        decideActions(createView(Phase.PHASE_ENDED).setRefusal(refusal)), Reason.BELOW_FLOOR);
  }

  @Test
  void sealedRoundIsDeliveredUntilConfirmedEvenAfterTheNationalSeal() {
    deliverEightOfNine();
    region.apply(Commands.createSeal(1).toBuilder());
    RoundView.Builder view = createView(Phase.PHASE_SEALED);
    assertThat(decideActions(view))
        .containsExactlyInAnyOrder(
            new Action.Accumulate(1), new Action.ForwardShares(1), new Action.DeliverSummary(1));

    region.apply(Commands.forRound(1).setConfirmDelivery(Commands.MARKER));

    assertThat(decideActions(view)).isEmpty();
  }

  @Test
  void refusalIsReported() {
    region.openWithSpec(1, 9, 8);
    region.apply(Commands.createRefusal(1, Reason.REGION_TOO_SMALL, "").toBuilder());

    ChildReport report =
        RegionalPolicy.createReport(
            region.getRound(), createInputs(createView(Phase.PHASE_COLLECTING)));

    assertThat(report.getFinishedRound()).isOne();
    assertThat(report.getRefusal().getReason()).isEqualTo(Reason.REGION_TOO_SMALL);
  }

  private void openAndCheckIn(int siteCount, int checkedInCount) {
    region.apply(region.createOpen(1, siteCount));
    for (int index = 0; index < checkedInCount; index++) {
      checkIn("c" + index, 1);
    }
  }

  private void deliverEightOfNine() {
    region.openWithSpec(1, 9, 8);
    for (int index = 0; index < 8; index++) {
      region.deliver(index, 1);
    }
  }

  private void applyProposals(RoundView.Builder nationalView) {
    TestRoster.getProposals(decideActions(nationalView))
        .forEach(command -> region.apply(command.toBuilder()));
  }

  private Set<Action> decideActions(RoundView.Builder nationalView, String... silentSites) {
    return RegionalPolicy.decide(region.getRound(), createInputs(nationalView, silentSites));
  }

  private RegionalPolicy.Inputs createInputs(
      RoundView.Builder nationalView, String... silentSites) {
    var liveness = new Liveness(reports, Set.of(silentSites), Set.of(silentSites));
    return new RegionalPolicy.Inputs(
        roster,
        "region-0",
        nationalView.build(),
        false,
        RoundDirective.newBuilder()
            .setRound(1)
            .setSealRule(SealRule.SEAL_WITHOUT_SILENT_SITES)
            .build(),
        liveness);
  }

  private void checkIn(String siteId, int siteCount) {
    reports.put(
        siteId,
        ChildReport.newBuilder().setCheckIn(CheckIn.newBuilder().setSiteCount(siteCount)).build());
  }

  private static RoundView.Builder createView(Phase phase) {
    return RoundView.newBuilder()
        .setRound(1)
        .setPhase(phase)
        .setSpec(SPEC)
        .setRosterVersion(roster.getVersion());
  }

  private static ChildAnswer.Builder createDecline(Reason reason) {
    return ChildAnswer.newBuilder().setRefusal(RefusedException.createRefusal(reason, ""));
  }
}
