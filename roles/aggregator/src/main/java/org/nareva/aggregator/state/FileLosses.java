package org.nareva.aggregator.state;

import java.util.function.Predicate;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.FileLoss;

/** Describes the versions whose files the national group lacks, for its status. */
public final class FileLosses {
  /** A loss is recent for this many versions: two days at the default period. */
  static final int RECENT_VERSION_COUNT = 144;

  private FileLosses() {}

  /** {@code isPublished} can accept a lost version's weights, which another version may share. */
  public static FileLoss describeLoss(GroupState state, Predicate<BlobRef> isPublished) {
    int lostCount = state.getRecovery().getMissingVersionsCount();
    if (lostCount == 0) {
      return FileLoss.getDefaultInstance();
    }
    FileLoss.Builder loss = FileLoss.newBuilder().setVersionCount(lostCount);
    Chains.listVersions(state).reversed().stream()
        .limit(RECENT_VERSION_COUNT)
        .flatMap(record -> Rounds.parseVersion(record).getLostVersionsList().stream())
        .filter(number -> !RecoveryTransitions.hasFiles(state, number))
        .distinct()
        .sorted()
        .forEachOrdered(loss::addRecentVersions);
    TaskIndex index = Tasks.getServedIndex(state);
    index.listTasks().stream()
        .flatMap(task -> index.findApproval(task.id()).stream())
        .map(
            approval ->
                Rounds.parseVersion(Chains.getVersion(state, (int) approval.getApprovedVersion())))
        .filter(approved -> !isPublished.test(approved.getWeights()))
        .forEach(
            approved ->
                loss.putApprovedVersions(
                    approved.getTask().getId(), Versions.getTaskVersion(approved)));
    return loss.build();
  }
}
