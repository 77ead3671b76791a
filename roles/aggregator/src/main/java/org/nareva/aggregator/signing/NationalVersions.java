package org.nareva.aggregator.signing;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.nareva.aggregator.checkpoint.CheckpointClient;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.http.VersionSource;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.VersionChain;

/**
 * Answers reads of saved versions at a national replica. A served version is final, so only the
 * latest one, the approval and an absence need the key holders: any aggregator's disk may be old.
 */
public final class NationalVersions implements VersionSource {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(3);

  /** The four round trips from a certificate's first stored copy to a served version. */
  private static final Duration CERTIFICATION_TIMEOUT = Duration.ofMillis(500);

  private final LocalReplica replica;
  private final SignatureCollector signatures;
  private final CheckpointClient holders;

  public NationalVersions(
      LocalReplica replica, SignatureCollector signatures, CheckpointClient holders) {
    this.replica = replica;
    this.signatures = signatures;
    this.holders = holders;
  }

  @Override
  public SignedVersion getVersion(OptionalLong number) throws InterruptedException {
    boolean selectsApproval = number.equals(OptionalLong.of(Versions.LATEST_APPROVAL));
    return signatures.collectSignatures(selectsApproval ? readApproval() : readRecord(number));
  }

  @Override
  public List<ByteString> listFinalRecords() {
    GroupState state = replica.getState();
    return Chains.listVersions(state)
        .subList(0, (int) ServedVersions.getCount(Tier.NATIONAL, state));
  }

  private ByteString readApproval() throws InterruptedException {
    long latest = Versions.parse(readRecord(OptionalLong.empty())).getNumber();
    List<ByteString> chain = Chains.listVersions(replica.getState()).subList(0, (int) latest + 1);
    return TaskIndex.of(chain)
        .findLastApproval()
        .orElseThrow(() -> new RefusedException(Reason.NOT_FOUND, "no version is approved"));
  }

  @Override
  public VersionChain getChain(ChainRequest request) throws InterruptedException {
    var _ = readRecord(OptionalLong.of(request.getLast()));
    return RecordChains.createExcerpt(Chains.listVersions(replica.getState()), request);
  }

  private ByteString readRecord(OptionalLong number) throws InterruptedException {
    replica.requireReady();
    long requested = number.orElse(-1);
    if (requested < 0 || !ServedVersions.isServed(replica.getState(), requested)) {
      long latest = confirmLatest();
      requested = number.orElse(latest);
      if (requested > latest && requested < Chains.countVersions(replica.getState())) {
        long savedNumber = requested;
        awaitState(savedNumber, state -> ServedVersions.isServed(state, savedNumber));
      } else if (requested < 0 || requested > latest) {
        throw new RefusedException(
            Reason.NOT_FOUND, "version " + requested + " does not exist; the latest is " + latest);
      }
    }
    return Chains.getVersion(replica.getState(), (int) requested);
  }

  /** Returns a served version that is no older than any that was served before this call. */
  private long confirmLatest() throws InterruptedException {
    long bound = fetchServedBound();
    if (bound == 0) {
      throw new RefusedException(Reason.BUSY, "the key holders have certified no version yet");
    }
    // Until the first recovery since this start has ended, the version's files may be missing.
    awaitState(
        bound - 1,
        state ->
            replica.recovery.hasConfirmedTerm()
                && ServedVersions.findLatest(state).orElse(-1) >= bound - 1);
    return ServedVersions.getCount(Tier.NATIONAL, replica.getState()) - 1;
  }

  /**
   * While the holders store a saved version, a silent one decides whether the bound includes it. So
   * this first waits for that version instead of for the holder.
   */
  private long fetchServedBound() throws InterruptedException {
    long bound = holders.fetchServedBound(Chains.countVersions(replica.getState()));
    return replica.applied.stateChanged.waitUntil(
            () -> ServedVersions.getCount(Tier.NATIONAL, replica.getState()) >= bound,
            CERTIFICATION_TIMEOUT)
        ? bound
        : holders.fetchServedBound(ServedVersions.getCount(Tier.NATIONAL, replica.getState()));
  }

  private void awaitState(long number, Predicate<GroupState> condition)
      throws InterruptedException {
    if (!replica.applied.stateChanged.waitUntil(
        () -> condition.test(replica.getState()), WAIT_TIMEOUT)) {
      throw new RefusedException(
          Reason.BUSY,
          replica.recovery.isConfirmed()
              ? "version %d is not served here yet"
                  .formatted(
                      Math.max(number, replica.getState().getRecovery().getAdoptedCount() - 1))
              : replica.recovery.getDetail());
    }
  }
}
