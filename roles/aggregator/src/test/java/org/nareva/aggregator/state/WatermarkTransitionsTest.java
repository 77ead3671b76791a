package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.aggregator.state.WatermarkTransitions.combineReplies;
import static org.nareva.aggregator.state.WatermarkTransitions.getRegister;
import static org.nareva.aggregator.state.WatermarkTransitions.updateRegister;
import static org.nareva.replication.Watermarks.TERMS_PER_EPOCH;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.v1.ReceiptBatch;
import org.nareva.protocol.v1.WatermarkRegister;

class WatermarkTransitionsTest {
  private static final WatermarkRegister CLAIM =
      WatermarkRegister.newBuilder().setTerm(TERMS_PER_EPOCH).setOwnerId(9).build();

  private final GroupState stored =
      updateRegister(GroupTransitions.INITIAL_STATE, "north", createStore(3, 1, 40));

  @Test
  void claimReturnsWatermarkAndFencesEarlierLeadersReceipts() {
    GroupState claimed = updateRegister(stored, "north", CLAIM);
    Command lateReceipts =
        Commands.forChild(1, "north")
            .setRecordReceipts(
                ReceiptBatch.newBuilder().addSiteIds("site").setRegister(createStore(3, 1, 41)))
            .build();

    assertThat(getRegister(claimed, "north")).isEqualTo(grantClaim(40));
    assertThat(WatermarkTransitions.recordReceipts(claimed, lateReceipts)).isEqualTo(claimed);
  }

  @Test
  void registerKeepsItsValueAgainstLateRequestAndSecondOwner() {
    assertThat(updateRegister(stored, "north", createStore(3, 1, 39))).isEqualTo(stored);
    assertThat(updateRegister(stored, "north", createStore(3, 2, 41))).isEqualTo(stored);
  }

  @Test
  void nationalLossMakesWatermarksUnknownAndEndsEarlierEpochs() {
    GroupState lost = updateRegister(WatermarkTransitions.recordLoss(stored, 1), "north", CLAIM);

    assertThat(lost.getWatermarks().getHasLostEntries()).isTrue();
    assertThat(getRegister(lost, "north").hasWatermark()).isFalse();
    assertThat(getRegister(lost, "north").getTerm()).isGreaterThan(CLAIM.getTerm());
  }

  @Test
  void fiveGrantsGiveHighestWatermarkUnlessThreeAreEmpty() {
    WatermarkRegister old = grantClaim(7);

    assertThat(combineReplies(CLAIM, List.of(CLAIM, old, grantClaim(40), old, CLAIM)))
        .isEqualTo(grantClaim(40));
    assertThat(combineReplies(CLAIM, List.of(CLAIM, old, CLAIM, old, CLAIM))).isEqualTo(CLAIM);
    WatermarkRegister otherOwner = old.toBuilder().setOwnerId(8).build();
    assertThat(combineReplies(CLAIM, List.of(old, old, old, old, otherOwner)).getOwnerId())
        .isZero();
  }

  private static WatermarkRegister grantClaim(long index) {
    return CLAIM.toBuilder().setWatermark(createStore(3, 1, index).getWatermark()).build();
  }

  private static WatermarkRegister createStore(long term, long ownerId, long index) {
    var register = WatermarkRegister.newBuilder().setTerm(term).setOwnerId(ownerId);
    register.getWatermarkBuilder().setTerm(term).setIndex(index).setLeaderId(ownerId);
    return register.build();
  }
}
