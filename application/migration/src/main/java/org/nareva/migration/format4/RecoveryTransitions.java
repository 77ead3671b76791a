package org.nareva.migration.format4;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.nareva.migration.format4.v1.ControlRequest;
import org.nareva.migration.format4.v1.FinishRecovery;
import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.Reason;
import org.nareva.migration.format4.v1.RecoveryCommand;
import org.nareva.migration.format4.v1.RecoveryState;
import org.nareva.migration.format4.v1.Refusal;
import org.nareva.migration.format4.v1.RestoreRecords;
import org.nareva.migration.format4.v1.Version;
import org.nareva.migration.format4.v1.WitnessedPrefix;

/** The national transitions that mark versions as witnessed, and that recover forgotten ones. */
final class RecoveryTransitions {
  private RecoveryTransitions() {}

  static GroupState apply(GroupState state, RecoveryCommand command) {
    return switch (command.getKindCase()) {
      case SET_WITNESSED -> setWitnessed(state, command.getSetWitnessed());
      case RESTORE_RECORDS -> restoreRecords(state, command.getRestoreRecords());
      case RESTORE_FILES -> restoreFiles(state, command.getRestoreFiles());
      case LOSE_FILES -> StoredFiles.loseFiles(state, command.getLoseFiles());
      case FINISH -> finishRecovery(state, command.getFinish());
      case KIND_NOT_SET -> throw new IllegalStateException("recovery command has an unknown kind");
    };
  }

  /** Returns {@code after}, with a higher control revision if the pause or the bars changed. */
  static GroupState updateControlRevision(GroupState before, GroupState after) {
    RecoveryState recovery = after.getRecovery();
    return recovery.getGeneration() == 0
            || (before.getPauseCause().equals(after.getPauseCause())
                && before.getBarredSitesList().equals(after.getBarredSitesList()))
        ? after
        : setRecovery(
            after, recovery.toBuilder().setControlRevision(recovery.getControlRevision() + 1));
  }

  /** Returns whether the group stores the files of version {@code number}, which it has saved. */
  static boolean hasFiles(GroupState state, long number) {
    return Collections.binarySearch(state.getRecovery().getMissingVersionsList(), number) < 0;
  }

  private static GroupState setWitnessed(GroupState state, WitnessedPrefix prefix) {
    RecoveryState recovery = state.getRecovery();
    requireCurrent(
        !recovery.getInProgress()
            && prefix.getGeneration() == recovery.getGeneration()
            && prefix.getCount() >= recovery.getWitnessed().getCount()
            && prefix.getCount() <= state.getVersionsCount()
            && prefix.getRosterVersion() >= recovery.getWitnessed().getRosterVersion(),
        "the witnessed prefix is outdated");
    // An older roster may list revoked keys.
    requireCurrent(
        !prefix.hasHead() || Rosters.isActiveOrNewer(state, prefix.getHead().getRoster()),
        "the head is signed under an outdated roster");
    return setRecovery(
        Derivations.retainPending(state, prefix.getCount(), state.getVersionsCount()),
        recovery.toBuilder().setWitnessed(prefix));
  }

  /**
   * A backup can hold a log entry that its group later discarded. The restored group commits it, so
   * an unwitnessed record may differ from the one that was served under its number.
   */
  private static GroupState restoreRecords(GroupState state, RestoreRecords restore) {
    List<ByteString> chain = state.getVersionsList();
    List<ByteString> records =
        restore.getRecordsList().stream()
            .dropWhile(record -> RecordChains.containsRecord(chain, record))
            .toList();
    RecoveryState recovery = state.getRecovery();
    // Replicas sign the records below this head unverified, and an older roster may list revoked
    // keys.
    requireCurrent(
        !restore.hasHead()
            || restore.getHead().getVersion().getRosterVersion()
                >= recovery.getWitnessed().getRosterVersion(),
        "the recovered head is signed under an outdated roster");
    if (records.isEmpty()) {
      ByteString headRecord = restore.getHead().getVersion().getRecord();
      long headNumber = Rounds.parseVersion(headRecord).getNumber();
      if (RecordChains.containsRecord(chain, headRecord)
          && StoredFiles.isDiscardable(state, headNumber)) {
        // A backup may lack the summaries, without which no replica would sign its last records.
        return setRecovery(
            state,
            recovery.toBuilder()
                .setRecoveredHead(restore.getHead())
                .setRecoveredCount(headNumber + 1));
      }
      // An interrupted recovery may have stored a head whose record it did not add.
      return recovery.getInProgress()
          ? setRecovery(state, recovery.toBuilder().setRecoveredHead(restore.getHead()))
          : state;
    }
    long firstNumber = Rounds.parseVersion(records.getFirst()).getNumber();
    requireCurrent(
        firstNumber >= recovery.getWitnessed().getCount()
            && RecordChains.isAttached(chain, records),
        "the recovered records do not continue the witnessed ones");
    return Derivations.retainPending(state, 0, firstNumber).toBuilder()
        .clearVersions()
        .addAllVersions(chain.subList(0, (int) firstNumber))
        .addAllVersions(records)
        .setRecovery(
            recovery.toBuilder()
                .setInProgress(true)
                .setRecoveredCount(firstNumber + records.size())
                .setRecoveredHead(restore.getHead())
                .clearMissingVersions()
                .addAllMissingVersions(
                    recovery.getMissingVersionsList().stream()
                        .filter(number -> number < firstNumber)
                        .toList())
                .addAllMissingVersions(
                    LongStream.range(firstNumber, firstNumber + records.size()).boxed().toList()))
        .build();
  }

  private static GroupState restoreFiles(GroupState state, long number) {
    List<Long> missing = state.getRecovery().getMissingVersionsList();
    return setRecovery(
        state,
        state.getRecovery().toBuilder()
            .clearMissingVersions()
            .addAllMissingVersions(missing.stream().filter(other -> other != number).toList()));
  }

  private static GroupState finishRecovery(GroupState state, FinishRecovery finish) {
    requireCurrent(
        finish.getGeneration() > state.getRecovery().getGeneration(), "the recovery is outdated");
    GroupState skipped = skipForgottenRounds(state, finish.getUsedRound());
    GroupState.Builder next =
        (finish.getResumesTraining()
                ? OperatorTransitions.applyControl(
                    skipped, ControlRequest.newBuilder().setSetPaused(false).build())
                : skipped)
            .toBuilder();
    next.getRecoveryBuilder().setGeneration(finish.getGeneration()).setInProgress(false);
    if (!finish.getRestoredVersion().isEmpty()) {
      // No operator signs this record, so it must not discard a model that the group has.
      Version version = Rounds.parseVersion(finish.getRestoredVersion());
      requireCurrent(
          state.getRecovery().getInProgress()
              && !Rounds.isInProgress(skipped.getRound())
              && Rounds.extendsChain(skipped, version)
              && version.getLostVersionsList().stream().noneMatch(lost -> hasFiles(state, lost)),
          "the restored version does not follow from the recovered ones");
      next.addVersions(finish.getRestoredVersion());
    }
    next.getRecoveryBuilder().setAdoptedCount(next.getVersionsCount());
    if (next.getPauseCause().isEmpty()) {
      next.setPauseCause(finish.getPauseCause());
    }
    finish.getBarredSitesList().stream()
        .filter(siteId -> !state.getBarredSitesList().contains(siteId))
        .forEach(next::addBarredSites);
    return next.build();
  }

  private static GroupState skipForgottenRounds(GroupState state, long usedRound) {
    long ownRound = OpeningPolicy.getPreviousRound(state);
    if (usedRound == 0 || usedRound < ownRound) {
      return SpendTransitions.recordInterruption(state);
    }
    GroupState next =
        SpendTransitions.recordForgottenRounds(
            state,
            Math.max(
                SpendTransitions.getFirstUnsealedRound(state.getRound()),
                state.getSkippedThroughRound() + 1),
            usedRound);
    return skipRounds(next, usedRound, "the national group was restored from a backup");
  }

  /** Ends a round that the rest of the federation has moved past, and raises the next number. */
  static GroupState skipRounds(GroupState state, long usedRound, String detail) {
    Refusal refusal = RefusedCommandException.createRefusal(Reason.ROUND_CLOSED, detail);
    GroupState ended =
        Rounds.isInProgress(state.getRound())
            ? GroupTransitions.endRound(state, 0, refusal)
            : state;
    return ended.toBuilder().setSkippedThroughRound(usedRound).build();
  }

  private static GroupState setRecovery(GroupState state, RecoveryState.Builder recovery) {
    return state.toBuilder().setRecovery(recovery).build();
  }

  private static void requireCurrent(boolean condition, String detail) {
    if (!condition) {
      throw new RefusedCommandException(Reason.ROUND_NOT_READY, detail);
    }
  }
}
