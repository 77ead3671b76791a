package org.nareva.aggregator.state;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.nareva.aggregator.v1.FinishRecovery;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Task;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.CopyProgress;
import org.nareva.protocol.v1.TaskPosition;
import org.nareva.protocol.v1.Version;

/** Decides what a national group that may have been restored takes from holders and regions. */
public final class RecoveryPolicy {
  /** Bounds a reported round, so that none can overflow. */
  private static final long MAX_ADVANCE = 1L << 32;

  private RecoveryPolicy() {}

  /** Returns the number from which a group without the last certified record must fetch them. */
  public static long getFirstMissingNumber(GroupState state, Checkpoint certified) {
    return Math.min(state.getRecovery().getServed().getCount(), certified.getRecordCount() - 1);
  }

  /**
   * Returns the last command of a recovery, without its epoch and term.
   *
   * @param state has the chain of {@code certified}, and every file that could be fetched
   * @param keyRound the highest round for which the holders have issued keys
   * @param hasLostEntries whether the log is known to lack an entry that others saw
   */
  public static FinishRecovery.Builder planFinish(
      GroupState state, Checkpoint certified, long keyRound, boolean hasLostEntries) {
    FinishRecovery.Builder finish =
        FinishRecovery.newBuilder().setControls(certified.getControls());
    long ownRound = OpeningPolicy.getPreviousRound(state);
    long usedRound = ownRound;
    boolean isBehind = hasLostEntries || certified.getEpoch() > state.getRecovery().getEpoch();
    // The chain may be ahead of the log's counter, so the counter is not corrected by it.
    long firstTaskRoundCount =
        Math.max(ownRound - state.getOtherTaskRoundCount(), certified.getFirstTaskRoundCount());
    if (state.getRecovery().getInProgress()) {
      List<Version> chain = Lists.transform(Chains.listVersions(state), Rounds::parseVersion);
      addRestoredVersions(finish, state, chain);
      usedRound = chain.stream().mapToLong(Version::getRound).reduce(ownRound, Math::max);
      // A reseeded certificate, or one of format 5, has no count.
      firstTaskRoundCount =
          Math.max(
              firstTaskRoundCount,
              chain.stream()
                  .filter(
                      version ->
                          version.getRound() > 0 && version.getTask().getId().equals(Task.FIRST_ID))
                  .count());
      isBehind = true;
    }
    // Keys are fetched before their round opens, so those of the next round are no evidence.
    long plausibleKeyRound = keyRound <= ownRound + MAX_ADVANCE ? keyRound : 0;
    if (hasLostEntries || usedRound > ownRound || plausibleKeyRound > ownRound + 1) {
      finish.setUsedRound(Math.max(usedRound, plausibleKeyRound));
    } else if (isBehind && Rounds.isInProgress(state.getRound())) {
      finish.setUsedRound(Math.max(ownRound, plausibleKeyRound));
    }
    if (finish.getUsedRound() > 0 && Tasks.getIndex(state).hasSeveralTasks()) {
      finish.setFirstTaskRoundCount(firstTaskRoundCount);
    }
    return finish;
  }

  /**
   * Returns the round through which the group must skip, if regions have seen a step that its log
   * lacks. That shows a rollback within one round, which the holders' keys do not.
   *
   * @param state read after {@code progress} arrived
   * @param progress by region id
   */
  public static OptionalLong findForgottenRound(
      GroupState state, int regionCount, Map<String, CopyProgress> progress) {
    Round round = state.getRound();
    long ownRound = OpeningPolicy.getPreviousRound(state);
    List<Long> rounds =
        progress.values().stream()
            .map(CopyProgress::getRound)
            .filter(number -> number > ownRound && number <= ownRound + MAX_ADVANCE)
            .sorted(Comparator.reverseOrder())
            .toList();
    // One region's false round above max_rounds would end training.
    if (rounds.size() >= Math.min(2, regionCount)) {
      return OptionalLong.of(rounds.get(Math.min(2, regionCount) - 1));
    }
    if (rounds.contains(ownRound + 1)) {
      return OptionalLong.of(ownRound + 1);
    }
    boolean hasForgottenStep =
        Rounds.isInProgress(round)
            && progress.entrySet().stream()
                .anyMatch(entry -> hasUnknownStep(round, entry.getKey(), entry.getValue()));
    return hasForgottenStep ? OptionalLong.of(ownRound) : OptionalLong.empty();
  }

  private static boolean hasUnknownStep(Round round, String regionId, CopyProgress progress) {
    boolean hasOtherSpec =
        !progress.getSpecHash().isEmpty()
            && !progress.getSpecHash().equals(Hashes.compute(round.getSpec()));
    boolean isAccepted =
        Rounds.getAcceptedChildren(round).stream()
            .anyMatch(child -> child.getId().equals(regionId));
    return progress.getRound() == round.getNumber()
        && (hasOtherSpec || (progress.getDeliveredSummary() && !isAccepted));
  }

  /** Adds a record for each task that has newly lost versions. */
  private static void addRestoredVersions(
      FinishRecovery.Builder finish, GroupState state, List<Version> chain) {
    Map<String, Integer> baseNumbers = new HashMap<>();
    Set<Long> lostNumbers = new TreeSet<>(state.getRecovery().getMissingVersionsList());
    for (int number = 0; number < chain.size(); number++) {
      // Any replica can compute the model of version 0 again.
      if (number == 0 || RecoveryTransitions.hasFiles(state, number)) {
        baseNumbers.put(chain.get(number).getTask().getId(), number);
      }
    }
    for (Version version : chain) {
      if (version.getNumber() <= baseNumbers.getOrDefault(version.getTask().getId(), -1)) {
        version.getLostVersionsList().forEach(lostNumbers::remove);
      }
    }
    Map<String, List<Long>> lostNumbersByTask = new TreeMap<>();
    for (long number : lostNumbers) {
      Version lost = chain.get((int) number);
      String id = lost.getTask().getId();
      // A task that has lost every version gets no record, so the first task's lists them.
      lostNumbersByTask
          .computeIfAbsent(baseNumbers.containsKey(id) ? id : Task.FIRST_ID, _ -> new ArrayList<>())
          .add(number);
      if (number > baseNumbers.getOrDefault(id, Integer.MAX_VALUE)
          && !lost.getOperatorId().isEmpty()) {
        finish.setPauseCause("the files of an operator's version were lost in a restore");
      }
    }
    lostNumbersByTask.forEach(
        (id, numbers) -> {
          Version.Builder restored =
              createRestoredVersion(state, chain.get(baseNumbers.getOrDefault(id, 0)), numbers);
          List<ByteString> records =
              RecordChains.concatenate(
                  Chains.listVersions(state), finish.getRestoredVersionsList());
          finish.addRestoredVersions(
              TaskIndex.of(records).appendVersion(restored).build().toByteString());
        });
  }

  private static Version.Builder createRestoredVersion(
      GroupState state, Version base, List<Long> lostNumbers) {
    Version.Builder version =
        Version.newBuilder()
            .setFormatVersion(Versions.FORMAT_VERSION)
            .setFederation(base.getFederation())
            .setTask(TaskPosition.newBuilder().setId(base.getTask().getId()))
            .setOrigin(Version.Origin.RESTORED)
            .setRepublishedVersion(base.getNumber())
            .addAllLostVersions(lostNumbers)
            .setRoster(Rosters.getLast(state).getFile())
            .setWeights(base.getWeights())
            .setRiskCalibration(base.getRiskCalibration())
            .setOptimizerState(base.getOptimizerState());
    if (base.hasDelta()) {
      version.setDelta(base.getDelta());
    }
    if (base.hasTrainingCopy()) {
      version.setTrainingCopy(base.getTrainingCopy());
    }
    return version;
  }
}
