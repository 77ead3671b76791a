package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.ServedPrefix;
import org.nareva.config.Roster;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.Controls;
import org.nareva.protocol.v1.ReplicaSignature;

/** Decides what the national leader has the key holders certify next. */
public final class CheckpointPolicy {
  public static final Comparator<Controls> CONTROL_ORDER =
      Comparator.comparingLong(Controls::getEpoch).thenComparingLong(Controls::getRevision);

  /**
   * A version that may be proposed: a national majority has endorsed it under {@code
   * rosterVersion}, and a region has its files.
   */
  public record PreparedVersion(
      ByteString record, long rosterVersion, List<ReplicaSignature> endorsements) {}

  private CheckpointPolicy() {}

  /** Returns the record to prepare next, once every certified one is served. */
  public static Optional<ByteString> findRecordToPrepare(GroupState state) {
    int number = (int) state.getRecovery().getServed().getCount();
    if (number < state.getRecovery().getCertifiedCount() || number == Chains.countVersions(state)) {
      return Optional.empty();
    }
    // One endorsement covers a chain of format 1, which no region needs to have.
    while (number + 1 < Chains.countVersions(state)
        && !StoredFiles.isDiscardable(state, number + 1L)) {
      number++;
    }
    return Optional.of(Chains.getVersion(state, number));
  }

  /**
   * Returns the record that the holders need before any further version is served: the served one
   * if they lack it, as after an upgrade or a reseed.
   */
  public static Optional<ByteString> findUncertifiedHead(GroupState state, Checkpoint base) {
    long servedCount = state.getRecovery().getServed().getCount();
    return servedCount > base.getRecordCount()
        ? Optional.of(Chains.getVersion(state, (int) servedCount - 1))
        : Optional.empty();
  }

  /**
   * Returns the checkpoint that the holders should store, without its sequence number, unless there
   * is no record to certify yet.
   *
   * @param base the highest certificate's checkpoint, whose records {@code state} has
   */
  public static Optional<Checkpoint> createCheckpoint(
      GroupState state, Roster roster, Checkpoint base, Optional<PreparedVersion> prepared) {
    long count =
        prepared
            .filter(version -> version.rosterVersion() == roster.getVersion())
            .map(PreparedVersion::record)
            .filter(record -> RecordChains.containsRecord(Chains.listVersions(state), record))
            .map(record -> Math.max(base.getRecordCount(), Versions.parse(record).getNumber() + 1))
            .orElse(base.getRecordCount());
    if (count == 0 || count < state.getRecovery().getServed().getCount()) {
      return Optional.empty();
    }
    return Optional.of(
        Checkpoint.newBuilder()
            .setFederation(roster.getFederation())
            .setEpoch(state.getRecovery().getEpoch())
            .setRecordCount(count)
            .setRecordHash(Hashes.compute(Chains.getVersion(state, (int) count - 1)))
            .setRosterFileHash(roster.getFileHash())
            .setControls(getControls(state))
            // A saved round must not cause a checkpoint ahead of its version's.
            .setFirstTaskRoundCount(
                count == Chains.countVersions(state)
                    ? Tasks.countEndedFirstTaskRounds(state)
                    : base.getFirstTaskRoundCount())
            .build());
  }

  /** Returns whether the chain of {@code state} has the last record of {@code checkpoint}. */
  public static boolean containsCheckpoint(GroupState state, Checkpoint checkpoint) {
    long count = checkpoint.getRecordCount();
    return count == 0
        || (count > 0
            && count <= Chains.countVersions(state)
            && Hashes.compute(Chains.getVersion(state, (int) count - 1))
                .equals(checkpoint.getRecordHash()));
  }

  /** Returns whether 5 holders store the controls of {@code earlier}, or later ones. */
  public static boolean areControlsStored(GroupState state, GroupState earlier) {
    ServedPrefix served = state.getRecovery().getServed();
    return served.getEpoch() >= earlier.getRecovery().getEpoch()
        && served.getControlRevision() >= earlier.getRecovery().getControlRevision();
  }

  public static Controls getControls(GroupState state) {
    Controls.Builder controls = Controls.newBuilder();
    if (state.hasTaskControls()) {
      controls.setTasks(state.getTaskControls());
    }
    return controls
        .setEpoch(state.getRecovery().getControlEpoch())
        .setRevision(state.getRecovery().getControlRevision())
        .setPauseCause(state.getPauseCause())
        .addAllBarredSites(state.getBarredSitesList())
        .build();
  }
}
