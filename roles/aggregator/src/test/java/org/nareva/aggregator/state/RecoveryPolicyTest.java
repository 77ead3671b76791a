package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.v1.CopyState;
import org.nareva.aggregator.v1.FinishRecovery;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RestoreRecords;
import org.nareva.config.Schedule;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Controls;
import org.nareva.protocol.v1.CopyProgress;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;

class RecoveryPolicyTest {
  private static final Checkpoint NO_CHECKPOINT = Checkpoint.getDefaultInstance();

  private final TestGroup group = new TestGroup(Tier.NATIONAL);

  @Test
  void failoverKeepsTheRoundInProgress() {
    group.openWithSpec(3, 2, 8);

    assertThat(planFinish(NO_CHECKPOINT, 3).getUsedRound()).isZero();
    assertThat(planFinish(NO_CHECKPOINT, 4).getUsedRound()).isZero();
    assertThat(planFinish(NO_CHECKPOINT, Long.MAX_VALUE).getUsedRound()).isZero();
  }

  @Test
  void evidenceOfALossEndsTheRoundInProgress() {
    group.openWithSpec(3, 2, 8);

    assertThat(planFinish(NO_CHECKPOINT, 5).getUsedRound()).isEqualTo(5);
    assertThat(planFinish(Checkpoint.newBuilder().setEpoch(2).build(), 3).getUsedRound())
        .isEqualTo(3);
    assertThat(RecoveryPolicy.planFinish(group.state, NO_CHECKPOINT, 3, true).getUsedRound())
        .isEqualTo(3);
  }

  @Test
  void finishedFederationStaysFinished(@TempDir Path directory) {
    Duration minute = Duration.ofMinutes(1);
    var schedule = new Schedule(minute, minute, minute, minute, minute, 9, false);
    group.openWithSpec(3, 2, 8);

    applyRecovery(RecoveryCommand.newBuilder().setFinish(planFinish(NO_CHECKPOINT, 9)));

    assertThat(
            OpeningPolicy.findFinishCause(group.state, new TestRoster(directory, schedule).roster))
        .isPresent();
  }

  @Test
  void regionRevealsAForgottenStepOfTheRound() {
    group.apply(group.createOpen(3, 2));
    CopyProgress.Builder progress = CopyProgress.newBuilder().setRound(3);
    assertThat(findForgottenRound(progress)).isEmpty();
    assertThat(findForgottenRound(progress.setSpecHash(Hashes.compute(TestGroup.createSpec(8)))))
        .hasValue(3);
    group.apply(Commands.createSpec(3, TestGroup.createSpec(8)).toBuilder());
    assertThat(findForgottenRound(progress)).isEmpty();
    assertThat(findForgottenRound(progress.setDeliveredSummary(true))).hasValue(3);
    group.deliver(0, 8);
    assertThat(findForgottenRound(progress)).isEmpty();
    assertThat(findForgottenRound(progress.setRound(4))).hasValue(4);
  }

  @Test
  void oneOfSeveralRegionsCannotRaiseRound() {
    Map<String, CopyProgress> progress =
        Maps.transformValues(
            Map.of("a", 900, "b", 6, "c", 5),
            round -> CopyProgress.newBuilder().setRound(round).build());

    assertThat(RecoveryPolicy.findForgottenRound(group.state, 3, progress)).hasValue(6);
    assertThat(findForgottenRound(CopyProgress.newBuilder().setRound(900))).isEmpty();
  }

  @Test
  void onlyNewerControlsReplaceThoseOfTheLog() {
    setPaused(true);
    setPaused(false);
    Controls.Builder controls =
        Controls.newBuilder().setPauseCause("paused").addBarredSites("site");

    finishWithControls(controls.setRevision(1));
    assertThat(group.state.getPauseCause()).isEmpty();
    assertThat(group.state.getBarredSitesList()).isEmpty();

    finishWithControls(controls.setRevision(3));
    assertThat(group.state.getPauseCause()).isEqualTo("paused");
    assertThat(group.state.getBarredSitesList()).containsExactly("site");

    finishWithControls(Controls.newBuilder().setEpoch(9).setRevision(1));
    assertThat(group.state.getPauseCause()).isEmpty();
    assertThat(group.state.getBarredSitesList()).isEmpty();
  }

  @Test
  void longChainIsCopiedAndRestoredInPages() {
    List<ByteString> chain = TestChains.createChain(5000, 1);
    CopyState copies = CopyState.getDefaultInstance();
    group.state = GroupTransitions.INITIAL_STATE;
    while (Chains.listRecords(copies).size() < chain.size()) {
      List<ByteString> page = RecordChains.getPage(chain, Chains.listRecords(copies).size());
      ChainUpdate update =
          ChainUpdate.newBuilder()
              .addAllEarlierRecords(page.subList(0, page.size() - 1))
              .setHead(SignedVersion.newBuilder().setRecord(page.getLast()))
              .build();
      assertThat(update.getSerializedSize()).isLessThan(256 << 10);
      copies = CopyTransitions.storeChain(copies, update);
      restoreRecords(page);
    }
    applyRecovery(RecoveryCommand.newBuilder().setRestoreFiles(4998));

    assertThat(Chains.listVersions(group.state))
        .isEqualTo(chain)
        .isEqualTo(Chains.listRecords(copies));
    FinishRecovery.Builder finish = planFinish(NO_CHECKPOINT, 0);
    Version restored = Rounds.parseVersion(finish.getRestoredVersions(0));
    assertThat(finish.getUsedRound()).isEqualTo(4999);
    assertThat(restored.getNumber()).isEqualTo(5000);
    assertThat(restored.getRepublishedVersion()).isEqualTo(4998);
    assertThat(restored.getLostVersionsList()).hasSize(4999).doesNotContain(4998L);
  }

  @Test
  void servedRecordIsNeverReplaced() {
    List<ByteString> other = TestChains.createChain(2, 1);
    CopyState copies =
        CopyState.newBuilder()
            .addRecentRecords(Chains.getVersion(group.state, 0))
            .setServedCount(1)
            .build();
    ChainUpdate.Builder update = ChainUpdate.newBuilder().addEarlierRecords(other.getFirst());
    update.getHeadBuilder().setRecord(other.getLast());

    assertThatThrownBy(() -> restoreRecords(other)).hasMessageContaining("conflict");
    assertThat(CopyTransitions.storeChain(copies, update.build())).isEqualTo(copies);
  }

  private void setPaused(boolean isPaused) {
    group.apply(
        Commands.forRound(0).setControl(ControlRequest.newBuilder().setSetPaused(isPaused)));
  }

  private void finishWithControls(Controls.Builder controls) {
    Checkpoint checkpoint = Checkpoint.newBuilder().setControls(controls).build();
    FinishRecovery.Builder finish =
        planFinish(checkpoint, 0).setEpoch(0).setTerm(group.state.getRecovery().getTerm() + 1);
    applyRecovery(RecoveryCommand.newBuilder().setFinish(finish));
  }

  private OptionalLong findForgottenRound(CopyProgress.Builder progress) {
    return RecoveryPolicy.findForgottenRound(group.state, 2, Map.of("c0", progress.build()));
  }

  private void restoreRecords(List<ByteString> records) {
    applyRecovery(
        RecoveryCommand.newBuilder()
            .setRestoreRecords(RestoreRecords.newBuilder().addAllRecords(records)));
  }

  private void applyRecovery(RecoveryCommand.Builder command) {
    group.apply(Commands.createRecovery(command).toBuilder());
  }

  private FinishRecovery.Builder planFinish(Checkpoint certified, long keyRound) {
    return RecoveryPolicy.planFinish(group.state, certified, keyRound, false).setEpoch(1);
  }
}
