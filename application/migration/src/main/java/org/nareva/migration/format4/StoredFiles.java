package org.nareva.migration.format4;

import com.google.common.primitives.Longs;
import java.util.Set;
import java.util.TreeSet;
import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.Reason;
import org.nareva.migration.format4.v1.RecoveryState;

/** Which files a group stores, and the transitions for versions whose files it lacks. */
final class StoredFiles {

  private StoredFiles() {}

  /**
   * Returns whether no region is known to store version {@code number}. Format 1 had no witness.
   */
  static boolean isDiscardable(GroupState state, long number) {
    RecoveryState recovery = state.getRecovery();
    return number >= Longs.max(1, recovery.getWitnessed().getCount(), recovery.getRecoveredCount())
        && number < state.getVersionsCount()
        && Rounds.parseVersion(state.getVersions((int) number)).getFormatVersion() > 1;
  }

  /**
   * Marks version {@code number} as missing or, if it was never served, discards it and all later
   * ones.
   */
  static GroupState loseFiles(GroupState state, long number) {
    if (number < 0 || number >= state.getVersionsCount()) {
      throw new RefusedCommandException(
          Reason.ROUND_NOT_READY, "version " + number + " does not exist");
    }
    if (isDiscardable(state, number)) {
      return Derivations.retainPending(state, 0, number).toBuilder()
          .clearVersions()
          .addAllVersions(state.getVersionsList().subList(0, (int) number))
          .build();
    }
    Set<Long> missingNumbers = new TreeSet<>(state.getRecovery().getMissingVersionsList());
    missingNumbers.add(number);
    GroupState.Builder next = state.toBuilder();
    next.getRecoveryBuilder()
        .setInProgress(true)
        .clearMissingVersions()
        .addAllMissingVersions(missingNumbers);
    return next.build();
  }
}
