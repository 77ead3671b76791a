package org.nareva.aggregator.recovery;

import java.util.Optional;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.signing.SignatureCollector;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.CheckpointPolicy;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.documents.Versions;
import org.nareva.protocol.v1.Version;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards an earlier leader's record that no majority will endorse. That is a step of a recovery,
 * which keeps a certified record, and starts an epoch in which its number is free.
 */
public final class InvalidVersions {
  private static final Logger LOGGER = LoggerFactory.getLogger(InvalidVersions.class);

  private final LocalReplica replica;
  private final SignatureCollector signatures;

  /** Only the leader loop uses these two. */
  private long term;

  /** The number of records at the start of {@link #term}, or 0 once one has caused a recovery. */
  private int inheritedCount;

  public InvalidVersions(LocalReplica replica, SignatureCollector signatures) {
    this.replica = replica;
    this.signatures = signatures;
  }

  /** Returns true at most once in a term. A leader that miscomputes must not discard. */
  boolean hasNewRejection(GroupState state) {
    if (term != replica.group.getTerm()) {
      term = replica.group.getTerm();
      inheritedCount = Chains.countVersions(state);
    }
    if (findRejected(state).filter(version -> version.getNumber() < inheritedCount).isEmpty()) {
      return false;
    }
    inheritedCount = 0;
    return true;
  }

  /** Requires that the certified records have been adopted. */
  void discardRejected() throws InterruptedException {
    Optional<Version> rejected = findRejected(replica.getState());
    if (rejected.isPresent()) {
      long number = rejected.get().getNumber();
      replica.commit(Commands.createRecovery(RecoveryCommand.newBuilder().setLoseFiles(number)));
      LOGGER.warn(
          "discarded the invalid version {}, which was never served; replace the national replica"
              + " that saved it, and its keys",
          number);
    }
  }

  /** A restored version stays, since only it lists the versions that are lost. */
  private Optional<Version> findRejected(GroupState state) {
    return CheckpointPolicy.findRecordToPrepare(state)
        .filter(signatures::isRejected)
        .map(Versions::parse)
        .filter(version -> version.getOrigin() != Version.Origin.RESTORED)
        .filter(version -> StoredFiles.isDiscardable(state, version.getNumber()));
  }
}
