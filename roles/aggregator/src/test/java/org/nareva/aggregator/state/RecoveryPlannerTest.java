package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.state.RecoveryPlanner.Answer;
import org.nareva.aggregator.v1.FinishRecovery;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RestoreRecords;
import org.nareva.aggregator.v1.WitnessState;
import org.nareva.aggregator.v1.WitnessedPrefix;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.ChainPage;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.ControlState;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.WitnessStatus;

class RecoveryPlannerTest {
  private static Roster roster;

  private final TestGroup group = new TestGroup(Tier.NATIONAL);

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    Duration minute = Duration.ofMinutes(1);
    roster =
        new TestRoster(directory, new Schedule(minute, minute, minute, minute, minute, 9, false))
            .roster;
  }

  @Test
  void roundInProgressContinuesUnlessOthersArePastIt() {
    group.apply(group.createOpen(3, 2));
    WitnessStatus.Builder status = WitnessStatus.newBuilder().setRound(3);
    assertThat(planFinish(status, 3L, 3L, 3L).getUsedRound()).isZero();
    assertThat(planFinish(status.setHasSpec(true)).getUsedRound()).isEqualTo(3);

    group.apply(Commands.createSpec(3, TestGroup.createSpec(8)).toBuilder());
    assertThat(planFinish(status).getUsedRound()).isZero();
    assertThat(planFinish(status.setDeliveredSummary(true)).getUsedRound()).isEqualTo(3);

    group.deliver(0, 8);
    assertThat(planFinish(status).getUsedRound()).isZero();
  }

  @Test
  void finishedFederationStaysFinished() {
    group.openWithSpec(3, 2, 8);

    applyRecovery(
        RecoveryCommand.newBuilder().setFinish(planFinish(WitnessStatus.newBuilder().setRound(9))));

    assertThat(OpeningPolicy.findFinishCause(group.state, roster)).isPresent();
  }

  @Test
  void onlyThreeKeyHoldersRaiseRoundAndUnexplainedRoundsPauseTraining() {
    WitnessStatus.Builder status = WitnessStatus.newBuilder().setRound(4);

    assertThat(planFinish(status, 900L, 900L, 5L, 4L))
        .extracting(FinishRecovery::getUsedRound, FinishRecovery::getPauseCause)
        .containsExactly(5L, "");
    assertThat(planFinish(status, 8L, 8L, 8L).getPauseCause()).contains("round 8", "after 4");
    assertThat(
            RecoveryPlanner.isPlausible(
                group.state, status.setRound(Long.MAX_VALUE).build(), Instant.EPOCH))
        .isFalse();
  }

  @Test
  void falseGenerationDoesNotMakeHonestRegionsImplausibleAfterRestore() {
    Instant now = Instant.parse("2027-01-01T00:00:00Z");
    for (long falseGeneration : List.of(1L << 32, now.toEpochMilli())) {
      WitnessStatus.Builder status =
          WitnessStatus.newBuilder().setClaimedGeneration(falseGeneration);
      assertThat(RecoveryPlanner.isPlausible(group.state, status.build(), now)).isTrue();
      var answer = new Answer("c0", ChainPage.newBuilder().setStatus(status).build());

      status.setClaimedGeneration(
          RecoveryPlanner.computeGeneration(group.state, List.of(answer), now));

      assertThat(RecoveryPlanner.isPlausible(group.state, status.build(), now.plusSeconds(1)))
          .isTrue();
    }
    assertThat(RecoveryPlanner.isPlausibleGeneration(Long.MAX_VALUE, now)).isFalse();
  }

  @Test
  void oneOfSeveralRegionsCannotRaiseRound() {
    List<Answer> answers =
        Stream.of(900, 6, 5)
            .map(
                round ->
                    ChainPage.newBuilder().setStatus(WitnessStatus.newBuilder().setRound(round)))
            .map(page -> new Answer("region", page.build()))
            .toList();

    FinishRecovery finish = RecoveryPlanner.planFinish(group.state, roster, 1, answers, List.of());

    assertThat(finish.getUsedRound()).isEqualTo(6);
  }

  @Test
  void onlyNewerControlsPauseTrainingOrBarSite() {
    applyRecovery(RecoveryCommand.newBuilder().setFinish(planFinish(WitnessStatus.newBuilder())));
    group.apply(Commands.forRound(0).setControl(ControlRequest.newBuilder().setSetPaused(true)));
    group.apply(Commands.forRound(0).setControl(ControlRequest.newBuilder().setSetPaused(false)));
    ChainPage.Builder page =
        ChainPage.newBuilder().setStatus(WitnessStatus.newBuilder().setGeneration(1));
    ControlState.Builder controls =
        ControlState.newBuilder().setPaused(true).addBarredSites("region-0-site-0");

    FinishRecovery older = planFinish(page.setControls(controls.setRevision(1)));
    FinishRecovery newer = planFinish(page.setControls(controls.setRevision(3)));

    assertThat(older.getPauseCause()).isEmpty();
    assertThat(older.getBarredSitesList()).isEmpty();
    assertThat(newer.getPauseCause()).isNotEmpty();
    assertThat(newer.getBarredSitesList()).containsExactly("region-0-site-0");
  }

  @Test
  void onlySignedControlsOfConfirmedRegionsEndThePauseOfABackup() {
    group.apply(Commands.forRound(0).setControl(ControlRequest.newBuilder().setSetPaused(true)));
    ChainPage.Builder page = ChainPage.newBuilder().setIsConfirmed(true);
    page.getStatusBuilder().setGeneration(1);
    assertThat(planFinishWithEveryRegion(page).getResumesTraining()).isFalse();

    page.getControlsBuilder().getSenderSignatureBuilder().setReplicaId("national-0");
    assertThat(planFinishWithEveryRegion(page.setIsConfirmed(false)).getResumesTraining())
        .isFalse();

    applyRecovery(
        RecoveryCommand.newBuilder()
            .setFinish(planFinishWithEveryRegion(page.setIsConfirmed(true))));
    assertThat(group.state.getPauseCause()).isEmpty();
  }

  @Test
  void longChainIsStoredAndRestoredInPages() {
    List<ByteString> chain = TestChains.createChain(5000, 1);
    WitnessState witness = WitnessState.getDefaultInstance();
    while (witness.getRecordsCount() < chain.size()) {
      List<ByteString> page = RecordChains.getPage(chain, witness.getRecordsCount());
      ChainHead head =
          ChainHead.newBuilder()
              .setVersion(SignedVersion.newBuilder().setRecord(page.getLast()))
              .build();
      var update = WitnessPolicy.createUpdate(group.state, page, head);
      assertThat(update.getSerializedSize()).isLessThan(256 << 10);
      witness = WitnessTransitions.storeChain(witness, update);
    }
    GroupState region = GroupState.newBuilder().setWitness(witness).build();

    group.state = GroupTransitions.INITIAL_STATE;
    while (group.state.getVersionsCount() < chain.size()) {
      restoreRecords(
          WitnessTransitions.createPage(region, group.state.getVersionsCount()).getRecordsList());
    }
    applyRecovery(RecoveryCommand.newBuilder().setRestoreFiles(4998));

    assertThat(group.state.getVersionsList()).isEqualTo(chain);
    FinishRecovery finish = planFinish(WitnessStatus.newBuilder());
    Version restored = Rounds.parseVersion(finish.getRestoredVersion());
    assertThat(finish.getUsedRound()).isEqualTo(4999);
    assertThat(restored.getNumber()).isEqualTo(5000);
    assertThat(restored.getRepublishedVersion()).isEqualTo(4998);
    assertThat(restored.getLostVersionsList()).hasSize(4999).doesNotContain(4998L);
  }

  @Test
  void witnessedRecordIsNeverReplaced() {
    var prefix = WitnessedPrefix.newBuilder().setCount(1);
    applyRecovery(RecoveryCommand.newBuilder().setSetWitnessed(prefix));

    assertThatThrownBy(() -> restoreRecords(TestChains.createChain(2, 1)))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void headOfARosterBeforeTheWitnessedOneIsRefused() {
    var prefix = WitnessedPrefix.newBuilder().setCount(1).setRosterVersion(2);
    applyRecovery(RecoveryCommand.newBuilder().setSetWitnessed(prefix));
    var restore = RestoreRecords.newBuilder().addAllRecords(TestChains.createChain(2, 1));
    restore.getHeadBuilder().getVersionBuilder().setRosterVersion(1);

    assertThatThrownBy(() -> applyRecovery(RecoveryCommand.newBuilder().setRestoreRecords(restore)))
        .hasMessageContaining("outdated roster");
  }

  private FinishRecovery planFinishWithEveryRegion(ChainPage.Builder page) {
    List<Answer> answers =
        roster.getRegionIds().stream().map(id -> new Answer(id, page.build())).toList();
    return RecoveryPlanner.planFinish(group.state, roster, 2, answers, List.of());
  }

  private void restoreRecords(List<ByteString> records) {
    applyRecovery(
        RecoveryCommand.newBuilder()
            .setRestoreRecords(RestoreRecords.newBuilder().addAllRecords(records)));
  }

  private void applyRecovery(RecoveryCommand.Builder command) {
    group.apply(Commands.createRecovery(command).toBuilder());
  }

  private FinishRecovery planFinish(WitnessStatus.Builder status, Long... holderRounds) {
    return planFinish(ChainPage.newBuilder().setStatus(status), holderRounds);
  }

  private FinishRecovery planFinish(ChainPage.Builder page, Long... holderRounds) {
    return RecoveryPlanner.planFinish(
        group.state, roster, 1, List.of(new Answer("c0", page.build())), List.of(holderRounds));
  }
}
