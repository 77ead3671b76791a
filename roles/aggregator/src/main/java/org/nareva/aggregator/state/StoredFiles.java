package org.nareva.aggregator.state;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryState;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

/** Which files a group stores, and the transitions for versions whose files it lacks. */
public final class StoredFiles {
  private static final int MAX_CHECKPOINT_INTERVAL = 32;

  /**
   * The total size of the aggregates between two checkpoints, which bounds a replay on the heap.
   */
  private static final long MAX_REPLAY_SIZE = 512L << 20;

  private StoredFiles() {}

  /** Returns the files that the national group stores for version {@code number}. */
  public static List<BlobRef> listVersionFiles(GroupState state, int number) {
    List<BlobRef> files = listReplayFiles(Chains.getVersion(state, number));
    // Format 2 could lose a version's inputs without recording it, and a replay would need them.
    boolean precedesFormat3 = number < state.getMigratedVersionCount();
    Version version = Rounds.parseVersion(Chains.getVersion(state, number));
    if (precedesFormat3
        || !RecoveryTransitions.hasFiles(state, Versions.getParentNumber(version))) {
      files.addAll(Derivations.getDerivedModelFiles(version));
    }
    return files;
  }

  /** Returns the files of {@code record} that are not derived. Those of all versions suffice. */
  public static List<BlobRef> listUnderivedFiles(ByteString record) {
    List<BlobRef> files = new ArrayList<>(RecordChains.getFiles(record));
    files.removeAll(Derivations.getDerivedFiles(Rounds.parseVersion(record)));
    return files;
  }

  /** Adds a checkpoint's files to {@link #listUnderivedFiles}. They only shorten a replay. */
  public static List<BlobRef> listReplayFiles(ByteString record) {
    Version version = Rounds.parseVersion(record);
    List<BlobRef> files = listUnderivedFiles(record);
    if (version.hasPackedAggregate()
        && Versions.getTaskVersion(version) % getCheckpointInterval(version) == 0) {
      files.add(version.getOptimizerState());
      if (version.hasDelta()) {
        files.add(version.getWeights());
      }
    }
    return files;
  }

  private static int getCheckpointInterval(Version version) {
    return version.hasDelta()
        ? MAX_CHECKPOINT_INTERVAL
        : Math.clamp(
            MAX_REPLAY_SIZE / Math.max(1, version.getAggregate().getSize()),
            1,
            MAX_CHECKPOINT_INTERVAL);
  }

  /**
   * Returns whether version {@code number} is neither certified nor of format 1, which served each
   * record at once.
   */
  public static boolean isDiscardable(GroupState state, long number) {
    RecoveryState recovery = state.getRecovery();
    return number
            >= Longs.max(
                1,
                recovery.getServed().getCount(),
                recovery.getCertifiedCount(),
                recovery.getRecoveredCount())
        && number < Chains.countVersions(state)
        && Rounds.parseVersion(Chains.getVersion(state, (int) number)).getFormatVersion() > 1;
  }

  /**
   * Marks version {@code number} as missing or, if it was never served, discards it and all later
   * ones.
   */
  static GroupState loseFiles(GroupState state, long number) {
    if (number < 0 || number >= Chains.countVersions(state)) {
      throw new RefusedException(Reason.ROUND_NOT_READY, "version " + number + " does not exist");
    }
    if (isDiscardable(state, number)) {
      return Chains.truncateVersions(Derivations.retainPending(state, 0, number), number).build();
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
