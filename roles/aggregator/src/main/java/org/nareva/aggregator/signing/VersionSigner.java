package org.nareva.aggregator.signing;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.checkpoint.CheckpointClient;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.state.Tasks;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.versions.VersionDeriver;
import org.nareva.client.Blobs;
import org.nareva.config.Roster;
import org.nareva.documents.Certificates;
import org.nareva.documents.Certificates.Stage;
import org.nareva.documents.HolderReports;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.SignatureRequest;
import org.nareva.protocol.v1.Version;

/**
 * Makes this national replica's two signatures on a record. Thread-safe.
 *
 * <p>An <em>endorsement</em> tells the key holders that the record and all earlier ones of format 2
 * are valid. The signature that readers verify follows only once 5 holders store the record's
 * certificate, so no leader can get it for two records of one number.
 */
public final class VersionSigner {
  private static final int MAX_VALIDATED_COUNT = 256;

  /** A peer's request can overtake the leader's announcement of the commit. */
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(2);

  private final LocalReplica replica;
  private final RecordValidator validator;
  private final VersionDeriver deriver;
  private final CheckpointClient holders;
  private final Set<ByteString> refusedHashes = ConcurrentHashMap.newKeySet();
  private final Set<ByteString> validatedHashes =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(MAX_VALIDATED_COUNT)
              .<ByteString, Boolean>build()
              .asMap());

  /** A repeated request waits for the first, so that a record is validated once. */
  private final Striped<Lock> validationLocks = Striped.lock(64);

  private final ResultCache<ChainHead, Version> verifiedHeads = new ResultCache<>(2);

  public VersionSigner(LocalReplica replica, VersionDeriver deriver, CheckpointClient holders) {
    this.holders = holders;
    this.deriver = deriver;
    this.replica = replica;
    validator = RecordValidator.create(replica);
  }

  public ReplicaSignature signRecord(SignatureRequest request)
      throws IOException, InterruptedException {
    ByteString record = request.getRecord();
    long number = Versions.parse(record).getNumber();
    GroupState state = awaitApplied(record, number);
    long signedCount = countSignedRecords(state, request.getIsEndorsement());
    if (request.getIsEndorsement()) {
      // No record of format 1 can be added, so an invalid one must not block its successors.
      for (long each = signedCount; each <= number; each++) {
        ByteString unsigned = Chains.getVersion(state, (int) each);
        if (each == number || Versions.parse(unsigned).getFormatVersion() != 1) {
          validateOnce(state, unsigned);
        }
      }
      return Certificates.signEndorsement(replica.config.getIdentity(), record);
    }
    if (number >= signedCount
        && !(request.hasProof()
            && Certificates.verify(request.getProof(), Stage.STORED, replica.getRoster())
                .getRecordHash()
                .equals(Hashes.compute(record)))) {
      throw new RefusedException(
          Reason.BUSY, "version " + number + " is not known to be stored by 5 key holders");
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
        requireLoss(state, version);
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

  /** Refuses the consequence of a leader's false claim that files are lost. */
  private void requireLoss(GroupState state, Version version) {
    if (version.getOrigin() != Version.Origin.RESTORED) {
      return;
    }
    List<Integer> taskNumbers = Tasks.getIndex(state).getTask(version.getTask().getId()).numbers();
    int firstSkipped =
        Iterables.getFirst(Versions.listSkippedNumbers(version, taskNumbers), Integer.MAX_VALUE);
    if (firstSkipped < version.getNumber()
        && StoredFiles.listVersionFiles(state, firstSkipped).stream()
            .map(Blobs::toId)
            .allMatch(replica.getPayloads()::contains)) {
      throw new RefusedException(
          Reason.INTEGRITY_FAILURE, "this replica has the files of lost version " + firstSkipped);
    }
  }

  /** Returns the length of the prefix whose last record a majority has signed for readers. */
  private long countSignedRecords(GroupState state, boolean isEndorsement)
      throws IOException, InterruptedException {
    ChainHead head = state.getRecovery().getServed().getHead();
    ByteString record = head.getVersion().getRecord();
    if (record.isEmpty() || !RecordChains.containsRecord(Chains.listVersions(state), record)) {
      return 0;
    }
    try {
      return verifiedHeads.getOrCompute(head, () -> verifyHead(head)).getNumber() + 1;
    } catch (RefusedException e) {
      long minRosterVersion = state.getRecovery().getServed().getRosterVersion();
      if (!VersionSignatures.hasFormerMajority(
          head.getVersion(), replica.getRoster(), minRosterVersion)) {
        throw e;
      }
      // A reseed has adopted this head from a region. Readers' signatures wait for its certificate.
      if (!isEndorsement) {
        return 0;
      }
      if (!HolderReports.permitsAdoption(holders.fetchValidReplies(), Hashes.compute(record))) {
        throw new RefusedException(
            Reason.BUSY, "former national keys signed the head, and no reseed is confirmed");
      }
      return Versions.parse(record).getNumber() + 1;
    }
  }

  private Version verifyHead(ChainHead head) throws IOException {
    Roster roster = validator.readRoster(head.getRoster());
    if (roster.getVersion() != head.getVersion().getRosterVersion()) {
      throw new RefusedException(
          Reason.MALFORMED, "the head's roster_version is not " + roster.getVersion());
    }
    return VersionSignatures.verify(head.getVersion(), roster);
  }

  private GroupState awaitApplied(ByteString record, long number) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + APPLY_TIMEOUT.toNanos();
    while (true) {
      Signal.Subscription change = replica.applied.stateChanged.subscribe();
      GroupState state = replica.getState();
      if (number < Chains.countVersions(state)
          && Chains.getVersion(state, (int) number).equals(record)) {
        return state;
      }
      if (!change.await(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
        throw new RefusedException(
            Reason.BUSY, "this record of version " + number + " is not committed here");
      }
    }
  }
}
