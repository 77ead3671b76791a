package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.ChildAnswer;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Reassignment;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.SiteHeaders;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReceiptBatch;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.UnrecordedRounds;

class AssignmentTransitionsTest {
  private final TestGroup national = new TestGroup(Tier.NATIONAL);
  private final TestGroup region = new TestGroup(Tier.REGIONAL);

  @BeforeEach
  void openRounds() {
    national.openWithSpec(1, 2, 8);
    region.openWithSpec(1, 10, 8);
  }

  @Test
  void movePassesTheReceiptsOnAndFencesTheFormerAssignee() {
    national.apply(createReceipts(0, "s0", "s1"));
    national.apply(createMove(0, "c1"));

    assertThat(getAssignment())
        .isEqualTo(
            Assignment.newBuilder()
                .setNumber(1)
                .setStandbyId("c1")
                .setIsAfterSpec(true)
                .addRequiredSiteIds("s0")
                .addRequiredSiteIds("s1")
                .build());
    national.assertRefused(createReceipts(0, "s2"), Reason.ROUND_NOT_READY);
    national.assertRefused(createReceipts(1, "s2").clearStandbyId(), Reason.ROUND_NOT_READY);
    national.assertRefused(createReservation(0, 0, 8), Reason.ROUND_NOT_READY);
    national.assertRefused(createMove(0, ""), Reason.ROUND_NOT_READY);
    national.assertRefused(createDecline("c0"), Reason.ROUND_NOT_READY);
    national.assertRefused(createReservation(1, 1, 9), Reason.PAYLOAD_LOST);
  }

  @Test
  void committedListSurvivesAMove() {
    national.apply(createReservation(0, 0, 8));
    national.apply(createMove(0, "c1"));

    assertThat(getAssignment().getIsListFinal()).isTrue();
    assertThat(getAssignment().getRequiredSiteIdsList()).hasSize(8);
    national.assertRefused(createReservation(1, 0, 9), Reason.CONFLICTING_HEADER);
    national.assertRefused(createReceipts(1, "s8"), Reason.PAYLOAD_LOST);
    GroupState before = national.state;
    national.apply(createReservation(1, 0, 8));
    assertThat(national.state).isEqualTo(before);
  }

  @Test
  void deliveredRegionMovesOnlyAfterTheRoundAndStaysThereInTheNext() {
    national.deliver(0, 8);
    national.assertRefused(createMove(0, "c1"), Reason.ROUND_CLOSED);

    national.apply(Commands.createRefusal(1, Reason.DEADLINE_MISSED, "").toBuilder());
    national.apply(createMove(0, "c1"));
    national.openWithSpec(2, 2, 8);

    assertThat(getAssignment())
        .isEqualTo(Assignment.newBuilder().setNumber(1).setStandbyId("c1").build());
  }

  @Test
  void receiptsOfAStandbyCarryItsOwnWatermark() {
    national.apply(createMove(0, "c1"));
    Command.Builder receipts = createReceipts(1, "s0").setStandbyId("c1");
    receipts.getRecordReceiptsBuilder().getRegisterBuilder().setTerm(7).setOwnerId(3);

    national.apply(receipts);

    assertThat(WatermarkTransitions.getRegister(national.state, "c1").getTerm()).isEqualTo(7);
    assertThat(WatermarkTransitions.getRegister(national.state, "c0").getTerm()).isZero();
    assertThat(national.getRound().getChildren(0).getReceiptSiteIdsList()).containsExactly("s0");
  }

  @Test
  void assigneeNeitherDeclinesNorOmitsARequiredSite() {
    IntStream.range(0, 8).forEach(index -> region.deliver(index, 1));
    region.apply(createReassignment(Assignment.newBuilder().setNumber(2).addRequiredSiteIds("c9")));

    region.apply(createDecline("c9").setAssignmentNumber(2));
    region.assertRefused(
        Commands.createSeal(1).toBuilder().setAssignmentNumber(2), Reason.ROUND_NOT_READY);
    assertThat(
            Rounds.addChildFields(RoundView.getDefaultInstance(), region.state, "c9")
                .getNeedsPayload())
        .isTrue();

    region.deliver(9, 1);
    region.assertRefused(Commands.createSeal(1).toBuilder(), Reason.ROUND_NOT_READY);
    region.apply(Commands.createSeal(1).toBuilder().setAssignmentNumber(2));
    assertThat(Rounds.countAcceptedSites(region.getRound())).isEqualTo(9);
  }

  @Test
  void assigneeDoesNotRefuseWithoutTheRequiredPayloads() {
    region.apply(createReassignment(Assignment.newBuilder().setNumber(2).addRequiredSiteIds("c9")));

    region.assertRefused(
        Commands.createRefusal(1, Reason.REGION_TOO_SMALL, "").toBuilder().setAssignmentNumber(2),
        Reason.ROUND_NOT_READY);
  }

  @Test
  void groupThatGetsTheRegionBackSumsExactlyTheFinalList() {
    IntStream.range(0, 9).forEach(index -> region.deliver(index, 1));
    region.apply(Commands.createSeal(1).toBuilder());
    List<String> listedIds = IntStream.range(1, 9).mapToObj(index -> "c" + index).toList();

    region.apply(
        createReassignment(
            Assignment.newBuilder()
                .setNumber(2)
                .setIsListFinal(true)
                .addAllRequiredSiteIds(listedIds)));

    assertThat(region.getRound().getPhase()).isEqualTo(Phase.PHASE_COLLECTING);
    assertThat(Rounds.getAcceptedChildren(region.getRound()))
        .extracting(Child::getId)
        .isEqualTo(listedIds);
    assertThat(region.getRound().getChildrenList()).noneMatch(Rounds::isUndecided);
  }

  @Test
  void moveVoidsTheGroupsOwnRefusalAndKeepsItsPayloads() {
    region.deliver(0, 1);
    region.apply(Commands.createSeal(1).toBuilder());
    assertThat(region.getRound().getRefusal().getReason()).isEqualTo(Reason.REGION_TOO_SMALL);

    region.apply(createReassignment(Assignment.newBuilder().setNumber(2)));

    assertThat(region.getRound().hasRefusal()).isFalse();
    assertThat(region.state.getRecentRoundsList()).isEmpty();
    assertThat(Rounds.countAcceptedSites(region.getRound())).isEqualTo(1);
  }

  @Test
  void commandOfAnAdoptedRegionLeavesTheOwnRoundAlone() {
    Round own = region.getRound();

    region.apply(region.createOpen(1, 8).setAdoptedRegionId("other"));

    assertThat(region.getRound()).isEqualTo(own);
    assertThat(Assignments.listHostedRounds(region.state))
        .extracting(Round::getChildrenCount)
        .containsExactly(10, 8);
  }

  @Test
  void recordOfSpendDoesNotCoverARoundWithAMove() {
    region.apply(createReassignment(Assignment.newBuilder().setNumber(2)));

    assertThat(mergeSpend(List.of()).getUnrecordedList())
        .extracting(UnrecordedRounds::getFirstRound)
        .containsExactly(1L);
  }

  @Test
  void undeliveredRoundIsCoveredOnlyIfEveryOtherHostCoversIt() {
    Signed header = TestGroup.createOffer(1, "c0", 1, 100).getHeaders(0);
    GroupState adopted =
        GroupState.newBuilder()
            .mergeHighestHeaders(SiteHeaders.newBuilder().putBySite("c0", header).build())
            .build();
    SpendRecord standby = SpendRecords.createHostRecord(region.state, adopted, "c0");
    assertThat(SpendRecords.needsOtherHosts(region.state, createLostRecord())).isTrue();

    assertThat(mergeSpend(List.of(standby)).getUnrecordedList()).isEmpty();
    assertThat(mergeSpend(List.of(standby)).getHeadersList()).containsExactly(header);
    assertThat(mergeSpend(List.of(standby, SpendRecord.getDefaultInstance())).getUnrecordedList())
        .hasSize(1);

    IntStream.range(0, 8).forEach(index -> region.deliver(index, 1));
    region.apply(Commands.createSeal(1).toBuilder());
    region.apply(Commands.forRound(1).setConfirmDelivery(Commands.MARKER));
    region.openWithSpec(2, 10, 8);
    assertThat(SpendRecords.needsOtherHosts(region.state, createLostRecord())).isFalse();
  }

  private SpendRecord mergeSpend(List<SpendRecord> hostRecords) {
    return SpendRecords.mergeRegional(region.state, "c0", createLostRecord(), hostRecords);
  }

  /** Returns the record of a national tier that has lost round 1. */
  private static SpendRecord createLostRecord() {
    return SpendRecord.newBuilder()
        .setRound(1)
        .addUnrecorded(
            UnrecordedRounds.newBuilder().setFirstRound(1).setLastRound(1).setMaxCost(100))
        .build();
  }

  private Assignment getAssignment() {
    return Assignments.getAssignment(national.getRound(), "c0");
  }

  private static Command.Builder createMove(long assignmentNumber, String standbyId) {
    return Commands.forChild(1, "c0").setAssignmentNumber(assignmentNumber).setMoveTo(standbyId);
  }

  private static Command.Builder createDecline(String childId) {
    return Commands.forChild(1, childId)
        .setAnswer(
            ChildAnswer.newBuilder()
                .setRefusal(RefusedException.createRefusal(Reason.PAYLOAD_LOST, "")));
  }

  private static Command.Builder createReceipts(long assignmentNumber, String... siteIds) {
    return Commands.forChild(1, "c0")
        .setStandbyId(assignmentNumber == 0 ? "" : "c1")
        .setRecordReceipts(
            ReceiptBatch.newBuilder()
                .setRound(1)
                .setAssignmentNumber(assignmentNumber)
                .addAllSiteIds(List.of(siteIds)));
  }

  private static Command.Builder createReservation(
      long assignmentNumber, int firstIndex, int endIndex) {
    Offer.Builder offer = Offer.newBuilder().setRound(1).setAssignmentNumber(assignmentNumber);
    for (int index = firstIndex; index < endIndex; index++) {
      offer
          .addHeadersBuilder()
          .setBody(Header.newBuilder().setSiteId("s" + index).build().toByteString());
    }
    return Commands.forChild(1, "c0").setReserve(offer);
  }

  private static Command.Builder createReassignment(Assignment.Builder assignment) {
    return Commands.forRound(1)
        .setReassign(Reassignment.newBuilder().setAssignment(assignment).setReopens(true));
  }
}
