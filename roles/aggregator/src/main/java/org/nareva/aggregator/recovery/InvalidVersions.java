package org.nareva.aggregator.recovery;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.signing.SignatureCollector;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.PendingVersion;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.versions.VersionDeriver;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards a round's version that an earlier leader miscomputed. That is a step of a recovery,
 * which keeps a certified record, and starts an epoch in which its number is free.
 */
public final class InvalidVersions {
  private static final Logger LOGGER = LoggerFactory.getLogger(InvalidVersions.class);

  private final LocalReplica replica;
  private final SignatureCollector signatures;
  private final VersionDeriver deriver;

  /** Only the leader loop uses these two. */
  private long term;

  /** The pending versions at the start of {@link #term}, until they have caused a recovery. */
  private List<PendingVersion> inheritedVersions = List.of();

  public InvalidVersions(
      LocalReplica replica, SignatureCollector signatures, VersionDeriver deriver) {
    this.replica = replica;
    this.signatures = signatures;
    this.deriver = deriver;
  }

  /** Returns true at most once in a term. A leader that miscomputes must not discard. */
  boolean hasNewRejection(GroupState state) {
    long currentTerm = replica.group.getTerm();
    if (term != currentTerm) {
      term = currentTerm;
      inheritedVersions = state.getPendingVersionsList();
    }
    if (inheritedVersions.stream().anyMatch(pending -> isRejected(state, pending.getNumber()))) {
      inheritedVersions = List.of();
      return true;
    }
    return false;
  }

  /** Requires that the certified records have been adopted. */
  void discardRejected() throws IOException, InterruptedException {
    GroupState state = replica.getState();
    for (Version version : Derivations.listPendingVersions(state)) {
      if (isRejected(state, version.getNumber()) && failsDerivation(state, version)) {
        replica.commit(
            Commands.createRecovery(
                RecoveryCommand.newBuilder().setLoseFiles(version.getNumber())));
        LOGGER.warn(
            "discarded the invalid version {}, which was never served; replace the national replica"
                + " that saved round {}, and its keys",
            version.getNumber(),
            version.getRound());
        return;
      }
    }
  }

  private boolean isRejected(GroupState state, long number) {
    return StoredFiles.isDiscardable(state, number)
        && signatures.isRejectedByMajority(state.getVersions((int) number));
  }

  /** A majority's rejection is unsigned, so this leader derives the version itself. */
  private boolean failsDerivation(GroupState state, Version version)
      throws IOException, InterruptedException {
    try {
      deriver.verifyVersion(state, version);
      return false;
    } catch (RefusedException e) {
      return e.getReason() == Reason.INTEGRITY_FAILURE;
    } catch (NoSuchFileException _) {
      // The recovery's check of the files decides.
      return false;
    }
  }
}
