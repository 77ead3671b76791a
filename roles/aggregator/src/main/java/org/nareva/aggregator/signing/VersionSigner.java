package org.nareva.aggregator.signing;

import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.recovery.ChainHeads;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.WitnessPolicy;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryState;
import org.nareva.aggregator.versions.RollbackGuard;
import org.nareva.aggregator.versions.VersionDeriver;
import org.nareva.config.Roster;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.Version;

/**
 * Makes this national replica's signatures. It signs only a record that it has applied, so a
 * failover cannot yield two signed versions with one number. Thread-safe.
 *
 * <p>A signature also asserts that every earlier record of format 2 is valid. A majority's
 * signatures on one record therefore let a replica sign all earlier ones without their summaries or
 * files.
 */
public final class VersionSigner {
  /** A peer's request can overtake the leader's announcement of the commit. */
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(2);

  private final LocalReplica replica;
  private final RecordValidator validator;
  private final VersionDeriver deriver;
  private final RollbackGuard rollbackGuard;
  private final Set<ByteString> refusedHashes = ConcurrentHashMap.newKeySet();
  private final Set<ByteString> validatedHashes = ConcurrentHashMap.newKeySet();

  /** All replicas ask for a new record at once, and it is validated once. */
  private final Striped<Lock> validationLocks = Striped.lock(64);

  private final ResultCache<ChainHead, Roster> verifiedHeads = new ResultCache<>(2);

  public VersionSigner(LocalReplica replica, VersionDeriver deriver) {
    this.deriver = deriver;
    this.replica = replica;
    rollbackGuard = new RollbackGuard(replica.getPayloads());
    validator = RecordValidator.create(replica);
  }

  public ReplicaSignature signRecord(ByteString record) throws IOException, InterruptedException {
    Version version = Versions.parse(record);
    if (!WitnessPolicy.isWitnessed(replica.getState(), version.getNumber())) {
      // A restored group may have committed another record than the one that was served.
      replica.confirmation.awaitConfirmed();
    }
    GroupState state = awaitApplied(record, version.getNumber());
    long signedCount = countSignedRecords(state);
    // No record of format 1 can be added, so an invalid one must not block its successors.
    for (long number = signedCount; number <= version.getNumber(); number++) {
      ByteString unsigned = state.getVersions((int) number);
      if (number < state.getRecovery().getRecoveredCount()) {
        throw new RefusedException(
            Reason.INVALID_SIGNATURE, "no signed record follows recovered version " + number);
      }
      if (number == version.getNumber() || Versions.parse(unsigned).getFormatVersion() != 1) {
        validateOnce(state, unsigned);
      }
    }
    return VersionSignatures.sign(replica.config.getIdentity(), record);
  }

  private void validateOnce(GroupState state, ByteString record)
      throws IOException, InterruptedException {
    Version version = Versions.parse(record);
    ByteString hash = Hashes.compute(record);
    Lock lock = validationLocks.get(hash);
    lock.lockInterruptibly();
    try {
      if (!validatedHashes.contains(hash)) {
        validator.validateRecord(state, version);
        if (version.hasManifest() && version.getFormatVersion() != 1) {
          deriver.verifyVersion(state, version);
        }
        rollbackGuard.admitRecord(state, version);
        validatedHashes.add(hash);
      }
    } catch (RefusedException e) {
      if (refusedHashes.add(hash)) {
        replica.listener.accept(new AggregatorEvent.StepFailed("ValidateVersion", e));
      }
      throw e;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns the length of the longest prefix whose last record a majority is known to have signed.
   */
  private long countSignedRecords(GroupState state) throws IOException {
    RecoveryState recovery = state.getRecovery();
    long signedCount = 0;
    for (ChainHead head : List.of(recovery.getWitnessed().getHead(), recovery.getRecoveredHead())) {
      ByteString record = head.getVersion().getRecord();
      if (!record.isEmpty()
          && Versions.parse(record).getNumber() >= signedCount
          && RecordChains.containsRecord(state.getVersionsList(), record)) {
        var _ = verifiedHeads.getOrCompute(head, () -> ChainHeads.verifyStoredHead(replica, head));
        signedCount = Versions.parse(record).getNumber() + 1;
      }
    }
    return signedCount;
  }

  private GroupState awaitApplied(ByteString record, long number) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + APPLY_TIMEOUT.toNanos();
    while (true) {
      Signal.Subscription change = replica.applied.stateChanged.subscribe();
      GroupState state = replica.getState();
      if (number < state.getVersionsCount() && state.getVersions((int) number).equals(record)) {
        return state;
      }
      if (!change.await(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
        throw new RefusedException(
            Reason.BUSY, "this record of version " + number + " is not committed here");
      }
    }
  }
}
