package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.nareva.aggregator.v1.FinishRecovery;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RecoveryState;
import org.nareva.aggregator.v1.RestoreRecords;
import org.nareva.aggregator.v1.ServedPrefix;
import org.nareva.config.Task;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Controls;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.Version;

/** The national transitions that mark versions as served, and that recover forgotten ones. */
public final class RecoveryTransitions {
  private RecoveryTransitions() {}

  static GroupState apply(GroupState state, RecoveryCommand command, boolean isFormat5) {
    return switch (command.getKindCase()) {
      case SET_SERVED -> setServed(state, command.getSetServed());
      case RESTORE_RECORDS -> restoreRecords(state, command.getRestoreRecords());
      case SET_CERTIFIED_COUNT -> setCertifiedCount(state, command.getSetCertifiedCount());
      case SET_COPIED_COUNT -> setCopiedCount(state, command.getSetCopiedCount());
      case RESTORE_FILES -> restoreFiles(state, command.getRestoreFiles());
      case LOSE_FILES -> StoredFiles.loseFiles(state, command.getLoseFiles());
      case SKIP_THROUGH_ROUND -> {
        GroupState skipped = skipForgottenRounds(state, command.getSkipThroughRound());
        TaskIndex index = Tasks.getIndex(state);
        yield isFormat5 || !index.hasSeveralTasks()
            ? skipped
            : Tasks.setFirstTaskRoundCount(
                skipped, Tasks.countRounds(state, index.getTask(Task.FIRST_ID)));
      }
      case FINISH -> finishRecovery(state, command.getFinish());
      case KIND_NOT_SET -> throw new IllegalStateException("recovery command has an unknown kind");
    };
  }

  /** Returns {@code after}, with a higher control revision if a pause or the bars changed. */
  static GroupState updateControlRevision(GroupState before, GroupState after) {
    RecoveryState recovery = after.getRecovery();
    return before.getPauseCause().equals(after.getPauseCause())
            && before.getBarredSitesList().equals(after.getBarredSitesList())
            && before.getTaskControls().equals(after.getTaskControls())
        ? after
        : setRecovery(
            after,
            recovery.toBuilder()
                .setControlEpoch(recovery.getEpoch())
                .setControlRevision(recovery.getControlRevision() + 1));
  }

  /** Returns whether the group stores the files of version {@code number}, which it has saved. */
  public static boolean hasFiles(GroupState state, long number) {
    return Collections.binarySearch(state.getRecovery().getMissingVersionsList(), number) < 0;
  }

  private static GroupState setServed(GroupState state, ServedPrefix prefix) {
    RecoveryState recovery = state.getRecovery();
    requireCurrent(
        !recovery.getInProgress()
            && prefix.getEpoch() == recovery.getEpoch()
            && prefix.getCount() >= recovery.getServed().getCount()
            && prefix.getCount() <= Chains.countVersions(state)
            && prefix.getRosterVersion() >= recovery.getServed().getRosterVersion(),
        "the served prefix is outdated");
    // An older roster may list revoked keys.
    requireCurrent(
        !prefix.hasHead() || Rosters.isActiveOrNewer(state, prefix.getHead().getRoster()),
        "the head is signed under an outdated roster");
    return setRecovery(
        Derivations.retainPending(state, prefix.getCount(), Chains.countVersions(state)),
        recovery.toBuilder().setServed(prefix));
  }

  /**
   * A backup can hold a log entry that its group later discarded. The restored group commits it, so
   * an unserved record may differ from the one that was served under its number.
   */
  private static GroupState restoreRecords(GroupState state, RestoreRecords restore) {
    List<ByteString> chain = Chains.listVersions(state);
    List<ByteString> records =
        restore.getRecordsList().stream()
            .dropWhile(record -> RecordChains.containsRecord(chain, record))
            .toList();
    GroupState next = records.isEmpty() ? state : replaceRecords(state, records);
    return restore.hasHead() ? serveRegionalHead(next, restore.getHead()) : next;
  }

  private static GroupState replaceRecords(GroupState state, List<ByteString> records) {
    RecoveryState recovery = state.getRecovery();
    long firstNumber = Rounds.parseVersion(records.getFirst()).getNumber();
    long count = firstNumber + records.size();
    requireCurrent(
        firstNumber >= recovery.getServed().getCount()
            && RecordChains.isAttached(Chains.listVersions(state), records),
        "the recovered records conflict with those that this group has served");
    GroupState.Builder next =
        truncateChain(state, firstNumber).toBuilder().addAllRecentVersions(records);
    next.getRecoveryBuilder()
        .setRecoveredCount(count)
        .addAllMissingVersions(LongStream.range(firstNumber, count).boxed().toList());
    return next.build();
  }

  /**
   * An earlier recovery may have adopted a certificate that this one does not find. Its further
   * records were never served, and no replica can endorse them, so they are discarded.
   */
  private static GroupState setCertifiedCount(GroupState state, long certifiedCount) {
    requireCurrent(
        certifiedCount >= 0 && certifiedCount <= Chains.countVersions(state),
        "the group lacks certified records");
    RecoveryState.Builder recovery =
        state.getRecovery().toBuilder().setCertifiedCount(certifiedCount);
    long count = Math.max(certifiedCount, recovery.getServed().getCount());
    GroupState next = setRecovery(state, recovery);
    return recovery.getRecoveredCount() > count ? truncateChain(next, count) : next;
  }

  /** Discards the records from {@code count} on, as a step of a recovery. */
  private static GroupState truncateChain(GroupState state, long count) {
    RecoveryState recovery = state.getRecovery();
    return Chains.truncateVersions(Derivations.retainPending(state, 0, count), count)
        .setRecovery(
            recovery.toBuilder()
                .setInProgress(true)
                .setRecoveredCount(Math.min(count, recovery.getRecoveredCount()))
                .setCertifiedCount(Math.min(count, recovery.getCertifiedCount()))
                .clearMissingVersions()
                .addAllMissingVersions(
                    recovery.getMissingVersionsList().stream()
                        .filter(number -> number < count)
                        .toList()))
        .build();
  }

  /** Before format 5, a record that a region stored may have been served. */
  private static GroupState serveRegionalHead(GroupState state, ChainHead head) {
    ServedPrefix served = state.getRecovery().getServed();
    long count = Versions.parse(head.getVersion().getRecord()).getNumber() + 1;
    requireCurrent(
        count >= served.getCount()
            && RecordChains.containsRecord(
                Chains.listVersions(state), head.getVersion().getRecord())
            && Rosters.isActiveOrNewer(state, head.getRoster()),
        "the region's record is outdated");
    return setRecovery(
        Derivations.retainPending(state, count, Chains.countVersions(state)),
        state.getRecovery().toBuilder()
            .setServed(served.toBuilder().setCount(count).setHead(head)));
  }

  private static GroupState setCopiedCount(GroupState state, long count) {
    RecoveryState recovery = state.getRecovery();
    requireCurrent(count <= recovery.getServed().getCount(), "the copied versions are not served");
    return setRecovery(
        state, recovery.toBuilder().setCopiedCount(Math.max(count, recovery.getCopiedCount())));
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
        finish.getTerm() != state.getRecovery().getTerm()
            || finish.getEpoch() != state.getRecovery().getEpoch(),
        "the recovery has finished");
    GroupState skipped =
        finish.getUsedRound() > 0
            ? skipForgottenRounds(state, finish.getUsedRound())
            : finish.getIsInterrupted() ? SpendTransitions.recordInterruption(state) : state;
    GroupState counted =
        finish.hasFirstTaskRoundCount()
            ? Tasks.setFirstTaskRoundCount(skipped, finish.getFirstTaskRoundCount())
            : skipped;
    GroupState.Builder next = adoptControls(counted, finish.getControls()).toBuilder();
    for (ByteString record : finish.getRestoredVersionsList()) {
      // No operator signs this record, so it must not discard a model that the group has.
      Version version = Versions.parse(record);
      requireCurrent(
          state.getRecovery().getInProgress()
              && !Rounds.isInProgress(skipped.getRound())
              && Rounds.extendsChain(next.build(), version)
              && version.getLostVersionsList().stream().noneMatch(lost -> hasFiles(state, lost)),
          "the restored version does not follow from the recovered ones");
      next.addRecentVersions(record);
    }
    if (state.getRecovery().getInProgress()) {
      next.getRecoveryBuilder().setAdoptedCount(Chains.countVersions(next));
    }
    if (!finish.getPauseCause().isEmpty()) {
      next.setPauseCause(finish.getPauseCause());
    }
    if (state.getWatermarks().getHasLostEntries()) {
      next.getWatermarksBuilder().clearHasLostEntries();
    }
    next.getRecoveryBuilder()
        .setEpoch(finish.getEpoch())
        .setTerm(finish.getTerm())
        .setInProgress(false);
    return next.build();
  }

  private static GroupState adoptControls(GroupState state, Controls controls) {
    if (CheckpointPolicy.CONTROL_ORDER.compare(controls, CheckpointPolicy.getControls(state))
        <= 0) {
      return state;
    }
    GroupState.Builder next =
        (controls.getPauseCause().isEmpty() && !state.getPauseCause().isEmpty()
                ? OperatorTransitions.applyControl(
                    state, ControlRequest.newBuilder().setSetPaused(false).build())
                : state)
            .toBuilder()
                .setPauseCause(controls.getPauseCause())
                .clearBarredSites()
                .addAllBarredSites(controls.getBarredSitesList());
    if (controls.hasTasks()) {
      next.setTaskControls(controls.getTasks());
    } else {
      next.clearTaskControls();
    }
    next.getRecoveryBuilder()
        .setControlEpoch(controls.getEpoch())
        .setControlRevision(controls.getRevision());
    return next.build();
  }

  /** Ends a round that the rest of the federation has moved past, and raises the next number. */
  private static GroupState skipForgottenRounds(GroupState state, long usedRound) {
    if (usedRound < OpeningPolicy.getPreviousRound(state)) {
      return state;
    }
    GroupState next =
        SpendTransitions.recordForgottenRounds(
            state,
            Math.max(
                SpendTransitions.getFirstUnsealedRound(state.getRound()),
                state.getSkippedThroughRound() + 1),
            usedRound);
    Refusal refusal =
        RefusedException.createRefusal(
            Reason.ROUND_CLOSED, "the national group was restored from a backup");
    GroupState ended =
        Rounds.isInProgress(next.getRound()) ? GroupTransitions.endRound(next, 0, refusal) : next;
    return ended.toBuilder().setSkippedThroughRound(usedRound).build();
  }

  private static GroupState setRecovery(GroupState state, RecoveryState.Builder recovery) {
    return state.toBuilder().setRecovery(recovery).build();
  }

  private static void requireCurrent(boolean condition, String detail) {
    if (!condition) {
      throw new RefusedException(Reason.ROUND_NOT_READY, detail);
    }
  }
}
