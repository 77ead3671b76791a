package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.nareva.aggregator.state.TestGroup.COST;
import static org.nareva.aggregator.state.TestGroup.createOffer;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.ChildAnswer;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReceiptBatch;
import org.nareva.protocol.v1.Version;

class GroupTransitionsTest {
  private final TestGroup region = new TestGroup(Tier.REGIONAL);
  private final TestGroup national = new TestGroup(Tier.NATIONAL);

  @Test
  void onlyACompleteNationalListImpliesItsSeal() {
    var national = new TestGroup(Tier.NATIONAL);
    national.openWithSpec(1, 2, 8);
    national.deliver(0, 8);
    assertThat(GroupTransitions.isSealImplied(Tier.NATIONAL, national.state)).isFalse();

    national.deliver(1, 8);

    assertThat(GroupTransitions.isSealImplied(Tier.NATIONAL, national.state)).isTrue();
    assertThat(GroupTransitions.isSealImplied(Tier.REGIONAL, national.state)).isFalse();
  }

  @Test
  void repeatedDeliveryChangesNothing() {
    region.openWithSpec(1, 9, 8);
    region.deliver(0, 1);
    GroupState once = region.state;
    region.deliver(0, 1);
    assertThat(region.state).isEqualTo(once);
    assertThat(Rounds.countAcceptedSites(region.getRound())).isEqualTo(1);
  }

  @Test
  void secondHeaderForOneRoundIsRefused() {
    region.openWithSpec(1, 9, 8);
    region.apply(createReserve(createOffer(1, "first", 1, COST)));
    Offer second = createOffer(1, "second", 1, 2 * COST);
    region.assertRefused(createReserve(second), Reason.CONFLICTING_HEADER);
    region.assertRefused(
        Commands.forChild(1, "c0").setAccept(second.getPayload()), Reason.NOT_RESERVED);
  }

  @Test
  void highestHeaderOutlivesItsRoundAndRefusesARolledBackLedger() {
    region.openWithSpec(1, 9, 8);
    Offer first = createOffer(1, "first", 1, COST);
    region.apply(createReserve(first));
    region.openWithSpec(2, 9, 8);
    assertThat(region.state.getHighestHeaders().getBySiteMap())
        .containsEntry("c0", first.getHeaders(0));
    region.assertRefused(createReserve(createOffer(2, "again", 1, COST)), Reason.STALE_TOTAL);
    region.apply(createReserve(createOffer(2, "again", 1, 2 * COST)));
  }

  @Test
  void lateUpdateEntersNoRound() {
    region.openWithSpec(1, 9, 8);
    Offer late = createOffer(1, "late", 1, COST);
    region.apply(createReserve(late));
    region.openWithSpec(2, 9, 8);
    region.assertRefused(createReserve(late), Reason.ROUND_CLOSED);
    region.assertRefused(
        Commands.forChild(1, "c0").setAccept(late.getPayload()), Reason.ROUND_CLOSED);
    region.assertRefused(
        Commands.forChild(2, "c0").setAccept(late.getPayload()), Reason.NOT_RESERVED);
  }

  @Test
  void sealRefusesSevenSitesAndListsEight() {
    for (int siteCount : new int[] {7, 8}) {
      region.openWithSpec(siteCount, 9, 8);
      for (int index = 0; index < siteCount; index++) {
        region.deliver(index, 1);
      }
      region.apply(Commands.createSeal(siteCount).toBuilder());
    }
    assertThat(region.state.getRecentRounds(0).getRefusal().getReason())
        .isEqualTo(Reason.REGION_TOO_SMALL);
    assertThat(region.getRound().getPhase()).isEqualTo(Phase.PHASE_SEALED);
  }

  @Test
  void refusalAsTooSmallLosesToTheEighthAcceptance() {
    region.openWithSpec(1, 8, 8);
    for (int index = 0; index < 8; index++) {
      region.deliver(index, 1);
    }
    region.assertRefused(
        Commands.createRefusal(1, Reason.REGION_TOO_SMALL, "").toBuilder(), Reason.ROUND_NOT_READY);
  }

  @Test
  void sealedListNeverChanges() {
    national.openWithSpec(1, 2, 8);
    national.deliver(0, 8);
    Offer pending = createOffer(1, "pending", 9, COST);
    national.apply(Commands.forChild(1, "c1").setReserve(pending));
    national.apply(Commands.createSeal(1).toBuilder());
    national.assertRefused(
        Commands.forChild(1, "c1").setAccept(pending.getPayload()), Reason.ROUND_CLOSED);
    national.assertRefused(
        Commands.createSpec(1, TestGroup.createSpec(9)).toBuilder(), Reason.ROUND_CLOSED);
    national.assertRefused(national.createOpen(2, 2), Reason.ROUND_NOT_READY);
  }

  @Test
  void acceptedChildCannotBeWithdrawn() {
    region.openWithSpec(1, 9, 8);
    region.deliver(0, 1);
    var refusal = RefusedException.createRefusal(Reason.PAYLOAD_LOST, "");
    region.recordAnswer(0, ChildAnswer.newBuilder().setRefusal(refusal));
    region.apply(Commands.forChild(1, "c0").setReject(refusal));
    assertThat(region.getRound().getChildren(0).getAccepted()).isTrue();
    assertThat(region.getRound().getChildren(0).hasRefusal()).isFalse();
  }

  @Test
  void nationalTierRefusesASummaryOfSevenAndAListUnderTheFloor() {
    national.openWithSpec(1, 2, 12);
    national.assertRefused(createReserve(createOffer(1, "c0", 7, COST)), Reason.REGION_TOO_SMALL);
    national.deliver(1, 10);
    national.apply(Commands.createSeal(1).toBuilder());
    assertThat(national.getRound().getRefusal().getReason()).isEqualTo(Reason.BELOW_FLOOR);
  }

  @Test
  void versionMustExtendTheHashChainOnce() {
    national.openWithSpec(1, 1, 8);
    national.deliver(0, 8);
    national.apply(Commands.createSeal(1).toBuilder());
    Version.Builder version = Version.newBuilder().setNumber(1).setRound(1);
    national.assertRefused(createSave(version.setPreviousHash(ByteString.EMPTY)), Reason.MALFORMED);
    version.setPreviousHash(Hashes.compute(Chains.getVersion(national.state, 0)));
    national.apply(createSave(version));
    national.assertRefused(createSave(version), Reason.ROUND_CLOSED);
    assertThat(Chains.countVersions(national.state)).isEqualTo(2);
  }

  @Test
  void barredSiteCannotJoinUntilReadmitted() {
    region.apply(region.createOpen(1, 9, "c0"));
    region.assertRefused(
        Commands.forChild(1, "c0").setAnswer(ChildAnswer.getDefaultInstance()), Reason.SITE_BARRED);
    national.apply(Commands.forRound(1).setBarSite("c0"));
    assertThat(national.state.getBarredSitesList()).containsExactly("c0");
    national.apply(
        Commands.forRound(0).setControl(ControlRequest.newBuilder().setReadmitSite("c0")));
    assertThat(national.state.getBarredSitesList()).isEmpty();
  }

  @Test
  void reorderedReportsKeepTheHighestCountAndIgnoreRegionsUnderEight() {
    national.apply(national.createOpen(1, 2));
    national.recordAnswer(0, ChildAnswer.newBuilder().setSiteCount(10).setAllAnswered(true));
    national.recordAnswer(0, ChildAnswer.newBuilder().setSiteCount(8));
    national.recordAnswer(1, ChildAnswer.newBuilder().setSiteCount(7));
    assertThat(Rounds.countCheckedInSites(national.getRound())).isEqualTo(10);
    assertThat(national.getRound().getChildren(0).getAnswered()).isTrue();
  }

  @Test
  void unknownFormatVersionStopsTheReplica() {
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                region.apply(
                    region.createOpen(1, 9).setFormatVersion(Commands.FORMAT_VERSION + 1)));
  }

  private static Command.Builder createReserve(Offer offer) {
    return Commands.forChild(offer.getRound(), "c0").setReserve(offer);
  }

  private static Command.Builder createSave(Version.Builder version) {
    return Commands.forRound(1).setSave(version.build().toByteString());
  }

  @Test
  void summaryThatOmitsARecordedReceiptIsRefused() {
    var group = new TestGroup(Tier.NATIONAL);
    group.openWithSpec(1, 2, 8);

    group.apply(createReceipts("c0"));

    group.assertRefused(
        Commands.forChild(1, "c0").setReserve(TestGroup.createOffer(1, "sum", 8, 100)),
        Reason.PAYLOAD_LOST);
  }

  @Test
  void siteThatAReservedSummaryOmitsGetsNoReceipt() {
    var group = new TestGroup(Tier.NATIONAL);
    group.openWithSpec(1, 2, 8);

    group.deliver(0, 8);

    group.assertRefused(createReceipts("c0"), Reason.PAYLOAD_LOST);
  }

  @Test
  void regionThatTheManifestOmitsGivesNoReceipt() {
    var group = new TestGroup(Tier.NATIONAL);
    group.openWithSpec(1, 2, 8);
    group.deliver(0, 8);

    group.apply(Commands.createSeal(1).toBuilder());

    group.assertRefused(createReceipts("c1"), Reason.ROUND_CLOSED);
  }

  private static Command.Builder createReceipts(String regionId) {
    return Commands.forChild(1, regionId)
        .setRecordReceipts(ReceiptBatch.newBuilder().addSiteIds("site"));
  }
}
