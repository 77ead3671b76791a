package org.nareva.aggregator;

import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.VersionSignatures;
import org.nareva.protocol.Versions;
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

  VersionSigner(Replica replica) {
    this.replica = replica;
    validator = RecordValidator.create(replica);
  }

  ReplicaSignature signRecord(ByteString record) throws IOException, InterruptedException {
    Version version = Versions.parse(record);
    GroupState state = awaitApplied(record, version.getNumber());
    ByteString hash = Hashes.compute(record);
    Lock lock = validationLocks.get(hash);
    lock.lockInterruptibly();
    try {
      if (!validatedHashes.contains(hash)) {
        validator.validateRecord(state, version);
        validatedHashes.add(hash);
      }
    } finally {
      lock.unlock();
    }
    return VersionSignatures.sign(replica.config.getIdentity(), record);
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
