package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.aggregator.state.RecoveryPlanner.Answer;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RestoreRecords;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.ChainPage;
import org.nareva.protocol.v1.Version;
import org.opentest4j.MultipleFailuresError;

/** Regions 0 and 1 answer a group that has versions 0 to 2. Region 2 is silent. */
@SuppressWarnings("NullAway.Init")
class RecoveryQuorumTest {
  enum Evidence {
    MARKER,
    RECORD,
    INTERRUPTED_RECOVERY,
    REGION_ROUND,
    KEY_HOLDER_ROUND
  }

  private static final Set<String> SILENT_IDS = Set.of("region-2");
  private static Roster roster;

  private final GroupState.Builder state =
      GroupState.newBuilder().addAllVersions(TestChains.createChain(3, 1));
  private final ChainPage.Builder firstPage = ChainPage.newBuilder();
  private final ChainPage.Builder secondPage = ChainPage.newBuilder();
  private boolean hasLostData;
  private List<Long> holderRounds = List.of(0L);

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    roster = new TestRoster(directory, Schedule.DEFAULT, List.of(8, 8, 8)).roster;
  }

  @Test
  void restartNeedsOnlyAMajority() {
    assertThat(createQuorum().isComplete(Set.of(), Set.of())).isTrue();
    assertThat(createQuorum().findWaiverRisk()).isEmpty();
  }

  @Test
  void unwitnessedRecordThatTheGroupHasIsNoEvidence() {
    firstPage.addAllRecords(state.getVersionsList());

    assertThat(createQuorum().findLossEvidence()).isEmpty();
  }

  @Test
  void restoredSignaturesAreNoEvidence() {
    Version unwitnessed = Version.newBuilder().setFormatVersion(2).setNumber(3).build();
    state.addVersions(unwitnessed.toByteString());
    var restore = RestoreRecords.newBuilder().addRecords(unwitnessed.toByteString());
    restore.getHeadBuilder().getVersionBuilder().setRecord(unwitnessed.toByteString());

    GroupState restored =
        RecoveryTransitions.apply(
            state.build(), RecoveryCommand.newBuilder().setRestoreRecords(restore).build());
    state.clear().mergeFrom(restored);

    assertThat(restored.getRecovery().getRecoveredCount()).isEqualTo(4);
    assertThat(createQuorum().findLossEvidence()).isEmpty();
  }

  @Test
  void regionThatLostDataDoesNotCountAtARestart() {
    firstPage.setHasLostData(true);

    assertThat(createQuorum().isComplete(Set.of(), Set.of())).isFalse();
    assertThat(createQuorum().isComplete(SILENT_IDS, Set.of())).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void lossNeedsAConfirmedMajorityOrAnAcceptedLoss(Evidence evidence) {
    switch (evidence) {
      case MARKER -> hasLostData = true;
      case RECORD ->
          firstPage
              .addAllRecords(TestChains.createChain(4, 1))
              .getHeadBuilder()
              .getVersionBuilder()
              .setRosterVersion(roster.getVersion());
      case INTERRUPTED_RECOVERY -> state.getRecoveryBuilder().setInProgress(true);
      case REGION_ROUND -> firstPage.getStatusBuilder().setRound(3);
      case KEY_HOLDER_ROUND -> holderRounds = List.of(0L, 3L);
    }
    firstPage.setIsConfirmed(true);

    assertThat(createQuorum().findWaiverRisk()).isPresent();
    assertThat(createQuorum().isComplete(SILENT_IDS, Set.of())).isFalse();
    assertThat(createQuorum().isComplete(SILENT_IDS, SILENT_IDS)).isTrue();

    secondPage.setIsConfirmed(true);
    assertThat(createQuorum().findWaiverRisk()).isEmpty();
    assertThat(createQuorum().isComplete(Set.of(), Set.of())).isTrue();
  }

  /** Regions 1 and 2 witnessed version 3. The group and region 1 then got older snapshots. */
  @Test
  @ExpectedToFail(
      value = "volume snapshots look like a restart",
      withExceptions = MultipleFailuresError.class)
  void plainCopiesInBothTiersWaitForTheLastWitness() {
    firstPage.setIsConfirmed(true);

    boolean isComplete = createQuorum().isComplete(Set.of(), Set.of());

    assertSoftly(softly -> softly.assertThat(isComplete).isFalse());
  }

  private RecoveryQuorum createQuorum() {
    List<Answer> answers =
        List.of(
            new Answer("region-0", firstPage.build()), new Answer("region-1", secondPage.build()));
    return new RecoveryQuorum(state.build(), roster, answers, hasLostData, holderRounds);
  }
}
