package org.nareva.aggregator;

import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.WitnessPolicy;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.VersionSignatures;
import org.nareva.protocol.Versions;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.Version;

/**
 * Makes this national replica's signatures. It signs only a record that it has applied, so a
 * failover cannot yield two signed versions with one number. Thread-safe.
 */
final class VersionSigner {
  /** A peer's request can overtake the leader's announcement of the commit. */
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(2);

  private final Replica replica;
  private final RecordValidator validator;
  private final Set<ByteString> validatedHashes = ConcurrentHashMap.newKeySet();

  /** All replicas ask for a new record at once, and it is validated once. */
  private final Striped<Lock> validationLocks = Striped.lock(64);

  private volatile @Nullable ChainHead verifiedHead;

  VersionSigner(Replica replica) {
    this.replica = replica;
    validator = RecordValidator.create(replica);
  }

  ReplicaSignature signRecord(ByteString record) throws IOException, InterruptedException {
    Version version = Versions.parse(record);
    if (!WitnessPolicy.isWitnessed(replica.getState(), version.getNumber())) {
      // A restored group may have committed another record than the one that was served.
      replica.confirmation.awaitConfirmed();
    }
    GroupState state = awaitApplied(record, version.getNumber());
    ByteString hash = Hashes.compute(record);
    Lock lock = validationLocks.get(hash);
    lock.lockInterruptibly();
    try {
      if (!validatedHashes.contains(hash)) {
        long recoveredCount = state.getRecovery().getRecoveredCount();
        if (recoveredCount > 0) {
          validateRecovered(state, Math.min(version.getNumber(), recoveredCount - 1));
        }
        if (version.getNumber() >= recoveredCount) {
          validator.validateRecord(state, version);
        }
        validatedHashes.add(hash);
      }
    } finally {
      lock.unlock();
    }
    return VersionSignatures.sign(replica.config.getIdentity(), record);
  }

  /** A recovered record may lack its files, but a majority has signed it or a later one. */
  private void validateRecovered(GroupState state, long number) throws IOException {
    ChainHead head = state.getRecovery().getRecoveredHead();
    if (!head.equals(verifiedHead)) {
      ChainHeads.verifyStoredHead(replica, head);
      verifiedHead = head;
    }
    ByteString headRecord = head.getVersion().getRecord();
    if (number > Versions.parse(headRecord).getNumber()
        || !RecordChains.containsRecord(state.getVersionsList(), headRecord)) {
      throw new RefusedException(
          Reason.INVALID_SIGNATURE, "no signed record follows recovered version " + number);
    }
  }

  /** A format-1 state still accepts records without an operator's signature, so it signs none. */
  private GroupState awaitApplied(ByteString record, long number) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + APPLY_TIMEOUT.toNanos();
    while (true) {
      Signal.Subscription change = replica.applied.stateChanged.subscribe();
      GroupState state = replica.getState();
      if (state.getFormatVersion() > 1
          && number < state.getVersionsCount()
          && state.getVersions((int) number).equals(record)) {
        return state;
      }
      if (!change.await(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
        throw new RefusedException(
            Reason.BUSY, "this record of version " + number + " is not committed here");
      }
    }
  }
}
